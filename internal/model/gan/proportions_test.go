package gan

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
)

func TestOwnStylesProportionsReachItsGeneratorAndAreBlended(t *testing.T) {
	t.Parallel()
	const widthFactor = 0.7
	config, random := getShortConfig("sketch128-v3"), rand.New(rand.NewPCG(1, 0))
	config.TeacherStepCount = 120
	pairs := dataset.NewPairsWithChannels(proportion.MinPairCount+12, config.ImageSize, dataset.ColorChannelCount)
	for index := range pairs.GetCount() {
		shirt := phototest.SampleShirt(random)
		copy(pairs.GetPhoto(index), plane.EncodeBytes(shirt.DrawPhoto(config.ImageSize)...))
		shirt.Width *= widthFactor
		copy(pairs.GetSketch(index), plane.EncodeBytes(shirt.DrawOutline(config.ImageSize, 1)))
	}
	own := createTrainer(t, config, pairs).(*trainer)
	task := &apiv1.GeneratorTask{Model: config.Name, Members: []*apiv1.MemberStyle{{Studio: "a", Weight: 0.5}, {Studio: "b", Weight: 0.5}}}
	result, err := own.buildGenerator(t.Context(), task, nil, func(context.Context, int, *apiv1.StyleResult) (drawer, error) {
		return config.newGenerator(), nil
	})
	require.NoError(t, err)
	generator, err := LoadGenerator(result.GetGenerator())
	require.NoError(t, err)
	for expected, weights := range map[float64]map[string]float64{widthFactor: {"a": 1}, math.Sqrt(widthFactor): nil, 1: {"b": 1}} {
		blended, err := generator.BlendProportions(weights)
		require.NoError(t, err)
		factor, _ := blended.MapPoint(1, 0)
		require.InDelta(t, expected, factor, 0.05)
		require.Equal(t, expected == 1, blended.IsIdentity())
	}
}
