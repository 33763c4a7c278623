package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// createWaitingMixes returns mixes of a that lack the deposits of b and c.
func (f *fixture) createWaitingMixes(count int) (mixes []uint64) {
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 1000}))
	for _, partner := range []string{"b", "c"} {
		f.commitDecisions(partner, &commitRequest{WithdrawnStyles: []string{""}})
	}
	for range count {
		mixes = append(mixes, f.createDepositMix("a", "b", "c"))
	}
	return mixes
}

func (f *fixture) storeMixDeposit(studio string, mix uint64) {
	deposit := f.newDeposit(studio, 3, mix)
	f.requireApplied(deposit)
	f.requireApplied(newDepositKeys(deposit, "a"))
}

func TestDepositsOfUnfinishedMixesDisplaceNoOther(t *testing.T) {
	t.Parallel()
	f := newDepositFixture(t)
	mixes := f.createWaitingMixes(520)
	f.storeMixDeposit("c", mixes[0])
	for _, mix := range mixes {
		f.storeMixDeposit("b", mix)
	}
	f.storeDeposit("b", 3)
	require.True(t, f.getStatus(f.createDepositMix("a", "b")).HasFinishedRounds)
	f.requireApplied(f.newCheckedComplete(mixes[0], 0))

	for _, mix := range mixes[1:] {
		f.requireApplied(newCancel("a", mix))
	}
	require.Len(t, f.listDeposits("b").Deposits, 1)
	f.storeDeposit("b", 4)
	require.Less(t, f.countDepositKeys(), 20, "the deposits of the cancelled mixes are deleted")
}

type listReadCounter struct {
	kv.Memory
	count *int
}

func (c listReadCounter) Get(key []byte) ([]byte, error) {
	if key[0] == 'L' {
		*c.count++
	}
	return c.Memory.Get(key)
}

func TestReadsOfDepositListsDoNotGrowWithTheWaitingMixes(t *testing.T) {
	countReads := func(mixCount int) (readCount int) {
		f := newDepositFixture(t)
		mixes := f.createWaitingMixes(mixCount)
		f.storeMixDeposit("b", mixes[0])
		f.tick.MonotonicMs += uint64(state.TickInterval.Milliseconds())
		perMix := f.newDeposit("b", 3, mixes[1])
		for _, command := range []*statepb.Command{
			perMix, newDepositKeys(perMix, "a"), f.newDeposit("b", 4, 0), {Operation: &statepb.Command_Tick{Tick: f.tick}},
		} {
			results, _, err := f.machine.Apply(listReadCounter{f.store, &readCount}, []*statepb.Command{command})
			require.NoError(t, err)
			require.Nil(t, results[0].Refusal)
		}
		return readCount
	}
	require.Equal(t, countReads(2), countReads(50))
}

func TestMixOfDepositsNeedsABudgetForADeltaAndAHead(t *testing.T) {
	f := newDepositFixture(t)
	create := f.newDepositMix("a", "b")
	create.GetCreateMix().BudgetBytes = uint32(f.layout.GetMinDepositBytes() - 1)
	require.ErrorContains(t, f.applyCommand(create).Refusal, "for its delta and its head")
	create.GetCreateMix().BudgetBytes++
	f.requireApplied(create)
}
