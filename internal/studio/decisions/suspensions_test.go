package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func listSuspendedKinds(t *testing.T, store *records.Store, grantID string) (kinds []policypb.AccessKind) {
	for _, kind := range []policypb.AccessKind{access.Tokens, access.Workers, access.Models} {
		isSuspended, err := access.NewSuspensionCheck(store, kind)
		if require.NoError(t, err); isSuspended(grantID) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// connectCopy returns a synchronized agent that has the records of all homes.
func connectCopy(t *testing.T, coordinator *fakeCoordinator, homes ...*Log) *Log {
	var stored []records.Record
	for _, home := range homes {
		stored = append(stored, home.copyRecords()...)
	}
	copied := coordinator.openLog(stored)
	copied.config.ReloadAccess = func() error { return nil }
	require.NoError(t, copied.connectSession())
	return copied
}

func revokeToken(t *testing.T, home *Log) {
	require.NoError(t, home.Restrict(&policypb.Record{Revocations: []*policypb.Revocation{{Kind: access.Tokens}}}))
	require.NoError(t, home.connectSession())
}

func TestSuspensionCommitsNothingAndEndsWithTheMissingDecisions(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	stale := connectCopy(t, coordinator, original)
	revokeToken(t, original)
	token := coordinator.point.GetToken()
	require.NoError(t, stale.connectSession())
	require.NotEmpty(t, listSuspendedKinds(t, stale.config.Store, "earlier"))
	require.Equal(t, token, coordinator.point.GetToken())
	require.Empty(t, listSuspendedKinds(t, connectCopy(t, coordinator, original).config.Store, "earlier"))
	offline := coordinator.openLog(append(stale.copyRecords(), original.copyRecords()...))
	require.Empty(t, listSuspendedKinds(t, offline.config.Store, "earlier"))
}

func TestGrantOfAStaleHomeEndsOnlyWithALaterMissedRevocation(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	stale := connectCopy(t, coordinator, original)
	revokeToken(t, original)
	require.NoError(t, stale.connectSession())
	require.NoError(t, stale.config.Store.Update(func(batch *records.Batch) error {
		access.RecordGrant(batch, access.Tokens, "later")
		return nil
	}))
	revokeToken(t, stale)
	require.NoError(t, stale.connectSession())
	require.Empty(t, listSuspendedKinds(t, stale.config.Store, "later"))
	require.NotEmpty(t, listSuspendedKinds(t, connectCopy(t, coordinator, original).config.Store, "earlier"), "it has missed that of the stale home")

	revokeToken(t, original)
	require.NoError(t, stale.connectSession())
	require.NotEmpty(t, listSuspendedKinds(t, stale.config.Store, "later"))
	require.Empty(t, listSuspendedKinds(t, connectCopy(t, coordinator, original, stale).config.Store, "earlier"))
}

func TestSuspensionOutlastsARollbackOfTheCluster(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	stale, backup := connectCopy(t, coordinator, original), coordinator.point.CloneVT()
	revokeToken(t, original)
	require.NoError(t, stale.connectSession())
	coordinator.rollBack(backup)
	require.NotEmpty(t, listSuspendedKinds(t, connectCopy(t, coordinator, stale, connectCopy(t, coordinator, stale)).config.Store, "earlier"))
	require.Empty(t, listSuspendedKinds(t, connectCopy(t, coordinator, stale, original).config.Store, "earlier"))
}

func TestStaleHomeSendsSketchesOnlyByAPermissionAfterItsGap(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	allowSketches := func(home *Log, key string) {
		require.NoError(t, home.Widen(t.Context(), func(*policy.Policy) (*policypb.Record, error) {
			return policy.BuildWorkerDecision(key, []byte(key), true), nil
		}))
	}
	allowSketches(original, "denied")
	stale := connectCopy(t, coordinator, original)
	require.NoError(t, original.Restrict(policy.BuildWorkerDecision("denied", []byte("denied"), false)))
	require.NoError(t, original.connectSession())
	allowSketches(stale, "later")
	require.False(t, stale.GetPolicy().MaySendSketches([]byte("denied")))
	require.True(t, stale.GetPolicy().MaySendSketches([]byte("later")))
}
