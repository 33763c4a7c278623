package consent

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// revisionFixture is a studio that shares its default style with all, and has compared its consent in an open session.
type revisionFixture struct {
	*Registry
	t *testing.T
}

func newRevisionFixture(t *testing.T, cluster *coordinatortest.Cluster, studioID string) *revisionFixture {
	studio, fixture := cluster.EnrollStudio(studioID), &revisionFixture{t: t}
	fixture.reopenRegistry(Config{
		Home: studio.Home, Credentials: studio.Credentials, Client: studio.NewClient(t), Logger: slog.New(slog.DiscardHandler),
		PrepareChange: func(_, _ State) error { return nil }, OnChange: func() {},
	})
	fixture.synchronizeInNewSession()
	return fixture
}

func (f *revisionFixture) reopenRegistry(config Config) {
	registry, err := Open(config)
	require.NoError(f.t, err)
	f.Registry = registry
}

func (f *revisionFixture) synchronizeInNewSession() {
	f.BeginSession()
	require.NoError(f.t, f.synchronizeConsent(f.t.Context()))
	require.False(f.t, f.GetState().IsPending)
}

func (f *revisionFixture) shareStyle(style string) {
	require.NoError(f.t, f.UpdateSharing(func(sharing *apiv1.Sharing) error {
		ReplaceStyle(sharing, style, &apiv1.Sharing{IsSharedWithAll: true})
		return nil
	}))
}

// shareStyleAsVersion1 leaves the files of release 178d49d, which recorded neither the choices nor a revision.
func (f *revisionFixture) shareStyleAsVersion1(style string) {
	f.shareStyle(style)
	require.NoError(f.t, os.WriteFile(getPendingSharingPath(f.config.Home), nil, 0o600))
	require.NoError(f.t, os.Remove(getRevisionPath(f.config.Home)))
	f.reopenRegistry(f.config)
}

func (f *revisionFixture) beginSharing(style string) *Change {
	change, err := f.BeginChange(func(sharing *apiv1.Sharing) error {
		ReplaceStyle(sharing, style, &apiv1.Sharing{IsSharedWithAll: true})
		return nil
	}, style)
	require.NoError(f.t, err)
	return change
}

func (f *revisionFixture) withdrawInOtherHome() {
	require.NoError(f.t, f.config.Client.SetSharing(f.t.Context(), &apiv1.Sharing{IsSharedWithAll: true}))
}

func TestPendingChoiceCountsUnlessAForeignChangeMayBeLater(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	for studioID, test := range map[string]struct {
		isSharingExpected bool
		runSteps          func(*revisionFixture)
	}{
		"disk-image": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			f.withdrawInOtherHome()
			f.reopenRegistry(f.config)
		}},
		"memory-snapshot": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			f.withdrawInOtherHome()
		}},
		"version-1-image": {false, func(f *revisionFixture) {
			f.shareStyleAsVersion1("flats")
			f.withdrawInOtherHome()
		}},
		"version-1-without-other-change": {true, func(f *revisionFixture) { f.shareStyleAsVersion1("flats") }},
		"damaged-revision": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			f.withdrawInOtherHome()
			require.NoError(f.t, os.WriteFile(getRevisionPath(f.config.Home), []byte("{"), 0o600))
			f.reopenRegistry(f.config)
		}},
		"lost-request": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			require.NoError(f.t, recordSentChange(f.config.Home, 2))
			f.withdrawInOtherHome()
			f.reopenRegistry(f.config)
		}},
		"change-after-comparison": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			f.withdrawInOtherHome()
			require.Error(f.t, f.pushConsent(f.t.Context(), firstRevision))
		}},
		"restart": {true, func(f *revisionFixture) {
			f.withdrawInOtherHome()
			f.shareStyle("coats")
			require.NoError(f.t, f.synchronizeConsent(f.t.Context()))
			f.shareStyle("flats")
			f.reopenRegistry(f.config)
		}},
		"lost-reply": {true, func(f *revisionFixture) {
			f.shareStyle("coats")
			require.NoError(f.t, recordSentChange(f.config.Home, 2))
			require.NoError(f.t, f.config.Client.SetSharingAtRevision(f.t.Context(), f.GetState().Sharing, firstRevision, 2))
			f.shareStyle("flats")
			f.reopenRegistry(f.config)
		}},
		"restored-coordinator": {false, func(f *revisionFixture) {
			require.NoError(f.t, writeRevision(f.config.Home, revisionRecord{Revision: 9}))
			f.shareStyle("flats")
			f.reopenRegistry(f.config)
		}},
		"offline-choice-before-withdrawal": {false, func(f *revisionFixture) {
			f.reopenRegistry(f.config)
			f.beginSharing("flats").EndChange()
			f.withdrawInOtherHome()
		}},
		"lost-request-equal-to-withdrawal": {false, func(f *revisionFixture) {
			require.NoError(f.t, recordSentChange(f.config.Home, 2))
			f.shareStyle("flats")
			f.withdrawInOtherHome()
		}},
		"same-revision-after-restore": {false, func(f *revisionFixture) {
			require.NoError(f.t, writeRevision(f.config.Home, revisionRecord{Revision: firstRevision + 1, ChangeID: 2}))
			f.shareStyle("flats")
			f.withdrawInOtherHome()
		}},
		"lost-request-equal-to-no-id": {false, func(f *revisionFixture) {
			withdrawn := f.GetState().Sharing
			require.NoError(f.t, recordSentChange(f.config.Home, 2))
			f.shareStyle("flats")
			require.NoError(f.t, f.config.Client.SetSharingAtRevision(f.t.Context(), withdrawn, firstRevision, 0))
		}},
		"same-revision-without-id": {false, func(f *revisionFixture) {
			lost := &apiv1.GetSharingResponse{Revision: firstRevision + 1, Sharing: f.GetState().Sharing}
			require.NoError(f.t, AdoptRevision(f.config.Home, f.GetState().Sharing, lost))
			f.shareStyle("flats")
			require.NoError(f.t, f.config.Client.SetSharingAtRevision(f.t.Context(), &apiv1.Sharing{}, firstRevision, 0))
		}},
		"expired-call": {false, func(f *revisionFixture) {
			f.reopenRegistry(f.config)
			f.beginSharing("flats").deadline = time.Now()
			f.withdrawInOtherHome()
		}},
		"open-call-after-start": {true, func(f *revisionFixture) {
			f.withdrawInOtherHome()
			f.reopenRegistry(f.config)
			f.beginSharing("flats").deadline = time.Now().Add(time.Hour)
		}},
		"open-call-after-cluster-restore": {true, func(f *revisionFixture) {
			require.NoError(f.t, writeRevision(f.config.Home, revisionRecord{Revision: 9}))
			f.beginSharing("flats").deadline = time.Now().Add(time.Hour)
		}},
		"offline-choice-without-other-home": {true, func(f *revisionFixture) {
			f.reopenRegistry(f.config)
			f.beginSharing("flats").EndChange()
		}},
	} {
		t.Run(studioID, func(t *testing.T) {
			fixture := newRevisionFixture(t, cluster, studioID)
			test.runSteps(fixture)
			fixture.synchronizeInNewSession()
			remote, err := fixture.config.Client.GetSharing(t.Context())
			require.NoError(t, err)
			require.Equal(t, test.isSharingExpected, !IsPrivate(remote.GetSharing(), "flats"))
			require.Equal(t, test.isSharingExpected, !IsPrivate(fixture.GetState().Sharing, "flats"))
		})
	}
}

func TestOpenCallOfAnOutdatedHomeWidensOnlyItsOwnStyle(t *testing.T) {
	fixture := newRevisionFixture(t, coordinatortest.StartCluster(t, 1), "studio-a")
	require.NoError(t, fixture.config.Client.SetSharing(t.Context(), &apiv1.Sharing{RequiresApproval: true}))
	fixture.reopenRegistry(fixture.config)
	fixture.beginSharing("flats").deadline = time.Now().Add(time.Hour)
	fixture.synchronizeInNewSession()
	remote, err := fixture.config.Client.GetSharing(t.Context())
	require.NoError(t, err)
	for _, sharing := range []*apiv1.Sharing{remote.GetSharing(), fixture.GetState().Sharing} {
		require.True(t, IsPrivate(sharing, ""))
		require.True(t, sharing.GetRequiresApproval())
		require.False(t, IsPrivate(sharing, "flats"))
	}
}

func TestUnconfirmedWideningFailsOnlyInAHomeWithoutARevision(t *testing.T) {
	fixture := newRevisionFixture(t, coordinatortest.StartCluster(t, 1), "upgraded")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := fixture.beginSharing("coats").WaitForConfirmation(ctx)
	require.NoError(t, err)
	require.NoError(t, os.Remove(getRevisionPath(fixture.config.Home)))
	_, err = fixture.beginSharing("flats").WaitForConfirmation(ctx)
	require.ErrorContains(t, err, "repeat the change when the agent is connected")
	require.NoError(t, fixture.UpdatePolicy(ctx, &apiv1.StudioPolicy{ForbidsUnsharedRequests: new(true)}))
	require.Error(t, fixture.UpdatePolicy(ctx, &apiv1.StudioPolicy{ForbidsUnsharedRequests: new(false)}))
}

func TestKnownBugImageReplacesTheOnlyRecordOfAWithdrawal(t *testing.T) {
	fixture, image := newRevisionFixture(t, coordinatortest.StartCluster(t, 1), "studio-a"), t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(fixture.config.Home)))
	require.NoError(t, fixture.UpdateSharing(func(sharing *apiv1.Sharing) error {
		sharing.IsSharedWithAll = false
		return nil
	}))
	credentials, err := pki.OpenCredentials(image)
	require.NoError(t, err)
	config := fixture.config
	config.Home, config.Credentials = image, credentials
	fixture.reopenRegistry(config)
	fixture.synchronizeInNewSession()
	var violation error
	if !IsPrivate(fixture.GetState().Sharing, "") {
		violation = errors.New("the default style is shared after its withdrawal")
	}
	knownbug.ExpectFailure(t, "review2-backup/03", violation)
}

func TestKnownBugEqualChangeWithoutAnIDAfterARestoreIsNotDetected(t *testing.T) {
	fixture := newRevisionFixture(t, coordinatortest.StartCluster(t, 1), "studio-a")
	withdrawn := fixture.GetState().Sharing
	// The restored cluster lacks this revision.
	require.NoError(t, writeRevision(fixture.config.Home, revisionRecord{Revision: firstRevision + 1, Digest: computeDigest(withdrawn)}))
	fixture.shareStyle("flats")
	require.NoError(t, fixture.config.Client.SetSharingAtRevision(t.Context(), withdrawn, firstRevision, 0))
	fixture.synchronizeInNewSession()
	var violation error
	if !IsPrivate(fixture.GetState().Sharing, "flats") {
		violation = errors.New("the style is shared after its withdrawal in another home")
	}
	knownbug.ExpectFailure(t, "review3-home/01", violation)
}
