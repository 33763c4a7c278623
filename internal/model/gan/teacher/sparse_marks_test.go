package teacher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestMissingDotsAreCompensatedNearTheOutline(t *testing.T) {
	const side, edgeColumn = 32, 8
	computeGradient := func(hasHatch bool) float32 {
		r, err := newRun(phototest.DrawPairs(1, 1, side, 1, false), Options{HasLayout: true})
		require.NoError(t, err)
		r.scaleToneLoss()
		// The teacher lacks all ink inside the garments. The -v2 losses then differ only by that compensation.
		r.options.HasLayout, r.hasHatch, r.sparseShare, r.inkMeans = false, hasHatch, 1, [2]float32{0.1, 0}
		s := newTestShard(r)
		e := example{inputs: r.live.newInputs(s.tape, side)}
		e.targets = s.tape.NewInput(e.photos.WithChannels(1))
		for pixel := range e.targets.Values {
			e.targets.Values[pixel] = plane.ConvertBool(pixel%side == edgeColumn+1)
			e.photos.Values[pixel*finder.ChannelCount] = finder.MaskValue * plane.ConvertBool(pixel%side >= edgeColumn)
		}
		fakes := s.tape.NewVariable(nn.NewShape(1, side, side, 1))
		clear(fakes.Values)
		s.addToneLosses(e, fakes)
		s.tape.Backpropagate()
		return s.tape.GetGradients(fakes)[side/2*side+edgeColumn+1]
	}
	require.Negative(t, computeGradient(false))
	require.Less(t, computeGradient(true), 1.2*computeGradient(false))
}
