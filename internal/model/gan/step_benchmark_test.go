package gan

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const benchmarkStepCount = 50

// runBenchmarkSteps runs the steps of a round, of a head, of a requester's generator, or of a round with a live generator.
func runBenchmarkSteps(ctx context.Context, m *memberState, name string) error {
	plan := schedule{length: benchmarkStepCount}
	switch name {
	case "head":
		m.discriminator.ListTrunk().SetTrainable(false)
	case "generator":
		return m.runSteps(ctx, 0, benchmarkStepCount, func(int) {
			reals := m.samples.sampleBatch(m.tape, m.GeneratorBatchSize, m.CropSize, m.random)
			targets := m.filters.EmbedSketches(m.tape, reals.sketches)
			m.runGeneratorStep(m.live, objective{
				photos: reals.photos, targets: targets, variance: m.discriminator.GetVariance(), critic: m.discriminator.Critic, criticWeightFactor: 1,
			}, 1)
		})
	case "adversarial":
		plan.liveStepCount = benchmarkStepCount
	}
	_, err := m.trainSteps(ctx, 0, benchmarkStepCount, plan)
	return err
}

// BenchmarkStep times whole training steps, with sampling, losses and the optimizer. GFLOP/s and %peak count the operations of
// direct convolutions. %peak-executed counts the products that Winograd's algorithm leaves, and those of Muon. The peak is that
// of float32 multiply-adds in the same run.
func BenchmarkStep(b *testing.B) {
	peak := kernel.MeasurePeakGFLOPS()
	for _, config := range listConfigs() {
		b.Run(fmt.Sprint(config.ImageSize), func(b *testing.B) {
			short := getShortConfig(config.Name)
			own, err := config.decodeBase(pretrainBase(b, short, renderPairs(short, 0, 16), nil).GetBase())
			require.NoError(b, err)
			for _, name := range []string{"distance", "head", "generator", "adversarial"} {
				b.Run(name, func(b *testing.B) {
					w := config.acquireWorkspace(1, 2)
					defer w.releaseTape()
					m, err := w.loadMemberState(own, config.newInitialDiscriminator().ListTrunk().AppendValues(nil), nil, 3)
					require.NoError(b, err)
					w.tape.FLOPCount, w.tape.SavedFLOPCount = 0, 0
					for b.Loop() {
						require.NoError(b, runBenchmarkSteps(b.Context(), m, name))
					}
					gflops := float64(w.tape.FLOPCount) / float64(b.Elapsed().Nanoseconds())
					b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*benchmarkStepCount), "µs/step")
					b.ReportMetric(gflops, "GFLOP/s")
					executedCount := w.tape.FLOPCount - w.tape.SavedFLOPCount +
						m.optimizer.muon.FLOPCount + m.live.optimizer.muon.FLOPCount + m.critic.optimizer.muon.FLOPCount
					peak = max(peak, kernel.MeasurePeakGFLOPS(), kernel.MeasurePeakGFLOPS())
					b.ReportMetric(100*gflops/peak, "%peak")
					b.ReportMetric(100*float64(executedCount)/float64(b.Elapsed().Nanoseconds())/peak, "%peak-executed")
				})
			}
		})
	}
}
