package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

func TestPercentilesUseNearestRankWithNilAsInfinite(t *testing.T) {
	values := []float64{math.Inf(1), math.Inf(1), math.Inf(1)}
	for value := 297.0; value > 0; value-- {
		values = append(values, value)
	}
	require.Equal(t, Percentiles{P50: new(150.0), P99: new(297.0)}, computePercentiles(values))
	require.Equal(t, Percentiles{P50: new(1.0)}, computePercentiles([]float64{math.Inf(1), 1}))
	require.Equal(t, Percentiles{}, computePercentiles(nil))
}

func TestIncompleteMixIsAFailureUnlessAStudioIsLost(t *testing.T) {
	report := Report{Mixes: []MixReport{{State: stateComplete}, {Index: 1, State: "partial", HasLostStudio: true}}}
	require.NoError(t, report.FindFailure())
	report.Violations = []checker.Violation{{Rule: checker.RuleFork, Message: "two receipts"}}
	require.ErrorContains(t, report.FindFailure(), "two receipts")
	report.Violations, report.Mixes[1].HasLostStudio = nil, false
	require.ErrorContains(t, report.FindFailure(), "mix 1 is partial")
}

func TestReceiptComparisonFindsLostDeltasAndVersions(t *testing.T) {
	round := roundKey{mix: 1, round: 1}
	newReceipt := func(digest string) *apiv1.Receipt {
		return &apiv1.Receipt{Round: 1, Version: 1, Contributions: []*apiv1.Contribution{{Digest: []byte(digest)}}}
	}
	observed := &traffic{
		uploads:  map[uploadKey]uploadTimes{{round, "a", "sent"}: {ackTime: time.Unix(1, 0)}},
		receipts: map[roundKey]*apiv1.Receipt{round: newReceipt("sent")},
	}
	record := &coordinatorRecord{mixes: map[string]*apiv1.Mix{"mix-0": {
		Spec:   &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}}}},
		Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_COMPLETE, Round: 1, Members: []*apiv1.MemberStatus{{}}},
	}}}
	record.receipts = map[roundKey]*apiv1.Receipt{round: newReceipt("sent")}
	require.Empty(t, record.compareReceipts(observed))
	for _, receipt := range []*apiv1.Receipt{newReceipt("other"), nil} {
		record.receipts[round] = receipt
		violations := record.compareReceipts(observed)
		require.Len(t, violations, 2)
		require.ElementsMatch(t, []checker.Rule{checker.RuleFork, checker.RuleLostDelta}, []checker.Rule{violations[0].Rule, violations[1].Rule})
	}
}

func TestAckDelayCountsUploadsInFlightOfHealthyStudios(t *testing.T) {
	newTimes := func(startMs, ackMs int64) uploadTimes {
		return uploadTimes{time.UnixMilli(startMs), time.UnixMilli(ackMs)}
	}
	observed := &traffic{uploads: map[uploadKey]uploadTimes{
		{studio: "before"}: newTimes(0, 900), {studio: "across"}: newTimes(500, 1700), {studio: "within"}: newTimes(1400, 2000),
		{studio: "after"}: newTimes(1600, 9000), {studio: "paused"}: newTimes(900, 9000), {studio: "refused"}: {startTime: time.UnixMilli(900)},
	}}
	pause := &faultRecord{startTime: time.UnixMilli(950), studio: &consortium.Studio{Member: consortium.Member{Name: "paused"}}}
	uploadCount, maxDelay := observed.measureAckDelay(time.UnixMilli(1000), []*faultRecord{pause}, nil)
	require.Equal(t, 2, uploadCount)
	require.Equal(t, 700*time.Millisecond, maxDelay)
	_, maxDelay = observed.measureAckDelay(time.UnixMilli(1000), []*faultRecord{pause}, map[string]time.Duration{"across": time.Second})
	require.Equal(t, 600*time.Millisecond, maxDelay)
}

func TestAwakeTimeOmitsTheRequestersPausesAndKills(t *testing.T) {
	newFault := func(action scenario.Action, startSeconds, endSeconds int64) *faultRecord {
		return &faultRecord{FaultReport: FaultReport{Action: action}, startTime: time.Unix(startSeconds, 0), endTime: time.Unix(endSeconds, 0)}
	}
	faults := []*faultRecord{
		newFault(scenario.ActionPause, 1, 2), newFault(scenario.ActionPause, 5, 12), newFault(scenario.ActionPartition, 12, 90),
		newFault(scenario.ActionKill, 20, 40), newFault(scenario.ActionPause, 25, 30), newFault(scenario.ActionPause, 45, 50),
		{FaultReport: FaultReport{Action: scenario.ActionKill}, startTime: time.Unix(60, 0)},
	}
	for endSeconds, expectedSeconds := range map[int64]float64{11: 0, 15: 3, 22: 8, 43: 11, 55: 18, 70: 23} {
		require.InDelta(t, expectedSeconds, measureAwakeTime(time.Unix(10, 0), time.Unix(endSeconds, 0), faults).Seconds(), 1e-9)
	}
}

func TestReplacedDepositIsLostUnlessItsStudioWasWiped(t *testing.T) {
	first, second := uploadKey{studio: "a", digest: "first"}, uploadKey{studio: "a", digest: "second"}
	observed := &traffic{
		uploads:      map[uploadKey]uploadTimes{first: {startTime: time.Unix(1, 0)}, second: {time.Unix(3, 0), time.Unix(4, 0)}},
		depositSlots: map[uploadKey]depositSlot{first: {studio: "a"}, second: {studio: "a"}},
	}
	require.Empty(t, observed.findLostDeposits(nil))
	observed.uploads[first] = uploadTimes{time.Unix(1, 0), time.Unix(2, 0)}
	fault := &faultRecord{FaultReport: FaultReport{Action: scenario.ActionKill}, studio: &consortium.Studio{Member: consortium.Member{Name: "a"}}}
	require.Len(t, observed.findLostDeposits([]*faultRecord{fault}), 1)
	fault.Action = scenario.ActionWipe
	require.Empty(t, observed.findLostDeposits([]*faultRecord{fault}))
}
