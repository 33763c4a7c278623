package network

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestNoiseInjectionGradientsEqualFiniteDifferences(t *testing.T) {
	random, tape := rand.New(rand.NewPCG(1, 1)), new(nn.Tape)
	// The planes are smaller than the images, so the crops wrap around.
	generator := NewGenerator(Architecture{ChannelCount: 1, Levels: []Level{{Width: 16}}}, 5)
	output, lossWeights := nn.NewParameter("output", nn.NewShape(2, 3, 4, 16)), make([]float32, 2*6*8)
	for _, values := range [][]float32{output.Values, generator.Planes.Values, lossWeights} {
		nn.FillNormal(values, 1, random)
	}
	drawInk := func() *nn.Tensor {
		tape.Reset()
		return generator.injectNoise(tape, &output.Tensor, rand.New(rand.NewPCG(2, 2)))
	}
	copy(tape.GetGradients(drawInk()), lossWeights)
	tape.Backpropagate()
	loss := nn.ComputeDotProduct(drawInk().Values, lossWeights)
	for _, parameter := range []*nn.Parameter{output, generator.Planes} {
		for i, gradient := range tape.GetGradients(&parameter.Tensor) {
			parameter.Values[i]++ // The loss is linear in each value.
			require.InDelta(t, nn.ComputeDotProduct(drawInk().Values, lossWeights)-loss, gradient, 1e-3)
			parameter.Values[i]--
		}
	}
}

func TestNoEmbeddingChannelIsASmallCopyOfTheSketch(t *testing.T) {
	random, tape := rand.New(rand.NewPCG(1, 1)), new(nn.Tape)
	cells := tape.NewInput(nn.NewShape(1, 64, 64, 1))
	for i := range cells.Values {
		cells.Values[i] = float32(random.IntN(2))
	}
	normalizeValues := func(values []float32) []float32 {
		values, sum := slices.Clone(values), []float32{0}
		nn.AddChannelSums(sum, values)
		for i := range values {
			values[i] -= sum[0] / float32(len(values))
		}
		nn.CombineValues(values, values, float32(1/math.Sqrt(float64(nn.ComputeDotProduct(values, values)))), values, 0)
		return values
	}
	measureMaxCorrelation := func(toneWindow int) (maximum float32) {
		zeros := tape.NewInput(nn.Shape{BatchSize: cells.BatchSize, Height: 2 * cells.Height, Width: 2 * cells.Width, ChannelCount: 1})
		clear(zeros.Values)
		embeddings := NewSketchFilters(toneWindow).EmbedSketches(tape, tape.AddUpsampled(zeros, cells, 1))
		for channel := range EmbeddingSize {
			values := normalizeValues(tape.SliceChannels(embeddings, channel, 1).Values)
			correlation := nn.ComputeDotProduct(values, normalizeValues(cells.Values))
			maximum = max(maximum, correlation, -correlation)
		}
		return maximum
	}
	require.Greater(t, measureMaxCorrelation(1), float32(0.95))
	require.Less(t, measureMaxCorrelation(3), float32(0.7))
}

func TestGeneratorStartsWithTheToneOfItsDiscriminator(t *testing.T) {
	const size, tone = 64, 1.2
	architecture := Architecture{ChannelCount: 4, Levels: []Level{{16, 1}, {16, 1}}, GateWidth: 16}
	random, tape, deposit := rand.New(rand.NewPCG(1, 0)), new(nn.Tape), NewDeposit(architecture, 16)
	deposit.InitializeHead(random)
	InitializeKernels(nn.Parameters{deposit.projection.Kernel}, random)
	deposit.projection.Bias.Values[0] = 25 * tone // The layer's and the projection's scales are 0.2 each.
	photos := nn.NewConstant(nn.NewShape(1, size, size, 4), slices.Repeat([]float32{0.9, -0.7, 0.4, 1}, size*size))
	generator := NewGenerator(architecture, 16)
	generator.StartFrom(deposit.Discriminator, random)
	generator.CopyTone(deposit.Discriminator, 1)
	clear(generator.Planes.Values)

	expected := deposit.EmbedPhotos(tape, photos)
	actual := NewSketchFilters(3).EmbedSketches(tape, generator.Generate(tape, photos, random))
	center := expected.GetOffset(0, size/4, size/4)
	require.Greater(t, math.Abs(float64(expected.Values[center])-tone), 0.03, "the photo's features contribute")
	require.InDelta(t, expected.Values[center], actual.Values[center], 0.01)
}
