package bound

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// computeThreeStudioBound uses one mix of a, b and c, whose quorum is 2, with a as the requester.
func computeThreeStudioBound(slowdownOfC, missedRoundCPUSeconds, generatorCPUSeconds float64) LowerBound {
	return ComputeLowerBound(Workload{
		Scenario: &scenario.Scenario{
			Studios: []scenario.Studio{
				{ID: "a", ComputeSlots: 1, ComputeSlowdown: 1, UplinkKbps: 8, DownlinkKbps: 16, RoundTripMs: 20},
				{ID: "b", ComputeSlots: 1, ComputeSlowdown: 1, UplinkKbps: 8, DownlinkKbps: 16, RoundTripMs: 200},
				{ID: "c", ComputeSlots: 1, ComputeSlowdown: slowdownOfC, UplinkKbps: 8, DownlinkKbps: 16, RoundTripMs: 40},
			},
			Mixes: []scenario.Mix{{Requester: "a", Weights: map[string]float64{"a": 1, "b": 1, "c": 1}}},
		},
		Phases:              []Phase{{RoundCount: 9, TaskCPUSeconds: 1, DeltaBytes: 500, UpdateBytes: 1000}},
		Head:                Head{CPUSeconds: 3, MissedRoundCPUSeconds: missedRoundCPUSeconds, SizeBytes: 1500},
		GeneratorCPUSeconds: []float64{generatorCPUSeconds},
		HostCoreCount:       4,
	})
}

func TestEqualStudiosShareTheQuorumEqually(t *testing.T) {
	result := computeThreeStudioBound(1, 0, 0)
	require.InDelta(t, (9*2+2*3)/3.0, result.BusiestComputeSeconds, 0.08)
	require.LessOrEqual(t, result.BusiestComputeSeconds, 8.000001)
	require.InDelta(t, 4, result.BusiestUplinkSeconds, 0.04)
	require.InDelta(t, (9*1000+2*1500)/2000.0, result.BusiestDownlinkSeconds, 1e-9)
	require.InDelta(t, 9*0.04, result.RoundTripSeconds, 1e-9)
	require.InDelta(t, 24/4.0, result.HostComputeSeconds, 1e-9)
	require.Equal(t, result.BusiestComputeSeconds, result.Seconds)
}

func TestSlowStudioTrainsOnlyItsHead(t *testing.T) {
	require.InDelta(t, 100*3, computeThreeStudioBound(100, 0, 0).BusiestComputeSeconds, 1)
	require.InDelta(t, 100*(3+9*0.5), computeThreeStudioBound(100, 0.5, 0).BusiestComputeSeconds, 1)
}

func TestHeadCostIsRecoveredFromTheStudiosTotals(t *testing.T) {
	head := FitHeadCost([]HeadTotals{{10, 0, 20}, {5, 40, 30}, {8, 4, 18}}, 1)
	require.InDelta(t, 2, head.CPUSeconds, 1e-9)
	require.InDelta(t, 0.5, head.MissedRoundCPUSeconds, 1e-9)
	require.Equal(t, Head{CPUSeconds: 2}, FitHeadCost([]HeadTotals{{10, 0, 20}, {}}, 1))
	require.Zero(t, FitHeadCost(nil, 1))
}

func TestRequesterWithGeneratorTakesFewerRounds(t *testing.T) {
	// 18 round tasks, 6 s for the heads and 6 s for the generator, over 3 studios.
	result := computeThreeStudioBound(1, 0, 6)
	require.InDelta(t, 10, result.BusiestComputeSeconds, 0.1)
	require.LessOrEqual(t, result.BusiestComputeSeconds, 10.000001)
}

func TestCriticalPathWaitsForQuorumAndForEveryHead(t *testing.T) {
	// A round takes its member 1.5 s plus the round trip, and a head 4.5 s. With a slowdown of 100, c's head takes 301.5 s.
	// Each of the 9 updates takes 0.5 s.
	require.InDelta(t, 0.02+4.5+9*1.54+4.7+6, computeThreeStudioBound(1, 0, 6).P99CriticalPathSeconds, 1e-9)
	require.InDelta(t, 0.02+4.5+9*1.7+4.7, computeThreeStudioBound(1, 0.5, 0).P99CriticalPathSeconds, 1e-9)
	require.InDelta(t, 0.02+4.5+9*1.7+301.54+9*50, computeThreeStudioBound(100, 0.5, 0).P99CriticalPathSeconds, 1e-9)
}

func TestQueueingBoundUsesBusiestWindowAndOmitsLargestMixes(t *testing.T) {
	used, releaseTimes := &resource{secondsPerUnit: []float64{1}}, []stageValues{{0}, {100}, {101}, {102}}
	for mixIndex, seconds := range []float64{1, 5, 9, 5} {
		used.addFixedWork(mixIndex, 0, stageValues{roundStage: seconds})
	}
	require.InDelta(t, 19-2, used.computeQueueingSeconds(releaseTimes, 0), 1e-9)
	require.InDelta(t, 10-2, used.computeQueueingSeconds(releaseTimes, 1), 1e-9)
}

func TestQueueingBoundCountsTheFirstWaitAndSharesOmissions(t *testing.T) {
	// Each of two studios has two generators of 10 s, which can start after 4 s. The best schedule needs 24 s.
	used := &resource{secondsPerUnit: []float64{1, 1}}
	for mixIndex := range 4 {
		used.addFixedWork(mixIndex, mixIndex%2, stageValues{generatorStage: 10})
	}
	releaseTimes := slices.Repeat([]stageValues{{0, 3, 4}}, 4)
	require.InDelta(t, 24, used.computeQueueingSeconds(releaseTimes, 0), 1e-9)
	require.InDelta(t, 24-10/2, used.computeQueueingSeconds(releaseTimes, 1), 1e-9)
}

func TestSlowDownlinkCarriesOnlyTheMergedUpdate(t *testing.T) {
	result := ComputeLowerBound(Workload{
		Scenario: &scenario.Scenario{
			Studios: []scenario.Studio{
				{ID: "a", ComputeSlots: 1, ComputeSlowdown: 1}, {ID: "b", ComputeSlots: 1, ComputeSlowdown: 1},
				{ID: "c", ComputeSlots: 1, ComputeSlowdown: 1, DownlinkKbps: 8},
			},
			Mixes: []scenario.Mix{{Requester: "a", Weights: map[string]float64{"a": 1, "b": 1, "c": 1}}},
		},
		Phases: []Phase{{RoundCount: 100, UpdateBytes: 1000}}, MergedUpdateBytes: 3000,
		GeneratorCPUSeconds: []float64{0}, HostCoreCount: 4,
	})
	require.InDelta(t, 3, result.BusiestDownlinkSeconds, 1e-9)
}
