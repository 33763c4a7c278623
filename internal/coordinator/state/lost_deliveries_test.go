package state_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func newLostMix(number uint64) *apiv1.Mix {
	request := newCreate("lost", "a", "b", "c").GetCreateMix()
	request.UsesDeposits, request.HeadKey = true, []byte("key")
	return &apiv1.Mix{
		Spec:   &apiv1.MixSpec{Number: number, Request: request, GenesisHash: bytes.Repeat([]byte{1}, 32)},
		Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_PARTIAL, Members: []*apiv1.MemberStatus{{}, {ContributionCount: 1}, {}}},
	}
}

func newLostMixReport(studio string, mixes ...*apiv1.Mix) *statepb.Command {
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_ReportLostMixes{ReportLostMixes: &apiv1.ReportLostMixesRequest{Mixes: mixes}}}
}

func (f *fixture) listLostDeliveries(owner string, knownCount uint64) (deliveries []*apiv1.ReportedDelivery) {
	for request := (&apiv1.ListLostMixesRequest{KnownTotalCount: knownCount}); ; {
		page := new(apiv1.ListLostMixesResponse)
		require.NoError(f.t, f.machine.ListLostMixes(f.store, owner, request, page))
		if len(page.Deliveries) == 0 {
			return deliveries
		}
		deliveries = append(deliveries, page.Deliveries...)
		last := deliveries[len(deliveries)-1]
		request.AfterRequester, request.AfterMix, request.AfterReusingMix = last.Requester, last.Mix, last.ReusingMix
	}
}

func (f *fixture) listLostMixNumbers(owner string, knownCount uint64) (numbers []uint64) {
	for _, delivery := range f.listLostDeliveries(owner, knownCount) {
		numbers = append(numbers, delivery.Mix)
	}
	return numbers
}

func TestLostMixReachesOnlyTheOwnersOfItsDeposits(t *testing.T) {
	f := newLevel4Fixture(t, 3, 1)
	otherNumber := f.createMix("b", "c")
	f.requireRefused(newLostMixReport("a", newLostMix(2)), apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED)
	f.requireApplied(newRaiseLevel(5))
	f.restoreBackup(f.store)
	f.requireApplied(newRollbackTick(&statepb.LostHistory{LastMixNumber: 1000}))

	live, malformed := newLostMix(2), newLostMix(2)
	live.Status.State, malformed.Status.Members = apiv1.MixState_MIX_STATE_RUNNING, malformed.Status.Members[:2]
	f.requireApplied(newLostMixReport("a", newLostMix(otherNumber), newLostMix(1<<60), live, malformed, new(apiv1.Mix)))
	f.requireApplied(newLostMixReport("c", newLostMix(2)))
	require.Empty(t, f.listLostMixNumbers("b", 0))

	var expected []uint64
	for number := uint64(2); number < 300; number++ {
		expected = append(expected, number)
		f.requireApplied(newLostMixReport("a", newLostMix(number), newLostMix(2)))
	}
	f.reloadMachine()
	require.Equal(t, expected, f.listLostMixNumbers("b", 0))
	require.Empty(t, f.listLostMixNumbers("b", uint64(len(expected))))
	require.Empty(t, f.listLostMixNumbers("c", 0))
	history, err := state.ReadHolders(f.store, "b")
	require.NoError(t, err)
	require.Empty(t, history.HeldStyles, "an unverified report must not add a permanent holder")
}

func TestReportedDeliveriesAreBoundedAndExpire(t *testing.T) {
	f := newLevel4Fixture(t, 3, 1)
	f.requireApplied(newRaiseLevel(5))
	f.restoreBackup(f.store)
	rollback := newRollbackTick(&statepb.LostHistory{LastMixNumber: 5000})
	f.requireApplied(rollback)
	f.tick = rollback.GetTick()
	measureStoredBytes := func() (byteCount int) {
		require.NoError(t, f.store.Scan([]byte("M"), []byte("O"), func(key, value []byte) bool {
			byteCount += len(key) + len(value)
			return true
		}))
		return byteCount
	}
	for first := uint64(1); first < 2200; first += apiv1.MaxLostMixCount {
		var mixes []*apiv1.Mix
		for offset := range uint64(apiv1.MaxLostMixCount) {
			mix := newLostMix(first + offset)
			mix.Status.Reason = strings.Repeat("x", 7000)
			mixes = append(mixes, mix)
		}
		f.requireApplied(newLostMixReport("a", mixes...))
	}
	require.Less(t, measureStoredBytes(), 200_000)
	require.Len(t, f.listLostMixNumbers("b", 0), 2048)

	f.reloadMachine()
	f.applyTick(time.Second)
	require.Len(t, f.listLostMixNumbers("b", 0), 2048)
	f.requireApplied(newSettings(&apiv1.Settings{ReceiptRetentionMs: 1000}))
	f.advanceTime(10 * time.Second)
	require.Zero(t, measureStoredBytes())
	f.requireApplied(newLostMixReport("a", newLostMix(3000)))
	require.Equal(t, []uint64{3000}, f.listLostMixNumbers("b", 2048))
}

func TestLostReusesArePagedAndNeedLostNumbers(t *testing.T) {
	f := newLevel4Fixture(t, 3, 1)
	otherNumber := f.createMix("b", "c")
	f.requireApplied(newRaiseLevel(5))
	f.restoreBackup(f.store)
	f.requireApplied(newRollbackTick(&statepb.LostHistory{LastMixNumber: 1000}))
	reportReuses := func(numbers ...uint64) {
		origin := newLostMix(2)
		origin.Usage = &apiv1.MixUsage{ReusingMixes: numbers}
		f.requireApplied(newLostMixReport("a", origin))
	}
	reportReuses(0, otherNumber, 1<<60)
	reportReuses(slices.Repeat([]uint64{3}, apiv1.MaxLostReuseCount+1)...)
	require.Empty(t, f.listLostMixNumbers("b", 0))

	reportReuses() // This is the delivery.
	expected := []uint64{0}
	for number := uint64(3); number < 300; number++ {
		expected = append(expected, number)
		reportReuses(number, 3)
	}
	var listed []uint64
	for _, delivery := range f.listLostDeliveries("b", 0) {
		listed = append(listed, delivery.ReusingMix)
	}
	require.Equal(t, expected, listed)
	require.Empty(t, f.listLostMixNumbers("c", 0))
}
