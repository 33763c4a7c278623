package gan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/nn/kernel"
)

// BenchmarkStep times whole training steps, with sampling, losses and the optimizer. Only the convolutions' operations are
// counted, and the peak is that of float32 multiply-adds in the same run.
func BenchmarkStep(b *testing.B) {
	for _, config := range listConfigs() {
		b.Run(fmt.Sprint(config.ImageSize), func(b *testing.B) {
			short := getShortConfig(config.Name)
			own, err := config.decodeBase(pretrainBase(b, short, renderPairs(short, 0, 16), nil).GetBase())
			require.NoError(b, err)
			const stepCount = 100
			for name, plan := range map[string]schedule{"distance": {stepCount, 0}, "adversarial": {stepCount, stepCount}} {
				b.Run(name, func(b *testing.B) {
					w := config.acquireWorkspace(1, 2)
					defer w.releaseTape()
					m, err := w.loadMemberState(own, config.newInitialDiscriminator().ListTrunk().AppendValues(nil), nil, 3)
					require.NoError(b, err)
					w.tape.FLOPCount = 0
					for b.Loop() {
						_, err := m.trainSteps(b.Context(), 0, stepCount, plan)
						require.NoError(b, err)
					}
					gflops := float64(w.tape.FLOPCount) / float64(b.Elapsed().Nanoseconds())
					b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*stepCount), "µs/step")
					b.ReportMetric(gflops, "GFLOP/s")
					b.ReportMetric(100*gflops/max(kernel.MeasurePeakGFLOPS(), kernel.MeasurePeakGFLOPS()), "%peak")
				})
			}
		})
	}
}
