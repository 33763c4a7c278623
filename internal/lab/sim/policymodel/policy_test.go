package policymodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/sim/bound"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// workloads holds costs like those of the built-in models, three slower plans, and two plans that saturate the uplinks.
var workloads = []workload{
	{"16", 10, 0.004, 0.0015, 0.07, [2]int{1500, 6000}},
	{"32", 10, 0.02, 0.005, 0.19, [2]int{3300, 7000}},
	{"128", 16, 0.07, 0.035, 1, [2]int{4900, 7000}},
	{"16, slower", 8, 0.008, 0.006, 0.06, [2]int{1500, 5000}},
	{"32, slower", 12, 0.02, 0.015, 0.25, [2]int{2500, 8000}},
	{"128, slower", 12, 0.2, 0.15, 2.5, [2]int{4000, 12000}},
	{"inline", 11, 0.001, 0, 0, [2]int{8000, 8000}},
	{"large", 11, 0.001, 0, 0, [2]int{390_000, 390_000}},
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
		{RoundCount: int(plan.roundCount), TaskCPUSeconds: plan.roundCPUSeconds, DeltaBytes: sizeBytes, UpdateBytes: sizeBytes},
	}
	required.Head = bound.Head{MissedRoundCPUSeconds: plan.missedRoundCPUSeconds, SizeBytes: float64(plan.deltaBytes[1])}
	required.MergedUpdateBytes = mergedUpdateRatio * sizeBytes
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
