package localapi

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newPartner(studio, style string, revision uint64) *apiv1.Partner {
	return &apiv1.Partner{Studio: studio, Profile: &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Style: style, Revision: revision}}}}
}

func TestNamedFetchReplacesOnlyTheNamedPartners(t *testing.T) {
	var catalog partnerCatalog
	profiles, base := indexPartners([]*apiv1.Partner{newPartner("changed", "ink", 1), newPartner("left", "", 1), newPartner("other", "ink", 1)}, 0)
	catalog.storeFetch(1, profiles, base)
	profiles, revisions := indexPartners([]*apiv1.Partner{newPartner("changed", "", 2)}, 1)
	catalog.storeNamedFetch(base, []string{"changed", "left"}, profiles, revisions)
	require.Equal(t, []string{"changed", "other/ink"}, slices.Sorted(maps.Keys(catalog.getRevisions().byLabel)))
	require.Empty(t, catalog.listStyles("left"))
	require.Len(t, catalog.listStyles("other"), 1)

	profiles, outdated := indexPartners(nil, 2)
	catalog.storeNamedFetch(base, []string{"changed"}, profiles, outdated)
	require.Same(t, revisions, catalog.getRevisions())
}
