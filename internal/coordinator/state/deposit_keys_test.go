package state_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// newGroupKeyFixture gives b deposits of its default style and of "ink" under group key 7, which is wrapped for a.
func newGroupKeyFixture(t *testing.T) *fixture {
	f, all := newLevel4Fixture(t, 1, 1), &apiv1.Sharing{IsSharedWithAll: true}
	f.commitDecisions("a", &commitRequest{Sharing: &apiv1.Sharing{}})
	f.commitDecisions("b", &commitRequest{})
	f.commitDecisions("b", &commitRequest{
		IsWidening: true, Sharing: &apiv1.Sharing{IsSharedWithAll: true, Styles: []*apiv1.StyleSharing{{Style: "ink", Sharing: all}}},
	})
	f.publishHeadKey("a", "key")
	first := f.newGroupDeposit("", 7)
	f.requireApplied(first)
	f.requireApplied(newDepositKeys(first, "a"))
	f.requireApplied(f.newGroupDeposit("ink", 7))
	return f
}

func (f *fixture) newGroupDeposit(style string, groupKeyID uint64) *statepb.Command {
	deposit := f.newDeposit("b", 3, 0)
	header := deposit.GetUpload().Header.Deposit
	header.Style, header.GroupKeyId = style, groupKeyID
	return deposit
}

func (f *fixture) publishHeadKey(studio, key string) {
	f.requireApplied(&statepb.Command{Studio: studio, Operation: &statepb.Command_SetProfile{SetProfile: &apiv1.StudioProfile{HeadKey: []byte(key)}}})
}

func (f *fixture) listDeposits(studio string) *apiv1.ListDepositsResponse {
	response := new(apiv1.ListDepositsResponse)
	require.NoError(f.t, f.machine.ListDeposits(f.store, studio, response))
	return response
}

func (f *fixture) requireInkIsDelivered() {
	create := f.newDepositMix("a", "b")
	create.GetCreateMix().Cohort[1].Style = "ink"
	f.requireApplied(newDelivery("a", f.requireApplied(create).Mix.Spec.Number, 1))
}

func TestGroupKeySetLastsAsLongAsItsLastDeposit(t *testing.T) {
	f := newGroupKeyFixture(t)
	require.Equal(t, 5, f.countKeys('T'), "two deltas, two heads and one key")
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	f.store["G"] = []byte("T") // A sweep of ended deposits is in progress.
	f.requireApplied(f.newGroupDeposit("ink", 7))
	f.advanceTime(state.TickInterval)
	f.requireInkIsDelivered()
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{"ink"}})
	require.Zero(t, f.countKeys('T'))
}

func TestGroupKeyNeedsAStyleThatIsSharedWithAll(t *testing.T) {
	f := newGroupKeyFixture(t)
	f.commitDecisions("b", &commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"c"}}})
	require.ErrorContains(t, f.applyCommand(f.newGroupDeposit("", 7)).Refusal, "group_key_id")
}

func TestEndOfAHoldersKeyRetiresTheGroupKey(t *testing.T) {
	for name, test := range map[string]struct {
		holder string
		change func(*fixture)
	}{
		"removal": {"c", func(f *fixture) { f.requireApplied(newRemove("c")) }},
		"new home": {"c", func(f *fixture) {
			f.requireApplied(newInvite("c", "second"))
			f.requireApplied(newEnroll("c", "second", "new key"))
		}},
		"other key": {"c", func(f *fixture) {
			deposit := f.newGroupDeposit("", 7)
			f.requireApplied(deposit)
			keys := newDepositKeys(deposit, "c")
			keys.GetAddDepositKeys().Keys[0].HeadKeyId++
			f.requireApplied(keys)
		}},
		"no holder": {"a", func(f *fixture) { f.requireApplied(newRemove("c")) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newGroupKeyFixture(t)
			deposit := f.newGroupDeposit("", 7)
			f.requireApplied(deposit)
			f.requireApplied(newDepositKeys(deposit, test.holder))
			test.change(f)
			for _, listed := range f.listDeposits("b").Deposits {
				require.Equal(t, test.holder == "c", listed.IsGroupKeyRetired)
			}
			f.requireInkIsDelivered()
			if test.holder == "c" {
				f.requireRefused(f.newGroupDeposit("ink", 7), depositEnded)
			}
			f.requireApplied(f.newGroupDeposit("ink", 8))
		})
	}
}

func TestListingNamesOnlyRequestersThatLackAKey(t *testing.T) {
	f := newGroupKeyFixture(t)
	listRequesters := func() []string { return slices.Sorted(maps.Keys(f.listDeposits("b").HeadKeys)) }
	require.Empty(t, listRequesters())
	keySets := f.listDeposits("b").KeySets
	require.Len(t, keySets, 1)
	require.EqualValues(t, 1, keySets[0].KeyCount)
	require.Empty(t, keySets[0].Keys)
	f.publishHeadKey("c", "key")
	f.publishHeadKey("a", "changed")
	require.Equal(t, []string{"a", "c"}, listRequesters())
	f.requireApplied(newInvite("a", "second"))
	f.requireApplied(newEnroll("a", "second", "new key"))
	require.Equal(t, []string{"c"}, listRequesters(), "partners would wrap their keys for the replaced home again")
}

func TestListingOfManyRequestersYieldsTheLock(t *testing.T) {
	const addedCount = 300
	f := newGroupKeyFixture(t)
	deposit := f.newGroupDeposit("", 7)
	f.requireApplied(deposit)
	for index := range addedCount {
		studio := fmt.Sprint("added-", index)
		f.requireApplied(newInvite(studio, studio))
		f.requireApplied(newEnroll(studio, studio, studio))
		if f.publishHeadKey(studio, "key"); index%2 == 0 {
			f.requireApplied(newDepositKeys(deposit, studio))
		}
	}
	response, yieldCount := new(apiv1.ListDepositsResponse), 0
	require.NoError(t, f.machine.ListDeposits(interruptedStore{f.store, func() { yieldCount++ }}, "b", response))
	require.Len(t, response.HeadKeys, addedCount/2)
	require.EqualValues(t, 1+addedCount/2, response.KeySets[0].KeyCount)
	require.Equal(t, 5, yieldCount, "three pages of profiles and two of keys")
}
