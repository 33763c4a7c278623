package deposits

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func TestRefreshIsConfirmedOnceWithADepositThatHasItsPairs(t *testing.T) {
	listed, current := newPlanFixture().listed, &policy.Policy{}
	stored, later := map[uint64]bool{1: true}, map[uint64]bool{2: true}
	publisher := &Publisher{listing: &listing{deposits: listed}, refreshes: map[uint64]*refresh{
		1: {target: standing, needsConfirmation: true, revisions: stored},
		2: {target: standing, needsConfirmation: true, isUnreadable: true},
		3: {target: standing, needsConfirmation: true, revisions: stored, confirmedDigest: []byte("ended")},
		4: {target: standing, needsConfirmation: true, revisions: stored, confirmedDigest: listed[0].GetDigest()},
		5: {target: standing, needsConfirmation: true, revisions: later},
		6: {target: slot{Model: standing.Model, Style: "other"}, needsConfirmation: true, revisions: stored},
		7: {target: standing, revisions: stored},
	}}
	deposit, numbers := publisher.findConfirmation(current, newPlanFixture().isDiscarded)
	require.Same(t, listed[0], deposit)
	require.ElementsMatch(t, []uint64{1, 2, 3}, numbers)
}

func TestRefreshWaitsForTheReplacementOfADiscardedTraining(t *testing.T) {
	f, stored := newPlanFixture(), map[uint64]bool{1: true}
	f.addParentToDeposit(true)
	publisher := &Publisher{listing: &listing{deposits: f.listed}, refreshes: map[uint64]*refresh{
		1: {target: standing, needsConfirmation: true, revisions: stored},
		2: {target: standing, needsConfirmation: true, revisions: stored, isUnreadable: true},
	}}
	_, numbers := publisher.findConfirmation(&policy.Policy{}, f.isDiscarded)
	require.Equal(t, []uint64{2}, numbers)
}
