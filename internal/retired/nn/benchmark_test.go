package nn

import (
	"fmt"
	"testing"
)

const benchmarkSize = 16

// runBenchmark reports the rate of a pass that takes multiplyAddCount direct multiply-adds per pixel.
func runBenchmark(b *testing.B, name string, multiplyAddCount int, runPass func()) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			runPass()
		}
		b.ReportMetric(float64(2*multiplyAddCount*BatchSize*benchmarkSize*benchmarkSize)*float64(b.N)/float64(b.Elapsed().Nanoseconds()), "GFLOP/s")
	})
}

func BenchmarkConvolution(b *testing.B) {
	for _, shape := range [][2]int{{1, 16}, {16, 1}, {6, 16}, {16, 16}, {32, 32}} {
		random, name, count := createRandom(), fmt.Sprintf("%dto%d/", shape[0], shape[1]), shape[0]*shape[1]*TapCount
		convolution := createRandomConvolution(random, shape[0], shape[1])
		input, output := createRandomTensor(random, shape[0], benchmarkSize), createRandomTensor(random, shape[1], benchmarkSize)
		runBenchmark(b, name+"forward", count, func() { convolution.Forward(output, input) })
		runBenchmark(b, name+"input", count, func() { convolution.BackwardInput(input, output) })
		runBenchmark(b, name+"parameters", count, func() { convolution.BackwardParameters(input, output) })
	}
}
