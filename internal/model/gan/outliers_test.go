package gan

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestPhotoWithALogoIsNoSampleOfADeposit(t *testing.T) {
	t.Parallel()
	config, _ := GetConfig(DefaultModelName)
	pairs := renderPairs(config, 0, dataset.MinPairCount)
	for pixel := range 100 { // The logo has 5×5 cells of 2 pixels.
		x, y := pixel%10, pixel/10
		pairs.GetPhoto(0)[(3+y)*pairs.Size+3+x] = uint8(x / 2 * (y / 2) % 2 * 255)
	}
	p := &pretraining{workspace: config.acquireWorkspace(1, 0), pairs: pairs, reportProgress: func(*apiv1.PretrainProgress) {}}
	defer p.releaseTape()
	require.NoError(t, p.trainGrayTeacher(t.Context()))
	require.False(t, bytes.Contains(p.pairs.Photos, pairs.GetPhoto(0)))
	require.Greater(t, p.pairs.GetCount(), pairs.GetCount()*3/4)
}
