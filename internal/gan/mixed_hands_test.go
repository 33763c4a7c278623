package gan

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/phototest"
)

func TestVerdictReportsATeacherOfSeveralHands(t *testing.T) {
	for _, modelName := range []string{"sketch32-v2", "sketch128-v2"} {
		config := getShortConfig(modelName)
		config.SampleCount, config.MaxPairCount, config.TeacherStepCount = minPairCount, dataset.MinPairCount, dataset.MinPairCount
		if config.isColor() {
			config.TeacherStepCount = 2
		}
		pairs, thick := phototest.DrawPairs(1, 12, config.ImageSize, 1, false), phototest.DrawPairs(2, 12, config.ImageSize, 5, false)
		pairs.Photos, pairs.Sketches = append(pairs.Photos, thick.Photos...), append(pairs.Sketches, thick.Sketches...)
		pairs = pairs.ConvertChannels(dataset.GetModelChannelCount(config.ImageSize))
		warnings := pretrainBase(t, config, pairs, &apiv1.PretrainTask{Seed: 1}).GetWarnings()
		require.Len(t, warnings, 1, modelName)
		require.Contains(t, warnings[0], "several hands", modelName)
	}
}
