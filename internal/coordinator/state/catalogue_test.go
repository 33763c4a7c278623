package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestLargeCatalogueListsTheFirstDescriptionOfEachSharedStyle(t *testing.T) {
	const styleCount = 3000
	f, sharing, profile := newFixture(t, 1, 1), new(apiv1.Sharing), new(apiv1.StudioProfile)
	f.requireApplied(newRaiseLevel(2))
	for index := range styleCount {
		name := fmt.Sprint("s", index)
		sharing.Styles = append(sharing.Styles, &apiv1.StyleSharing{Style: name, Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
		profile.Styles = append(profile.Styles, &apiv1.StyleProfile{Style: name, Revision: 1}, &apiv1.StyleProfile{Style: name})
	}
	f.requireApplied(newSetSharing("a", sharing))
	f.requireApplied(&statepb.Command{Studio: "a", Operation: &statepb.Command_SetProfile{SetProfile: profile}})
	catalogue, err := f.machine.ListPartners(f.store, "b", nil)
	require.NoError(t, err)
	require.Len(t, catalogue.Partners[0].Profile.Styles, styleCount)
	for _, style := range catalogue.Partners[0].Profile.Styles {
		require.EqualValues(t, 1, style.Revision)
	}
}
