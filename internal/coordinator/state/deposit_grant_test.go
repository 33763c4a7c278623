package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// newGrantFixture has a waiting mix of a and b, and a deposit of b for it, without a key. b has no standing deposit.
func newGrantFixture(t *testing.T) (f *fixture, first uint64, deposit *statepb.Command) {
	f = newDepositFixture(t)
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	first = f.createDepositMix("a", "b")
	deposit = f.newDeposit("b", 3, first)
	f.requireApplied(deposit)
	return f, first, deposit
}

func (f *fixture) newGrant(deposit *statepb.Command, mixes ...uint64) *statepb.Command {
	command := newDepositKeys(deposit, "a")
	command.GetAddDepositKeys().GrantedMixes, command.GetAddDepositKeys().CommitPoint = mixes, f.getCommitPoint(deposit.Studio).Token
	return command
}

func (f *fixture) countListedDeposits(studio string) int {
	response := new(apiv1.ListDepositsResponse)
	require.NoError(f.t, f.machine.ListDeposits(f.store, studio, response))
	return len(response.Deposits)
}

func TestGrantedDepositServesOnlyTheNamedMixes(t *testing.T) {
	f, first, deposit := newGrantFixture(t)
	named, unnamed := f.createDepositMix("a", "b"), f.createDepositMix("a", "b")
	f.requireApplied(f.newGrant(deposit, named, 999))
	acceptedBytes := uint64(0)
	for _, mix := range []uint64{first, named} {
		f.requireApplied(newDelivery("a", mix, 1))
		f.requireApplied(f.newCheckedComplete(mix, 0))
		acceptedBytes += f.getMix(mix).Usage.AcceptedBytes[1]
	}
	require.EqualValues(t, len(deposit.GetUpload().Payload), acceptedBytes)
	f.skipTime(3 * time.Hour)
	require.Equal(t, needsDeposit, f.getStatus(unnamed).Members[1].DepositNeed)
	require.Zero(t, f.countListedDeposits("b"))
	f.requireApplied(f.newGrant(deposit, unnamed))
	require.EqualValues(t, 1, f.getStatus(unnamed).Version)
	f.requireRefused(f.newGrant(deposit, make([]uint64, apiv1.MaxGrantedMixCount+1)...), apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
}

func TestGrantNeedsTheApprovalOfItsMix(t *testing.T) {
	f := newDepositFixture(t)
	f.commitDecisions("b", &commitRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}})
	approved, unapproved := f.createDepositMix("a", "b"), f.createDepositMix("a", "b")
	f.requireApplied(newApprove("b", approved))
	deposit := f.newDeposit("b", 3, approved)
	f.requireApplied(deposit)
	f.requireApplied(f.newGrant(deposit, approved, unapproved))
	f.requireApplied(newApprove("b", unapproved))
	require.Equal(t, needsDeposit, f.getStatus(unapproved).Members[1].DepositNeed)
}

func TestGrantLastsWhileItsMixWaits(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		f, first, deposit := newGrantFixture(t)
		f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
		waiting := f.createDepositMix("a", "b", "c")
		f.requireApplied(newCancel("a", first))
		f.requireApplied(f.newGrant(deposit, waiting))
		for range 4 {
			f.skipTime(time.Hour)
		}
		require.Equal(t, 1, f.countListedDeposits("b"), "its owner must be able to end it")
		if isCancelled {
			f.requireApplied(newCancel("a", waiting))
			f.skipTime(3 * time.Hour)
			require.NotContains(t, f.store, "Lb\x00")
		} else {
			f.storeDeposit("c", 4)
			f.requireApplied(newDelivery("a", waiting, 1))
		}
	}
}

func TestRestrictionEndsTheGrantsOfWaitingMixes(t *testing.T) {
	for name, request := range map[string]*commitRequest{
		"deleted pair":                {WithdrawnStyles: []string{""}},
		"first list and deleted pair": {Sharing: &apiv1.Sharing{Studios: []string{"a", "c"}}, WithdrawnStyles: []string{""}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _, deposit := newGrantFixture(t)
			f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
			waiting := f.createDepositMix("a", "b", "c")
			f.requireApplied(f.newGrant(deposit, waiting))
			f.commitDecisions("b", request)
			f.advanceTime(time.Second)
			require.Equal(t, needsDeposit, f.getStatus(waiting).Members[1].DepositNeed)
			f.requireRefused(f.newGrant(deposit, waiting), depositEnded)
		})
	}
}

func TestFirstListEndsAGrantOnlyForUnlistedStudios(t *testing.T) {
	f, _, deposit := newGrantFixture(t)
	f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
	waiting := f.createDepositMix("a", "b", "c")
	f.requireApplied(f.newGrant(deposit, waiting))
	f.requireApplied(newDepositKeys(deposit, "d"))
	countKeys := func() int {
		response := new(apiv1.ListDepositsResponse)
		require.NoError(t, f.machine.ListDeposits(f.store, "b", response))
		require.Len(t, response.KeySets, 1, "its owner must be able to end it")
		return int(response.KeySets[0].KeyCount)
	}
	require.Equal(t, 2, countKeys())
	f.commitDecisions("b", &commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"a", "c"}}})
	require.Equal(t, 1, countKeys())
	f.storeDeposit("c", 4)
	f.requireApplied(newDelivery("a", waiting, 1))
	require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(f.newCheckedComplete(waiting, 0)).Mix.Status.State)
}

func TestFirstListEndsAGrantWhoseParentStyleBecomesPrivate(t *testing.T) {
	f := newDepositFixture(t)
	parent := &apiv1.StyleSharing{Style: "parent", Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
	f.commitDecisions("b", &commitRequest{IsWidening: true, Sharing: &apiv1.Sharing{IsSharedWithAll: true, Styles: []*apiv1.StyleSharing{parent}}})
	for _, studio := range []string{"b", "c"} {
		f.commitDecisions(studio, &commitRequest{WithdrawnStyles: []string{""}})
	}
	deposit := f.newDeposit("b", 3, f.createDepositMix("a", "b", "c"))
	deposit.GetUpload().Header.Deposit.ParentStyles = []string{"parent"}
	f.requireApplied(deposit)
	f.requireApplied(f.newGrant(deposit, f.createDepositMix("a", "b", "c")))
	require.Equal(t, 1, f.countListedDeposits("b"))
	f.commitDecisions("b", &commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"a", "c"}}})
	require.Zero(t, f.countListedDeposits("b"))
}

func TestGrantOutlastsItsLifetimeWithoutSweepsAndThenExpires(t *testing.T) {
	f, first, deposit := newGrantFixture(t)
	f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
	waiting := f.createDepositMix("a", "b", "c")
	f.requireApplied(newCancel("a", first))
	f.requireApplied(f.newGrant(deposit, waiting))
	f.skipTime(5 * time.Hour)
	require.Equal(t, 1, f.countListedDeposits("b"))
	f.requireApplied(newCancel("a", waiting))
	f.skipTime(time.Hour)
	later := f.createDepositMix("a", "b", "c")
	f.requireApplied(f.newGrant(deposit, later))
	f.requireApplied(newCancel("a", later))
	f.skipTime(2*time.Hour + time.Minute)
	f.requireRefused(f.newGrant(deposit, f.createDepositMix("a", "b")), depositEnded)
}
