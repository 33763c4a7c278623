package nn

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// BenchmarkLayerStep times the forward and backward pass of one layer with its activation.
func BenchmarkLayerStep(b *testing.B) {
	for _, geometry := range []struct {
		input                     Shape
		size, stride, outputCount int
	}{
		{Shape{2, 8, 8, 16}, 3, 1, 16}, {Shape{2, 16, 16, 16}, 3, 1, 16}, {Shape{2, 16, 16, 16}, 3, 2, 32}, {Shape{2, 8, 8, 32}, 3, 1, 32},
		{Shape{2, 16, 16, 32}, 1, 1, 32}, {Shape{2, 32, 32, 1}, 5, 1, 16}, {Shape{2, 32, 32, 1}, 5, 2, 16}, {Shape{2, 32, 32, 16}, 1, 1, 1},
		{Shape{4, 48, 48, 32}, 3, 1, 32},
	} {
		b.Run(fmt.Sprint(geometry), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			x := newRandomTensor(random, geometry.input)
			layer := NewLayer("layer", geometry.size, x.ChannelCount, geometry.outputCount)
			FillNormal(layer.Kernel.Values, 1, random)
			tape := Tape{AllowsApproximation: true}
			for b.Loop() {
				tape.Reset()
				output := tape.ApplyLeakyReLU(tape.ApplyLayer(x, layer, geometry.stride), 0.2)
				copy(tape.GetGradients(output), output.Values)
				tape.Backpropagate()
			}
			b.ReportMetric(float64(tape.FLOPCount)/b.Elapsed().Seconds()/1e9, "GFLOP/s")
			b.ReportMetric(kernel.MeasurePeakGFLOPS(), "peak-GFLOP/s")
		})
	}
}
