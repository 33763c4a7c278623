package state_test

import (
	"bytes"
	"testing"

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

func (f *fixture) listLostMixNumbers(owner string, knownCount uint64) (numbers []uint64) {
	for request := (&apiv1.ListLostMixesRequest{KnownTotalCount: knownCount}); ; {
		page := new(apiv1.ListLostMixesResponse)
		require.NoError(f.t, f.machine.ListLostMixes(f.store, owner, request, page))
		if len(page.Mixes) == 0 {
			return numbers
		}
		for _, mix := range page.Mixes {
			numbers, request.AfterRequester, request.AfterMix = append(numbers, mix.Spec.Number), mix.Spec.GetRequester(), mix.Spec.Number
		}
	}
}

func TestLostMixReachesOnlyTheOwnersOfItsDeposits(t *testing.T) {
	f := newLevel4Fixture(t, 3, 1)
	otherNumber := f.createMix("b", "c")
	f.requireRefused(newLostMixReport("a", newLostMix(2)), apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED)
	f.requireApplied(newRaiseLevel(5))
	f.restoreBackup(f.store)
	f.requireApplied(newRollbackTick(&statepb.LostHistory{LastMixNumber: 100}))

	live, malformed := newLostMix(2), newLostMix(2)
	live.Status.State, malformed.Status.Members = apiv1.MixState_MIX_STATE_RUNNING, malformed.Status.Members[:2]
	f.requireApplied(newLostMixReport("a", newLostMix(otherNumber), newLostMix(1<<60), live, malformed, new(apiv1.Mix)))
	f.requireApplied(newLostMixReport("c", newLostMix(2)))
	require.Empty(t, f.listLostMixNumbers("b", 0))

	var expected []uint64
	for number := uint64(2); number < 32; number++ {
		expected = append(expected, number)
		f.requireApplied(newLostMixReport("a", newLostMix(number), newLostMix(2)))
	}
	f.reloadMachine()
	require.Equal(t, expected, f.listLostMixNumbers("b", 0))
	require.Empty(t, f.listLostMixNumbers("b", uint64(len(expected))))
	require.Empty(t, f.listLostMixNumbers("c", 0))
	history, err := state.ReadHolders(f.store, "b")
	require.NoError(t, err)
	require.Len(t, history.HeldStyles, 1)
	require.EqualValues(t, 31, history.HeldStyles[0].Mix)
}
