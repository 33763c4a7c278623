package consent

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// revisionFixture is a studio that shares its default style with all, and has compared its consent in an open session.
type revisionFixture struct {
	*Registry
	t *testing.T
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
			f.EndSession()
		}},
		"damaged-revision": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			f.withdrawInOtherHome()
			require.NoError(f.t, os.WriteFile(getRevisionPath(f.config.Home), []byte("{"), 0o600))
			f.reopenRegistry(f.config)
		}},
		"lost-request": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			require.NoError(f.t, recordSentSharing(f.config.Home, f.GetState().Sharing))
			f.withdrawInOtherHome()
			f.reopenRegistry(f.config)
		}},
		"change-after-comparison": {false, func(f *revisionFixture) {
			f.shareStyle("flats")
			f.EndSession()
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
			require.NoError(f.t, recordSentSharing(f.config.Home, f.GetState().Sharing))
			require.NoError(f.t, f.config.Client.SetSharing(f.t.Context(), f.GetState().Sharing))
			f.shareStyle("flats")
			f.reopenRegistry(f.config)
		}},
		"restored-coordinator": {true, func(f *revisionFixture) {
			require.NoError(f.t, writeRevision(f.config.Home, revisionRecord{Revision: 9}))
			f.shareStyle("flats")
			f.reopenRegistry(f.config)
		}},
		"choice-after-start": {true, func(f *revisionFixture) {
			f.withdrawInOtherHome()
			f.reopenRegistry(f.config)
			f.EndSession()
			f.shareStyle("flats")
		}},
	} {
		t.Run(studioID, func(t *testing.T) {
			studio, fixture := cluster.EnrollStudio(studioID), &revisionFixture{t: t}
			fixture.reopenRegistry(Config{
				Home: studio.Home, Credentials: studio.Credentials, Client: studio.NewClient(t), Logger: slog.New(slog.DiscardHandler),
				PrepareChange: func(_, _ State) error { return nil }, OnChange: func() {},
			})
			fixture.synchronizeInNewSession()
			test.runSteps(fixture)
			fixture.synchronizeInNewSession()
			remote, err := fixture.config.Client.GetSharing(t.Context())
			require.NoError(t, err)
			require.Equal(t, test.isSharingExpected, !IsPrivate(remote.GetSharing(), "flats"))
			require.Equal(t, test.isSharingExpected, !IsPrivate(fixture.GetState().Sharing, "flats"))
		})
	}
}
