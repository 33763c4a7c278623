package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// newListFixture has a finished mix of a with b, whose deposit was made under a list of a, c and d.
func newListFixture(t *testing.T) (f *fixture, origin uint64) {
	f = newDepositFixture(t)
	f.narrowList("b", "a", "c", "d")
	f.storeDeposit("b", 3)
	origin = f.createDepositMix("a", "b")
	f.requireApplied(f.newCheckedComplete(origin, 0))
	return f, origin
}

func TestRemovingAStudioFromAListKeepsTheDepositForTheOthers(t *testing.T) {
	f, origin := newListFixture(t)
	finished, unfinished := f.createDepositMix("a", "b", "c"), f.createDepositMix("a", "b", "c")
	f.requireApplied(f.newCheckedComplete(finished, 0))
	f.narrowList("b", "a", "d")
	later := f.createDepositMix("a", "b")
	require.True(t, f.requestReuse(later, origin))
	f.requireApplied(f.newCheckedComplete(later, 0, origin))
	require.Empty(t, f.listEndedOrigins("a", origin))
	f.requireApplied(newDelivery("a", origin, 1))
	f.requireRefused(newDelivery("a", finished, 1), depositEnded)
	f.requireRefused(newDelivery("a", unfinished, 1), depositEnded)
	f.requireRefused(f.newDepositMix("a", "b", "c"), apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED)
}

func TestRemovedStudioLosesTheDepositUntilItGetsANewKey(t *testing.T) {
	f, _ := newListFixture(t)
	origin, other := f.createDepositMix("a", "c", "b"), f.createDepositMix("a", "c")
	f.requireApplied(f.newCheckedComplete(origin, 0))
	require.True(t, f.requestReuse(other, origin))
	f.narrowList("b", "c", "d")
	f.requireRefused(newDelivery("a", origin, 2), depositEnded)
	f.requireRefused(f.newCheckedComplete(other, 0, origin), generatorOutdated)
	require.Equal(t, []uint64{origin}, f.listEndedOrigins("a", origin))
	f.commitDecisions("b", &commitRequest{IsWidening: true, Sharing: &apiv1.Sharing{Studios: []string{"a"}}})
	require.Equal(t, needsKey, f.getStatus(f.createDepositMix("a", "b")).Members[1].DepositNeed)
}

func TestAnyOtherRestrictionOfAListEndsItsDeposit(t *testing.T) {
	for name, request := range map[string]*commitRequest{
		"private":      {Sharing: &apiv1.Sharing{}},
		"deleted pair": {Sharing: &apiv1.Sharing{Studios: []string{"a"}}, WithdrawnStyles: []string{""}},
		"approval":     {Sharing: &apiv1.Sharing{Studios: []string{"a"}, RequiresApproval: true}},
		"terms":        {Sharing: &apiv1.Sharing{Studios: []string{"a"}, Terms: &apiv1.Terms{ForbidsExport: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newListFixture(t)
			f.commitDecisions("b", request)
			require.NotContains(t, f.store, "Lb\x00")
		})
	}
}

func TestOneCommandDeletesABoundedNumberOfSingleKeys(t *testing.T) {
	f := newDepositFixture(t)
	list := []string{"a"}
	for index := range apiv1.MaxSharingLength - 1 {
		list = append(list, fmt.Sprint("other-", index))
	}
	f.narrowList("b", list...)
	var mixes []uint64
	for revision := range 5 {
		f.storeDeposit("b", float32(3+revision))
		mixes = append(mixes, f.createDepositMix("a", "b"))
		f.requireApplied(f.newCheckedComplete(mixes[revision], 0))
	}
	f.narrowList("b", "a")
	require.Equal(t, mixes[4:], f.listEndedOrigins("a", mixes...))
}

func TestMixWithARemovedStudioIsNoOrigin(t *testing.T) {
	f := newDepositFixture(t)
	f.commitDecisions("c", &commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"a", "b"}}})
	f.storeDeposit("c", 4)
	withRemoved, withoutRemoved := f.createDepositMix("a", "b", "c"), f.createDepositMix("a", "c")
	f.requireApplied(f.newComplete(withRemoved))
	f.requireApplied(f.newComplete(withoutRemoved))
	require.Empty(t, f.listEndedOrigins("a", withRemoved, withoutRemoved))
	f.commitDecisions("c", &commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"a"}}})
	require.Equal(t, []uint64{withRemoved}, f.listEndedOrigins("a", withRemoved, withoutRemoved))
	require.False(t, f.requestReuse(f.createDepositMix("a", "b"), withRemoved))
	require.True(t, f.requestReuse(f.createDepositMix("a", "c"), withoutRemoved))
}
