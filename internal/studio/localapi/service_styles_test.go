package localapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

func newStyleGroup(directory string, ids ...uint64) (group styleGroup) {
	for _, id := range ids {
		group.entries = append(group.entries, pairfiles.Entry{ID: id, Path: fmt.Sprint(directory, "/", id)})
	}
	return group
}

func TestSplitMatchesGroupsByContentOrIsRefused(t *testing.T) {
	shown, names := []styleGroup{newStyleGroup("old", 1), newStyleGroup("old", 3)}, []string{"catalog", "client"}
	pathsByName, err := assignGroups([]styleGroup{newStyleGroup("new", 3, 4), newStyleGroup("new", 1, 2)}, shown, names)
	require.NoError(t, err)
	require.Equal(t, map[string][]string{"catalog": {"new/1", "new/2"}, "client": {"new/3", "new/4"}}, pathsByName)
	for _, complete := range [][]styleGroup{
		nil, {newStyleGroup("new", 1, 3)}, {newStyleGroup("new", 1), newStyleGroup("new", 3), newStyleGroup("new", 5)},
	} {
		_, err := assignGroups(complete, shown, names)
		require.ErrorContains(t, err, "not distinct")
	}
}

func TestSplitIsRefusedIfTheGroupsHaveAnotherOrderThanListed(t *testing.T) {
	swapped := []styleGroup{newStyleGroup("b", 3, 4, 5), newStyleGroup("a", 1, 2)}
	for _, isListedAgain := range []bool{false, true} {
		var orders groupOrders
		orders.recordGroups("", []styleGroup{newStyleGroup("a", 1, 2), newStyleGroup("b", 3)})
		require.NoError(t, orders.checkOrder("", []styleGroup{newStyleGroup("a", 1, 6), newStyleGroup("b", 3)}))
		if isListedAgain { // An open page lists the groups every few seconds.
			orders.recordGroups("", swapped)
		}
		require.ErrorContains(t, orders.checkOrder("", swapped), "has changed")
		require.NoError(t, orders.checkOrder("", swapped))
	}
}
