package ablation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/blendscore"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestLargeOwnSharePassesOnlyIfItIsExact(t *testing.T) {
	t.Parallel()
	config, _ := gan.GetConfig(gan.DefaultModelName)
	mix := &Mix{Config: config, Seed: 1, Weights: []float64{0.9, 0.1}}
	var styles []synthetic.Style
	for _, index := range []int{4, 0} {
		source := synthetic.NewStudio(1, index)
		studio, err := NewStudio(t.Context(), config, source.RenderPairs(200, config.ImageSize), nil)
		require.NoError(t, err)
		mix.Studios, styles = append(mix.Studios, studio), append(styles, source.Style)
	}
	generator, _, err := mix.Run(t.Context())
	require.NoError(t, err)
	evaluator, err := blendscore.NewEvaluator(styles, mix.Weights, config.ImageSize)
	require.NoError(t, err)
	scoreBlend := func(ownShare float64) blendscore.Score {
		weights := map[string]float64{GetStudioName(0): ownShare, GetStudioName(1): 1 - ownShare}
		sketches, err := generator.Draw(evaluator.GetPhotos(), weights, 1)
		require.NoError(t, err)
		score, err := evaluator.ScoreSketches(sketches)
		require.NoError(t, err)
		return score
	}
	exact := scoreBlend(0.9)
	require.Less(t, exact.TolerantError, passingError)
	require.Greater(t, scoreBlend(1).TolerantError, passingError)
	require.Greater(t, scoreBlend(0.8).TolerantError, passingError)
	var violation error
	if exact.BlendError >= passingError {
		violation = fmt.Errorf("blend_error is %.2f with an own share of 0.9, expected less than %v", exact.BlendError, passingError)
	}
	knownbug.ExpectFailure(t, "K5", violation)
}
