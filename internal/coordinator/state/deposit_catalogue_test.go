package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestCatalogueMarksOnlyDepositsThatTheViewerCanUse(t *testing.T) {
	f := newDepositFixture(t)
	hasDeposit := func(viewer string) bool {
		catalogue, err := f.machine.ListPartners(f.store, viewer, nil)
		require.NoError(t, err)
		index := slices.IndexFunc(catalogue.Partners, func(partner *apiv1.Partner) bool { return partner.Studio == "b" })
		return catalogue.Partners[index].Profile.Styles[0].HasDeposit
	}
	require.True(t, hasDeposit("a"))
	require.False(t, hasDeposit("c"), "c has no wrapped key")
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	require.False(t, hasDeposit("a"))
	deposit := f.newDeposit("b", 3, f.createDepositMix("a", "b"))
	f.requireApplied(deposit)
	f.requireApplied(newDepositKeys(deposit, "a"))
	require.False(t, hasDeposit("a"), "the deposit serves one mix only")
}
