package gan

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// A gray teacher trains on photos that are warped onto their sketches, which shows it where a sparse sketch has its ink.
func TestStyleThatNoPhotoPredictsIsPoor(t *testing.T) {
	// Each sketch is a single dot at a position that does not depend on its photo.
	pairs := synthetic.NewStudio(1, 0).RenderPairs(2*dataset.MinPairCount, 16)
	clear(pairs.Sketches)
	for index := range pairs.GetCount() {
		pairs.GetSketch(index)[(2+index/12)*pairs.Size+2+index%12] = 255
	}
	config, _ := GetConfig("sketch16-v3")
	config.ShortenTraining()
	config.MaxPairCount, config.TeacherStepCount = pairs.GetCount(), 600
	result, err := config.Pretrain(t.Context(), pairs, &apiv1.PretrainTask{Seed: 1}, func(*apiv1.PretrainProgress) {})
	require.NoError(t, err)
	require.Len(t, result.GetWarnings(), 1)
	require.Contains(t, result.GetWarnings()[0], "check that each drawing shows the garment of its photo")
}
