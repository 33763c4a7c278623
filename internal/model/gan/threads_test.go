package gan

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

func TestBaseDoesNotDependOnTheThreadCount(t *testing.T) {
	t.Parallel()
	config := getShortConfig("sketch128-v3")
	config.SampleCount, config.KeptSampleCount, config.TeacherStepCount = minPairCount, minPairCount, 12
	config.DepositStepCount, config.GeneratorStepCount = 8, 4
	pairs, digests := phototest.DrawPairs(1, minPairCount, config.ImageSize, 1, true), map[[sha256.Size]byte]bool{}
	for _, threadCount := range []int{1, 2, 5} {
		result, err := config.Pretrain(training.WithThreadCount(t.Context(), threadCount), pairs, &apiv1.PretrainTask{Seed: 1}, func(*apiv1.PretrainProgress) {})
		require.NoError(t, err)
		digests[sha256.Sum256(result.GetBase())] = true
	}
	require.Len(t, digests, 1)
}
