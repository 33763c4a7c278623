package decisions

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

var sharedWithAll = &apiv1.Sharing{IsSharedWithAll: true}

func (l *Log) setStyleSharing(t *testing.T, style string, sharing *apiv1.Sharing) error {
	return l.SetSharing(t.Context(), SharingCommand{Author: "owner", Style: style, Sharing: sharing})
}

func (l *Log) requireConfirmation(t *testing.T) {
	require.NoError(t, l.connectSession())
	require.True(t, l.GetPolicy().IsConfirmed())
}

func TestNarrowingThatDoesNotFitMakesTheStylePrivate(t *testing.T) {
	t.Parallel()
	for _, isMerged := range []bool{false, true} {
		coordinator, home := startSharingHome(t)
		for _, style := range namedStyles {
			require.NoError(t, home.setStyleSharing(t, style, sharedWithAll))
		}
		other := coordinator.openLog(home.copyRecords())
		require.NoError(t, home.setStyleSharing(t, "coats", &apiv1.Sharing{Studios: longList}))
		if isMerged {
			require.NoError(t, other.setStyleSharing(t, "flats", &apiv1.Sharing{Studios: longList}))
			home = coordinator.openLog(append(home.copyRecords(), other.copyRecords()...))
		} else {
			require.ErrorContains(t, home.setStyleSharing(t, "flats", &apiv1.Sharing{Studios: longList}), "made style flats private")
		}
		require.NoError(t, home.shareWith())
		home.requireConfirmation(t)
		require.False(t, coordinator.point.GetSharing().IsShared())
		require.Len(t, coordinator.point.GetSharing().GetStyles(), 1)
		require.Len(t, home.GetPolicy().Sharing.GetStyles(), 1)
		require.Contains(t, fmt.Sprint(home.GetPolicy().ListDecisions(nil)), "does not fit")
	}
}

func TestNoLimitRefusesSafeguardsOrOfflineRestrictions(t *testing.T) {
	t.Parallel()
	sharing := &apiv1.Sharing{}
	for index := 0; sharing.SizeVT()+71 <= 128<<10; index++ {
		sharing.Styles = append(sharing.Styles, &apiv1.StyleSharing{Style: fmt.Sprintf("%063d", index), Sharing: sharedWithAll})
	}
	sharing.Styles[0].Sharing = &apiv1.Sharing{Studios: []string{fmt.Sprintf("%0*d", 128<<10-sharing.SizeVT(), 0)}}
	coordinator := newFakeCoordinator(sharing)
	home := coordinator.joinLog("first", nil)
	home.requireConfirmation(t)
	stale, style := coordinator.openLog(home.copyRecords()), sharing.GetStyles()[1].GetStyle()
	require.NoError(t, home.setStyleSharing(t, style, &apiv1.Sharing{RequiresApproval: true, Terms: &apiv1.Terms{ForbidsExport: true}}))
	require.NoError(t, home.SetOfflineUse(t.Context(), "owner", nil, false))
	home.requireConfirmation(t)
	require.False(t, coordinator.point.GetSharing().FindStyle(style).IsShared())
	require.True(t, coordinator.point.GetSharing().FindStyle(sharing.GetStyles()[2].GetStyle()).IsShared())
	stale.requireConfirmation(t)
	require.Equal(t, apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN, stale.GetPolicy().GetOfflineUse(sharing.GetStyles()[2].GetStyle()))
}

func TestMissedWideningReturnsWithItsRecord(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	coordinator.listsAllIDs = true
	stale := coordinator.openLog(complete.copyRecords())
	require.NoError(t, complete.shareWith("a", "b"))
	require.NoError(t, complete.setStyleSharing(t, "flats", sharedWithAll))
	stale.requireConfirmation(t)
	_, err := stale.GetPolicy().CheckUpload(buildMixUpload("b"))
	require.ErrorIs(t, err, policy.ErrForbidden)
	require.NoError(t, stale.setStyleSharing(t, "coats", sharedWithAll))
	require.NoError(t, stale.shareWith("a", "b"))

	merged := coordinator.openLog(append(stale.copyRecords(), complete.copyRecords()...))
	merged.requireConfirmation(t)
	for _, sharing := range []*apiv1.Sharing{merged.GetPolicy().Sharing, coordinator.point.GetSharing()} {
		require.Equal(t, []string{"a", "b"}, sharing.GetStudios())
		require.Equal(t, []string{"", "coats", "flats"}, policy.ListStyleNames(sharing))
	}
}

func TestStaleHomeEndsTheDepositOfAStyleThatItTakesForPrivate(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	require.NoError(t, complete.shareWith())
	complete.requireConfirmation(t)
	stale := coordinator.openLog(complete.copyRecords())
	require.NoError(t, complete.shareWith("a"))
	coordinator.deposits = [][]string{{"x"}}
	require.NoError(t, stale.Restrict(&policypb.Record{Membership: buildAssignment(membershippb.Status_STATUS_HELD, 'x')}))
	stale.requireConfirmation(t)
	require.Empty(t, coordinator.deposits)
	require.True(t, coordinator.point.GetSharing().IsSharedWith("a"))
}

func TestPrecautionsLastUntilTheMissingRecordsArrive(t *testing.T) {
	t.Parallel()
	const allowed, forbidden = apiv1.OfflineUse_OFFLINE_USE_ALLOWED, apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN
	coordinator, complete := startSharingHome(t)
	stale := coordinator.openLog(complete.copyRecords())
	require.NoError(t, complete.Restrict(&policypb.Record{Membership: &membershippb.Change{HoldsAdditions: new(true)}}))
	require.NoError(t, complete.SetOfflineUse(t.Context(), "owner", new("client"), false))
	complete.requireConfirmation(t)
	require.NotContains(t, coordinator.point.String(), "client")

	stale.requireConfirmation(t)
	require.NoError(t, stale.shareWith("a"))
	require.True(t, stale.GetPolicy().IsCurrent())
	require.True(t, stale.GetPolicy().Membership.HoldsAdditions())
	listOfflineUse := func(home *Log) []apiv1.OfflineUse {
		return []apiv1.OfflineUse{home.GetPolicy().GetOfflineUse(""), home.GetPolicy().GetOfflineUse("client"), home.GetPolicy().GetOfflineUse("other")}
	}
	require.Equal(t, []apiv1.OfflineUse{allowed, forbidden, forbidden}, listOfflineUse(stale))

	merged := coordinator.openLog(append(stale.copyRecords(), complete.copyRecords()...))
	require.True(t, merged.GetPolicy().Membership.HoldsAdditions())
	require.Equal(t, []apiv1.OfflineUse{allowed, forbidden, allowed}, listOfflineUse(merged))
}

func TestStaleHomeDoesNotRepeatAnEndedPause(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	require.NoError(t, complete.Restrict(complete.GetPolicy().BuildPause()))
	complete.requireConfirmation(t)
	stale := coordinator.openLog(complete.copyRecords())
	require.NoError(t, complete.Restrict(complete.GetPolicy().BuildResume()))
	complete.requireConfirmation(t)
	stale.holdPair('x')
	stale.requireConfirmation(t)
	complete.requireConfirmation(t)
	require.False(t, complete.GetPolicy().IsPaused())
}

// The test is not parallel, because AllocsPerRun counts the allocations of the whole process.
func TestDecisionDoesNotReplayEarlierConsents(t *testing.T) {
	_, home := startSharingHome(t)
	changeCount := 0
	changeSharing := func() {
		changeCount++
		require.NoError(t, home.setStyleSharing(t, fmt.Sprint("style-", changeCount%10), &apiv1.Sharing{Studios: []string{"a", fmt.Sprint(changeCount)}}))
	}
	testing.AllocsPerRun(10, changeSharing)
	earlyCount := testing.AllocsPerRun(10, changeSharing)
	testing.AllocsPerRun(150, changeSharing)
	require.Less(t, testing.AllocsPerRun(10, changeSharing), 2*earlyCount)
}

func TestJoinOfAStaleHomeSetsOnlyTheDefaultStyleAfterAnUnconfirmedWithdrawal(t *testing.T) {
	t.Parallel()
	coordinator, lost := startSharingHome(t)
	stale := coordinator.openLog(lost.copyRecords())
	require.NoError(t, lost.setStyleSharing(t, "flats", sharedWithAll))
	require.NoError(t, stale.Restrict(&policypb.Record{Sharing: policy.ListStyleSharing(nil, ""), WithdrawsOtherStyles: true}))
	coordinator.joinLog("second", stale.copyRecords()).requireConfirmation(t)
	require.Equal(t, []string{"a"}, coordinator.point.GetSharing().GetStudios())
	require.Empty(t, coordinator.point.GetSharing().GetStyles())
}

func TestScanOfAStaleHomeEndsNoHoldInAPrivateStyle(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	require.NoError(t, complete.shareWith())
	stale := coordinator.openLog(complete.copyRecords())
	complete.holdPair('z')
	complete.requireConfirmation(t)
	require.NoError(t, stale.admitPairs('z'))
	stale.requireConfirmation(t)
	merged := coordinator.openLog(append(stale.copyRecords(), complete.copyRecords()...))
	merged.requireConfirmation(t)
	require.Equal(t, complete.GetPolicy().Membership.ComputeDigest(""), merged.GetPolicy().Membership.ComputeDigest(""))
}

func TestOfflineUseOfAllStylesMeansTheSameToTheEarlierRelease(t *testing.T) {
	t.Parallel()
	_, home := startSharingHome(t)
	require.NoError(t, home.SetOfflineUse(t.Context(), "owner", new("flats"), false))
	require.NoError(t, home.SetOfflineUse(t.Context(), "owner", nil, true))
	require.Equal(t, apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN, home.GetPolicy().GetOfflineUse("flats"))
	for _, record := range home.GetPolicy().Records {
		require.False(t, record.GetOfflineUse().GetIsAllowed(), "release 2f407166 would allow flats")
	}
	require.NoError(t, home.Widen(t.Context(), func(*policy.Policy) (*policypb.Record, error) { // As that release writes it.
		return &policypb.Record{OfflineUse: &policypb.OfflineUseDecision{IsAllowed: true}}, nil
	}))
	require.Equal(t, apiv1.OfflineUse_OFFLINE_USE_ALLOWED, home.GetPolicy().GetOfflineUse("flats"))
}

func TestDenialEndsThePermissionOfAMissedWorkerOfThatName(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	stale := coordinator.openLog(complete.copyRecords())
	for _, name := range []string{"desk", "rack"} {
		require.NoError(t, complete.Widen(t.Context(), func(*policy.Policy) (*policypb.Record, error) {
			return policy.BuildWorkerDecision(name, []byte("new "+name), true), nil
		}))
	}
	require.NoError(t, stale.Restrict(policy.BuildWorkerDecision("desk", []byte("old desk"), false)))
	merged := coordinator.openLog(append(stale.copyRecords(), complete.copyRecords()...)).GetPolicy()
	require.False(t, merged.AllowsSketches([]byte("new desk")))
	require.True(t, merged.AllowsSketches([]byte("new rack")))
}

func TestKnownBugWithdrawalThatTheDiskRefusesEndsWithTheProcess(t *testing.T) {
	t.Parallel()
	coordinator, home := startSharingHome(t)
	require.NoError(t, home.config.Store.Close()) // It refuses every write, also into the reserve.
	require.Error(t, home.shareWith())
	require.ErrorIs(t, home.checkMixUpload(), policy.ErrForbidden)
	restarted := coordinator.openLog(home.copyRecords())
	restarted.requireConfirmation(t)
	var violation error
	if restarted.checkMixUpload() == nil {
		violation = errors.New("the next process uploads after the withdrawal")
	}
	knownbug.ExpectFailure(t, "R12", violation)
}
