package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// interruptedStore runs interrupt wherever a listing yields the lock.
type interruptedStore struct {
	kv.Reader
	interrupt func()
}

func (s interruptedStore) YieldLock() error {
	s.interrupt()
	return nil
}

func listPartnerPages(t *testing.T, f *fixture, store kv.Reader, page *apiv1.StudioPage) (pages []string) {
	for isLast := false; !isLast; {
		response, err := f.machine.ListPartners(store, "b", &apiv1.ListPartnersRequest{Page: page})
		require.NoError(t, err)
		var studios string
		for _, partner := range response.Partners {
			studios += partner.Studio
		}
		pages, page.After, isLast = append(pages, studios), response.NextAfter, response.NextAfter == ""
	}
	return pages
}

func TestPartnersArePagedAndOnlySharedStylesAreSearched(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	for size, expected := range map[uint32][]string{0: {"acdefnon-member"}, 3: {"acd", "efnon-member"}, 5: {"acdef", "non-member"}} {
		require.Equal(t, expected, listPartnerPages(t, f, f.store, &apiv1.StudioPage{Size: size}))
	}

	profile := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Style: "ink", Description: "Crêpe"}, {Style: "secret"}}}
	for _, studio := range []string{"a", "c"} {
		shared := &apiv1.StyleSharing{Style: "ink", Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
		f.requireApplied(newSetSharing(studio, &apiv1.Sharing{Styles: []*apiv1.StyleSharing{shared}}))
		f.requireApplied(&statepb.Command{Studio: studio, Operation: &statepb.Command_SetProfile{SetProfile: profile}})
	}
	for search, expected := range map[string][]string{" CREPE ": {"a", "c"}, "c/in": {"c"}, "secret": {""}} {
		require.Equal(t, expected, listPartnerPages(t, f, f.store, &apiv1.StudioPage{Search: search, Size: 1}), search)
	}
}

func TestListingSurvivesInvitationsBetweenItsItems(t *testing.T) {
	f, invitedID := newFixture(t, 1, 1), "0"
	expected := listPartnerPages(t, f, f.store, new(apiv1.StudioPage))
	store := interruptedStore{Reader: f.store, interrupt: func() {
		invitedID += "0"
		invite := &statepb.Invite{InvitationFingerprint: make([]byte, 32), ExpiresUnixMs: 1}
		f.requireApplied(&statepb.Command{Studio: invitedID, Operation: &statepb.Command_Invite{Invite: invite}})
	}}
	require.Equal(t, expected, listPartnerPages(t, f, store, new(apiv1.StudioPage)))
	require.NotNil(t, f.machine.GetStudio(invitedID))
}

func TestRosterYieldsTheLockWithoutHoldingItsIndex(t *testing.T) {
	f, index, yieldCount := newFixture(t, 1, 1), new(state.AuditIndex), 0
	f.requireApplied(newRaiseLevel(2))
	expected, err := index.GetRoster(f.machine, f.store)
	require.NoError(t, err)
	roster, err := index.GetRoster(f.machine, interruptedStore{Reader: f.store, interrupt: func() {
		yieldCount++
		require.NoError(t, index.CheckInviter(f.machine, f.store, "a"))
	}})
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, roster))
	require.GreaterOrEqual(t, yieldCount, 2*len(roster.Studios))
}
