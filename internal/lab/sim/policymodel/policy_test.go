package policymodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/sim/bound"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// workloads spans the regimes: the busiest laptop at 70%, 170% and 370% of its capacity, and saturated uplinks.
var workloads = []workload{
	{"light", [2]uint32{4, 1}, [2]float64{0.005, 0.010}, [2]int{400, 1500}, 0.06},
	{"medium", [2]uint32{4, 1}, [2]float64{0.010, 0.020}, [2]int{400, 1500}, 0.15},
	{"heavy", [2]uint32{8, 4}, [2]float64{0.025, 0.012}, [2]int{400, 200}, 0.35},
	{"inline", [2]uint32{11, 1}, [2]float64{0.001, 0.001}, [2]int{8000, 8000}, 0},
	{"large", [2]uint32{11, 1}, [2]float64{0.001, 0.001}, [2]int{390_000, 390_000}, 0},
}

// measureScenario returns the percentiles of a generated scenario, in seconds, and its bounds.
func measureScenario(t testing.TB, config scenario.GeneratorConfig, plan workload) (p50, p99 float64, bounds bound.LowerBound) {
	config.NodeCount, config.WindowSeconds = 3, 10
	description, err := scenario.GenerateScenario(config)
	require.NoError(t, err)
	required := bound.Workload{Scenario: description, HostCoreCount: 1000}
	for _, mix := range description.Mixes {
		required.GeneratorCPUSeconds = append(required.GeneratorCPUSeconds, float64(len(mix.Weights)-1)*plan.partnerCPUSeconds)
	}
	sizeBytes := float64(plan.deltaBytes[0])
	required.Phases = []bound.Phase{
		{RoundCount: int(plan.roundCounts[0]), TaskCPUSeconds: plan.roundCPUSeconds[0], DeltaBytes: sizeBytes, UpdateBytes: sizeBytes},
	}
	required.Head = bound.Head{CPUSeconds: plan.roundCPUSeconds[1], SizeBytes: float64(plan.deltaBytes[1])}
	durations := runScenario(t, description, plan)
	return durations[(len(durations)-1)/2], durations[len(durations)-1-len(durations)/100], bound.ComputeLowerBound(required)
}

// The times are modelled, so this test does not depend on the host's speed.
func TestP99IsBetweenLowerBoundAndThreeTimesThat(t *testing.T) {
	for _, plan := range workloads {
		_, p99, bounds := measureScenario(t, scenario.GeneratorConfig{Seed: 1, StudioCount: 10, MixCount: 40}, plan)
		require.GreaterOrEqual(t, p99, bounds.P99Seconds, plan.name)
		require.Less(t, p99, 3*bounds.P99Seconds, plan.name)
	}
}

// BenchmarkPeak runs one peak scenario per iteration, each with another seed, and reports the means.
func BenchmarkPeak(b *testing.B) {
	for _, plan := range workloads {
		b.Run(plan.name, func(b *testing.B) {
			var p50Sum, p99Sum, ratioSum float64
			for seed := int64(1); b.Loop(); seed++ {
				p50, p99, bounds := measureScenario(b, scenario.GeneratorConfig{Seed: seed, StudioCount: 40, MixCount: 300}, plan)
				p50Sum, p99Sum, ratioSum = p50Sum+p50, p99Sum+p99, ratioSum+p99/bounds.P99Seconds
			}
			b.ReportMetric(p50Sum/float64(b.N), "p50-s")
			b.ReportMetric(p99Sum/float64(b.N), "p99-s")
			b.ReportMetric(ratioSum/float64(b.N), "p99/bound")
		})
	}
}
