package bound

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

func TestRequesterTrainsEachStyleOnce(t *testing.T) {
	newMix := func(atSeconds float64, partners ...string) scenario.Mix {
		mix := scenario.Mix{AtSeconds: atSeconds, Requester: "a", Weights: map[string]float64{"a": 1}}
		for _, partner := range partners {
			mix.Weights[partner] = 1
		}
		return mix
	}
	result := ComputeDepositBound(&scenario.Scenario{
		Studios: []scenario.Studio{
			{ID: "a", ComputeSlots: 1, ComputeSlowdown: 2, DownlinkKbps: 8, RoundTripMs: 200},
			{ID: "b", ComputeSlots: 1, ComputeSlowdown: 100}, {ID: "c", ComputeSlots: 1, ComputeSlowdown: 100},
		},
		Mixes: []scenario.Mix{newMix(101, "b", "c"), newMix(0, "b"), newMix(100, "b/wash", "c")},
	}, DepositCosts{NewStyleCPUSeconds: 5, ReusedStyleCPUSeconds: 1, AssemblyCPUSeconds: 0.5, DepositBytes: 1000, VersionBytes: 300}, 4)
	require.InDelta(t, 2*(3*5+2*1+3*0.5), result.BusiestComputeSeconds, 1e-9)
	require.InDelta(t, (3*5+2*1+3*0.5)/4, result.HostComputeSeconds, 1e-9)
	require.InDelta(t, 3*1+3*0.3, result.BusiestDownlinkSeconds, 1e-9)
	require.InDelta(t, 0.5+2*(2*5+0.5), result.P99CriticalPathSeconds, 1e-9)
	require.InDelta(t, 0.5+2*(2*5+2*1+2*0.5)-1, result.P99Seconds, 1e-9)
}

func TestStyleCostsAreRecoveredFromTheRequestersTotals(t *testing.T) {
	newSeconds, reusedSeconds := FitStyleCosts([]StyleTotals{{10, 0, 20}, {5, 40, 30}, {8, 4, 18}, {}})
	require.InDelta(t, 2, newSeconds, 1e-9)
	require.InDelta(t, 0.5, reusedSeconds, 1e-9)
}

func TestNoChoiceOfOmittedMixesNeedsLessWork(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		all := server{mixSeconds: 0.1, useSeconds: 0.3, firstUseSeconds: 1, requests: make([]request, 7)}
		for i := range all.requests {
			for _, studioIndex := range random.Perm(12)[:1+random.IntN(4)] {
				all.requests[i].styles = append(all.requests[i].styles, styleKey{studio: fmt.Sprint(studioIndex)})
			}
		}
		minSeconds := map[int]float64{0: math.Inf(1), 1: math.Inf(1), 2: math.Inf(1), 3: math.Inf(1)}
		for omitted := range uint(1 << len(all.requests)) {
			served := all
			served.requests = nil
			for i, next := range all.requests {
				if omitted>>i&1 == 0 {
					served.requests = append(served.requests, next)
				}
			}
			omittedCount := bits.OnesCount(omitted)
			minSeconds[omittedCount] = min(minSeconds[omittedCount], served.computeWorkSeconds(0, len(served.requests), 0))
		}
		require.InDelta(t, minSeconds[1], all.computeWorkSeconds(0, len(all.requests), 1), 1e-9)
		for omittedCount := range 4 {
			require.LessOrEqual(t, all.computeWorkSeconds(0, len(all.requests), omittedCount), minSeconds[omittedCount]+1e-9)
		}
	}
}

func TestOmissionsGoToTheLongestQueues(t *testing.T) {
	newServer := func(mixSeconds float64) *server { return &server{mixSeconds: mixSeconds, requests: make([]request, 3)} }
	for omittedCount, expected := range []float64{30, 21, 20, 14, 10} {
		require.InDelta(t, expected, computeLongestQueueSeconds([]*server{newServer(7), newServer(10)}, omittedCount), 1e-9)
	}
}

func TestRequesterThatWasFasterThanTheMeanHasItsOwnCosts(t *testing.T) {
	load := &scenario.Scenario{
		Studios: []scenario.Studio{{ID: "a", ComputeSlots: 1, ComputeSlowdown: 1}, {ID: "b", ComputeSlots: 1, ComputeSlowdown: 1}},
		Mixes:   []scenario.Mix{{Requester: "a", Weights: map[string]float64{"a": 1, "b": 1}}},
	}
	for measuredSeconds, expected := range map[float64]float64{3: 3, 9: 4} {
		costs := DepositCosts{NewStyleCPUSeconds: 4, Requesters: []StyleTotals{{NewCount: 1, CPUSeconds: measuredSeconds}, {}}}
		require.InDelta(t, expected, ComputeDepositBound(load, costs, 32).P99Seconds, 1e-9)
	}
}
