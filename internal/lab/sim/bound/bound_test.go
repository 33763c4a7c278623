package bound

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// computeThreeStudioBound uses one mix of a, b and c, whose quorum is 2, with a as the requester.
func computeThreeStudioBound(slowdownOfC, generatorCPUSeconds float64) LowerBound {
	return ComputeLowerBound(Workload{
		Scenario: &scenario.Scenario{
			Studios: []scenario.Studio{
				{ID: "a", ComputeSlots: 1, ComputeSlowdown: 1, UplinkKbps: 8, DownlinkKbps: 16, RoundTripMs: 20},
				{ID: "b", ComputeSlots: 1, ComputeSlowdown: 1, UplinkKbps: 8, DownlinkKbps: 16, RoundTripMs: 200},
				{ID: "c", ComputeSlots: 1, ComputeSlowdown: slowdownOfC, UplinkKbps: 8, DownlinkKbps: 16, RoundTripMs: 40},
			},
			Mixes: []scenario.Mix{{Requester: "a", Weights: map[string]float64{"a": 1, "b": 1, "c": 1}}},
		},
		Phases: []Phase{
			{RoundCount: 9, TaskCPUSeconds: 1, DeltaBytes: 500, UpdateBytes: 1000},
			{RoundCount: 3, IsPerMember: true, TaskCPUSeconds: 1, DeltaBytes: 500},
		},
		GeneratorCPUSeconds: []float64{generatorCPUSeconds},
		HostCoreCount:       4,
	})
}

func TestEqualStudiosShareTheQuorumEqually(t *testing.T) {
	result := computeThreeStudioBound(1, 0)
	require.InDelta(t, 12*2/3.0, result.BusiestComputeSeconds, 0.08)
	require.LessOrEqual(t, result.BusiestComputeSeconds, 8.000001)
	require.InDelta(t, 4, result.BusiestUplinkSeconds, 0.04)
	require.InDelta(t, (9*1000+2*500)/2000.0, result.BusiestDownlinkSeconds, 1e-9)
	require.InDelta(t, 12*0.04, result.RoundTripSeconds, 1e-9)
	require.InDelta(t, 24/4.0, result.HostComputeSeconds, 1e-9)
	require.Equal(t, result.BusiestComputeSeconds, result.Seconds)
}

func TestSlowStudioContributesOnlyOneRow(t *testing.T) {
	require.InDelta(t, 100, computeThreeStudioBound(100, 0).BusiestComputeSeconds, 1)
}

func TestRequesterWithGeneratorTakesFewerRounds(t *testing.T) {
	// 24 round tasks and 6 s for the generator, over 3 studios.
	result := computeThreeStudioBound(1, 6)
	require.InDelta(t, 10, result.BusiestComputeSeconds, 0.1)
	require.LessOrEqual(t, result.BusiestComputeSeconds, 10.000001)
}

func TestCriticalPathWaitsForQuorumAndForEveryRow(t *testing.T) {
	// A task takes its member 1.5 s plus the round trip. With a slowdown of 100, c takes 100.5 s plus its round trip.
	require.InDelta(t, 0.02+12*1.54+6, computeThreeStudioBound(1, 6).P99CriticalPathSeconds, 1e-9)
	require.InDelta(t, 0.02+9*1.7+100.54, computeThreeStudioBound(100, 0).P99CriticalPathSeconds, 1e-9)
}

func TestQueueingBoundUsesBusiestWindowAndOmitsLargestMixes(t *testing.T) {
	mixes := []scenario.Mix{{AtSeconds: 0}, {AtSeconds: 100}, {AtSeconds: 101}, {AtSeconds: 102}}
	mixSeconds := []float64{1, 5, 9, 5}
	require.InDelta(t, 19-2, computeQueueingSeconds(mixes, mixSeconds, 0), 1e-9)
	require.InDelta(t, 10-2, computeQueueingSeconds(mixes, mixSeconds, 1), 1e-9)
}
