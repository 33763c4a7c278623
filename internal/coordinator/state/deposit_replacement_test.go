package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestEndedDepositIsReplacedWithoutASecondVersion(t *testing.T) {
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b")
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	f.requireApplied(newDelivery("a", mix, 1))
	_, err := f.machine.GetDeposit(f.store, "a", newDelivery("a", mix, 1).GetRecordDelivery())
	require.ErrorContains(t, err, "waits for the next")
	require.Equal(t, waiting, f.getStatus(mix).State)
	require.Empty(t, f.getMix(mix).Usage.DeliveryCounts)

	f.storeDeposit("b", 9)
	f.requireApplied(newDelivery("a", mix, 1))
	response, err := f.machine.GetDeposit(f.store, "a", newDelivery("a", mix, 1).GetRecordDelivery())
	require.NoError(t, err)
	member := f.getStatus(mix).Members[1]
	require.Equal(t, member.ReplacementDigest, response.Deposit.Digest)
	require.Equal(t, []uint64{3, 9}, []uint64{member.ReplacedDeposits[0].StyleRevision, member.StyleRevision})
	require.Len(t, f.getReceipts(mix), 1)
	require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
	ended, err := f.machine.ListEndedOrigins(f.store, "a", []uint64{mix})
	require.NoError(t, err)
	require.Equal(t, []uint64{mix}, ended)
}

func TestWaitForAReplacementDropsOnlyThePartner(t *testing.T) {
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b", "c")
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	f.skipTime(time.Hour)
	f.requireApplied(newDelivery("a", mix, 1))
	f.skipTime(71*time.Hour + time.Minute)
	require.Equal(t, 3, f.getStatus(mix).CountActiveMembers())
	f.skipTime(time.Hour)
	require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
}

func TestPartnerIsKeptAfterAnyNumberOfReplacements(t *testing.T) {
	const replacementCount = 20
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b")
	for index := range replacementCount {
		f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
		f.storeDeposit("b", float32(10+index))
		f.requireApplied(newDelivery("a", mix, 1))
	}
	replaced := f.getStatus(mix).Members[1].ReplacedDeposits
	require.Len(t, replaced, 16)
	require.Equal(t, []uint64{3, 14, 28}, []uint64{replaced[0].StyleRevision, replaced[1].StyleRevision, replaced[15].StyleRevision})
	f.requireRefused(f.newCheckedComplete(mix, replacementCount-1), generatorOutdated)
	require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(f.newCheckedComplete(mix, replacementCount)).Mix.Status.State)
}

func TestReplacementsOfADepositAreBoundedBelowLevel5(t *testing.T) {
	f := newLevel4Fixture(t, 1, 1)
	for _, studio := range []string{"a", "b"} {
		f.commitDecisions(studio, &commitRequest{})
		f.storeDeposit(studio, 3)
	}
	mix := f.createDepositMix("a", "b")
	for range 16 {
		f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
		f.storeDeposit("b", 3)
		f.requireApplied(newDelivery("a", mix, 1))
	}
	require.EqualValues(t, 16, f.getMix(mix).Usage.DeliveryCounts[1])
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	f.requireRefused(newDelivery("a", mix, 1), depositEnded)
}
