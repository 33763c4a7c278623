package decisions

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// startSharingHome returns a connected home that shares the pairs x and y with studio a.
func startSharingHome(t *testing.T) (*fakeCoordinator, *Log) {
	coordinator := newFakeCoordinator(&apiv1.Sharing{Studios: []string{"a"}})
	home := coordinator.joinLog("first", nil)
	require.NoError(t, home.connectSession())
	require.NoError(t, home.admitPairs('x', 'y'))
	return coordinator, home
}

func (l *Log) checkMixUpload() error {
	_, err := l.GetPolicy().CheckUpload(buildMixUpload("a"))
	return err
}

func TestStaleHomeSharesOnlyTheCommittedPairs(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	stale := coordinator.openLog(original.copyRecords())
	require.NoError(t, original.admitPairs('z'))
	require.NoError(t, stale.connectSession())
	require.ErrorIs(t, stale.checkMixUpload(), policy.ErrStale)
	require.ErrorIs(t, stale.admitPairs('z', 'w'), policy.ErrStale)
	require.NoError(t, stale.admitPairs('z'))
	require.NoError(t, stale.checkMixUpload())

	stale.holdPair('x')
	require.NoError(t, stale.connectSession())
	require.NoError(t, stale.checkMixUpload(), "a subset of verified pairs is verified")
	require.False(t, stale.GetPolicy().IsCurrent(), "its own commits do not make a home current")
}

func TestOnlyRecordsOrAConfirmationMakeAHomeCurrent(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	image := original.copyRecords()
	original.holdPair('w')
	require.NoError(t, original.connectSession())

	merged := coordinator.openLog(image)
	require.NoError(t, merged.connectSession())
	require.False(t, merged.GetPolicy().IsCurrent())
	mergeRecords(merged.config.Store, original.copyRecords())
	merged = coordinator.openLog(merged.copyRecords())
	require.True(t, merged.GetPolicy().IsCurrent())

	confirmed := coordinator.openLog(image)
	require.NoError(t, confirmed.connectSession())
	for _, studios := range [][]string{{"a", "b"}, {"b"}} {
		require.NoError(t, confirmed.shareWith(studios...))
		require.ErrorIs(t, confirmed.admitPairs('w'), policy.ErrStale)
	}
	require.NoError(t, confirmed.shareWith("b"))
	require.NoError(t, confirmed.admitPairs('w'))
}

func TestNewHomeResumesWithTheSamePairs(t *testing.T) {
	t.Parallel()
	coordinator, _ := startSharingHome(t)
	home := coordinator.joinLog("second", nil)
	require.NoError(t, home.connectSession())
	require.NoError(t, home.admitPairs('x', 'y'))
	require.NoError(t, home.checkMixUpload())
}

func TestRollbackOfTheClusterLeavesAHomeStale(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	stale, backup := coordinator.openLog(original.copyRecords()), coordinator.point
	original.holdPair('w')
	require.NoError(t, original.connectSession())
	require.NoError(t, stale.connectSession())
	coordinator.rollBack(backup)
	require.NoError(t, stale.connectSession())
	require.NoError(t, stale.checkMixUpload())
	require.ErrorIs(t, stale.admitPairs('w'), policy.ErrStale)
}

func TestOfflineWideningFailsAndIsNotQueued(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		coordinator, home := startSharingHome(t)
		home.EndSession()
		require.ErrorIs(t, home.shareWith("b"), policy.ErrOffline)
		require.NoError(t, home.connectSession())
		require.Empty(t, home.GetPolicy().Sharing.GetStudios())
		require.Empty(t, coordinator.point.GetSharing().GetStudios())
	})
}

func TestCurrentHomeOutlastsCompaction(t *testing.T) {
	t.Parallel()
	coordinator, home := startSharingHome(t)
	for pair := range byte(50) {
		require.NoError(t, home.admitPairs(pair))
	}
	require.NotZero(t, coordinator.point.GetLog().GetOmittedCount())
	digest := home.GetPolicy().Membership.ComputeDigest("")
	home = coordinator.openLog(home.copyRecords())
	require.NoError(t, home.connectSession())
	require.True(t, home.GetPolicy().IsCurrent())
	require.Equal(t, digest, home.GetPolicy().Membership.ComputeDigest(""))
	require.Equal(t, 52, home.GetPolicy().Membership.CountUnmovedSketches("", 0))
}

func TestMissedRevocationEndsOnlyItsKindOfAccess(t *testing.T) {
	t.Parallel()
	const workers = policypb.AccessKind_ACCESS_KIND_WORKERS
	coordinator, original := startSharingHome(t)
	stale := coordinator.openLog(original.copyRecords())
	stale.config.ReloadAccess = func() error { return nil }
	require.NoError(t, original.admitPairs('z'))
	require.NoError(t, stale.connectSession())
	require.Empty(t, listSuspendedKinds(t, stale.config.Store, "earlier"))
	require.NoError(t, original.Restrict(&policypb.Record{Revocations: []*policypb.Revocation{{Kind: workers}}}))
	require.NoError(t, original.connectSession())
	for range 2 {
		require.NoError(t, stale.connectSession())
		require.Equal(t, []policypb.AccessKind{workers}, listSuspendedKinds(t, stale.config.Store, "earlier"))
	}
}

func TestReplacedAgentReactsToNoDecisionOfItsSuccessor(t *testing.T) {
	t.Parallel()
	coordinator, successor := startSharingHome(t)
	replaced := coordinator.openLog(successor.copyRecords())
	replaced.config.ReloadAccess = func() error { return nil }
	replaced.config.ConfirmLease = func(context.Context) error { return policy.ErrOffline }
	require.NoError(t, successor.Restrict(&policypb.Record{Revocations: []*policypb.Revocation{{Kind: policypb.AccessKind_ACCESS_KIND_TOKENS}}}))
	require.NoError(t, successor.connectSession())
	expected := replaced.config.Store.ListRecords()
	require.Error(t, replaced.Synchronize(t.Context()))
	require.Equal(t, expected, replaced.config.Store.ListRecords())
}

func TestFirstCommitHoldsAStyleThatAnotherHomePublished(t *testing.T) {
	t.Parallel()
	home := newFakeCoordinator(&apiv1.Sharing{Studios: []string{"a"}}).joinLog("first", nil)
	home.config.listForeignRevisions = func(context.Context) ([]string, bool, error) { return []string{""}, true, nil }
	require.NoError(t, home.connectSession())
	require.ErrorIs(t, home.checkMixUpload(), policy.ErrStale)
	require.NoError(t, home.shareWith("a"))
	require.NoError(t, home.checkMixUpload())
}

func TestMergedHomesTrustNeitherOfTwoPinnedKeys(t *testing.T) {
	t.Parallel()
	coordinator, first := startSharingHome(t)
	second := coordinator.openLog(first.copyRecords())
	pinKey := func(home *Log, key string) {
		pin := &policypb.KeyPin{Studio: "a", Key: []byte(key), PreviousKey: home.GetPolicy().GetPinnedKey("a")}
		require.NoError(t, home.AddLocalRecord(&policypb.Record{Pins: []*policypb.KeyPin{pin}}, nil))
	}
	pinKey(first, "old")
	pinKey(second, "new")
	merged := coordinator.openLog(append(first.copyRecords(), second.copyRecords()...))
	for _, key := range []string{"old", "new", ""} {
		require.True(t, merged.GetPolicy().HasKeyChanged("a", []byte(key)))
	}
	pinKey(merged, "new")
	require.False(t, merged.GetPolicy().HasKeyChanged("a", []byte("new")))
}

func TestCommitWritesNoEarlierIDs(t *testing.T) {
	t.Parallel()
	coordinator, home := startSharingHome(t)
	for range 20 * segmentIDCount {
		require.NoError(t, home.Restrict(&policypb.Record{}))
	}
	require.NoError(t, home.connectSession())
	before, writtenBytes := home.copyRecords(), 0
	require.NoError(t, home.admitPairs('z'))
	for _, record := range home.copyRecords() {
		if !slices.ContainsFunc(before, func(earlier records.Record) bool {
			return earlier.Key == record.Key && earlier.Version == record.Version
		}) {
			writtenBytes += len(record.Value)
		}
	}
	require.Less(t, writtenBytes, 4*8*segmentIDCount)
	reopened := coordinator.openLog(home.copyRecords())
	require.Equal(t, home.GetPolicy().Point.GetLog().GetIds(), reopened.GetPolicy().Point.GetLog().GetIds())
	require.True(t, reopened.GetPolicy().IsCurrent())
}

func TestMergeWithAStaleHomeKeepsTheOrder(t *testing.T) {
	t.Parallel()
	coordinator, home := startSharingHome(t)
	stale := coordinator.openLog(home.copyRecords())
	for count := range 2*segmentIDCount + 3 {
		require.NoError(t, home.admitPairs(byte(count)))
	}
	require.NoError(t, stale.connectSession())
	require.False(t, stale.GetPolicy().IsCurrent())
	merged := coordinator.openLog(append(home.copyRecords(), stale.copyRecords()...))
	require.NoError(t, merged.connectSession())
	require.True(t, merged.GetPolicy().IsCurrent())
}

// unorderedCoordinator stores no log, like a cluster below feature level 4.
type unorderedCoordinator struct{}

func (unorderedCoordinator) GetCommitPoint(_ context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	return &apiv1.CommitPoint{Log: cmp.Or(known.GetLog(), &apiv1.CommittedLog{}), Sharing: &apiv1.Sharing{Studios: []string{"a"}}, IsReported: true}, nil
}

func (unorderedCoordinator) CommitDecisions(
	_ context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest,
) (*apiv1.CommitPoint, error) {
	next := base.CloneVT()
	next.Log.Ids, next.Log.Digests = append(next.Log.Ids, request.GetIds()...), request.GetDigests()
	return next, nil
}

func TestOlderCopyIsStaleBelowFeatureLevel4(t *testing.T) {
	t.Parallel()
	coordinator := newFakeCoordinator(&apiv1.Sharing{Studios: []string{"a"}})
	original := coordinator.joinLog("first", nil)
	original.config.Coordinator = unorderedCoordinator{}
	require.NoError(t, original.connectSession())
	require.NoError(t, original.admitPairs('x', 'y'))
	for _, foreignStyles := range [][]string{nil, {"client"}, {""}} {
		copied := coordinator.openLog(original.copyRecords())
		copied.config.Coordinator = unorderedCoordinator{}
		copied.config.listForeignRevisions = func(context.Context) ([]string, bool, error) { return foreignStyles, true, nil }
		require.NoError(t, copied.connectSession())
		require.Equal(t, slices.Contains(foreignStyles, ""), errors.Is(copied.checkMixUpload(), policy.ErrStale))
		require.Equal(t, foreignStyles != nil, errors.Is(copied.admitPairs('z'), policy.ErrStale))
	}
}

func TestStaleHomeLeavesTheNextNewHomeStale(t *testing.T) {
	t.Parallel()
	coordinator, _ := startSharingHome(t)
	for _, key := range []string{"second", "third"} {
		home := coordinator.joinLog(key, nil)
		require.NoError(t, home.connectSession())
		require.ErrorIs(t, home.admitPairs('x', 'y', 'z'), policy.ErrStale)
		require.NoError(t, home.connectSession())
	}
}

func TestOnlyARepeatedConsentConfirmsAfterAJoin(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	require.NoError(t, original.shareWith("a", "b", "c"))
	home := coordinator.joinLog("second", nil)
	require.NoError(t, home.connectSession())
	command := SharingCommand{MayConfirm: true}
	for _, command.Sharing = range []*apiv1.Sharing{
		{Studios: []string{"b", "c"}}, {Studios: []string{"b"}}, {Studios: []string{"b"}, RequiresApproval: true},
	} {
		require.NoError(t, home.SetSharing(t.Context(), command))
		require.ErrorIs(t, home.admitPairs('z'), policy.ErrStale)
	}
	require.NoError(t, home.SetSharing(t.Context(), command))
	require.NoError(t, home.admitPairs('z'))
}

func TestOfflineWithdrawalLeavesALiveMixPermanently(t *testing.T) {
	t.Parallel()
	_, home := startSharingHome(t)
	home.config.ListLiveMixes = func() []policy.LiveMix { return []policy.LiveMix{{Spec: buildMixUpload("a").Mix}} }
	home.EndSession()
	require.NoError(t, home.shareWith())
	require.NoError(t, home.connectSession())
	require.NoError(t, home.shareWith("a"))
	require.ErrorIs(t, home.checkMixUpload(), policy.ErrForbidden)
}

func TestKnownBugImageReplacesAnUnconfirmedWithdrawal(t *testing.T) {
	t.Parallel()
	coordinator, home := startSharingHome(t)
	image := coordinator.openLog(home.copyRecords())
	home.EndSession()
	require.NoError(t, home.shareWith())
	require.NoError(t, image.connectSession())
	var violation error
	if image.checkMixUpload() == nil {
		violation = errors.New("the image uploads after the withdrawal")
	}
	knownbug.ExpectFailure(t, "review2-backup/03", violation)
}
