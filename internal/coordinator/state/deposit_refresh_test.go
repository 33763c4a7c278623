package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const needsRevision = apiv1.DepositNeed_DEPOSIT_NEED_REVISION

func (f *fixture) publishRevision(studio string, revision uint64) {
	profile := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: revision, ConfirmsRefreshes: true}}}
	f.requireApplied(&statepb.Command{Studio: studio, Operation: &statepb.Command_SetProfile{SetProfile: profile}})
}

func (f *fixture) createRefresh() uint64 {
	create := f.newDepositMix("a", "b")
	create.GetCreateMix().IsRefresh = true
	return f.requireApplied(create).Mix.Spec.Number
}

func TestRefreshTakesTheDepositThatAnOnlinePartnerConfirms(t *testing.T) {
	f := newDepositFixture(t)
	f.publishRevision("b", 3)
	refresh, unconfirmed := f.createRefresh(), f.createRefresh()
	require.Equal(t, needsRevision, f.getStatus(refresh).Members[1].DepositNeed, "the agent may not have scanned its latest pairs")
	f.publishRevision("b", 5)
	deposit := f.newDeposit("b", 4, 0)
	f.requireApplied(deposit)
	confirmation := newDepositKeys(deposit, "a")
	request := confirmation.GetAddDepositKeys()
	request.Keys, request.IsLast, request.RefreshedMixes = nil, false, []uint64{refresh}
	f.requireApplied(confirmation)
	require.Equal(t, needsKey, f.getStatus(refresh).Members[1].DepositNeed, "the earlier deposit has a key, and lacks the pairs")
	f.requireApplied(newDepositKeys(deposit, "a"))
	require.EqualValues(t, 4, f.getStatus(refresh).Members[1].StyleRevision)
	require.Equal(t, needsRevision, f.getStatus(unconfirmed).Members[1].DepositNeed)
}

func TestRefreshTakesTheRevisionThatAnOfflinePartnerHadPublished(t *testing.T) {
	f := newDepositFixture(t)
	f.publishRevision("b", 4)
	refresh := f.createRefresh()
	f.publishRevision("b", 5)
	f.storeDeposit("b", 4)
	later := f.createRefresh()
	f.disconnectStudios("b")
	require.EqualValues(t, 4, f.getStatus(refresh).Members[1].StyleRevision)
	require.Equal(t, needsRevision, f.getStatus(later).Members[1].DepositNeed)
}
