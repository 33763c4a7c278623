package styles

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// replaceHome starts the library in a new home that knows only the default style's published revision.
func (f *fixture) replaceHome() {
	published := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: f.GetLatestRevision("")}}}
	f.stopLibrary()
	f.home = f.t.TempDir()
	require.NoError(f.t, StoreExpectedRevisions(f.home, f.getSharing(), published))
	f.restartLibrary()
}

func TestLossOfBothDirectoriesReleasesNoPairUntilTheOwnerDecides(t *testing.T) {
	for name, decide := range map[string]func(*fixture){
		"share":    func(f *fixture) { require.NoError(f.t, f.AcceptPairs("")) },
		"withdraw": func(f *fixture) { f.setSharing(&apiv1.Sharing{}) },
		"delete":   func(f *fixture) { f.removeFiles("photos/renamed"); f.removeFiles("photos/client") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.startWithClient()
				f.renamePair("client", "renamed")
				f.writeDirectory(".", "client", "next")
				f.requireSeeds("", "public")
				for _, start := range []func(){f.replaceHome, f.restartLibrary} {
					start()
					require.Zero(t, f.GetRevision(""))
					problem, _ := f.ExplainDelay("", "")
					require.Contains(t, problem, "does not know which were held back")
				}
				decide(f)
				f.advanceToNextScan()
				require.NotZero(t, f.GetRevision(""))
				_, err := os.Stat(getExpectedRevisionsPath(f.home))
				require.Equal(t, name == "delete", err == nil, "only the owner's decision on the sharing ends the check")
			})
		})
	}
}

func TestNewHomeSharesOnlyThePublishedPairsUntilTheOwnerDecides(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		revision := f.GetRevision("")
		f.replaceHome()
		require.Equal(t, revision, f.GetRevision(""))
		f.removeFiles("photos/000003.png")
		f.advanceToNextScan()
		reducedRevision := f.GetRevision("")
		require.NotContains(t, []uint64{0, revision}, reducedRevision)
		f.writeDirectory(".", "remounted", "secret")
		for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observeChange()
			require.Equal(t, reducedRevision, f.GetLatestRevision(""))
			require.Contains(t, f.ListStyles()[0].Problem, "does not know which were held back")
		}
		require.NoError(t, f.AcceptPairs(""))
		f.advanceToNextScan()
		require.NotContains(t, []uint64{0, revision, reducedRevision}, f.GetRevision(""))
	})
}

func TestRevisionOfARestoredCatalogueNeedsTheHomesHistory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		revision := f.GetRevision("")
		published := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: revision}}, PredatesRestore: true}
		for home, expected := range map[string]uint64{f.home: revision, t.TempDir(): 0} {
			f.stopLibrary()
			f.home = home
			require.NoError(t, StoreExpectedRevisions(home, f.getSharing(), published))
			f.restartLibrary()
			require.Equal(t, expected, f.GetRevision(""))
		}
	})
}

// The join of commit 9b7705a has written the fixture.
func TestStoredExpectedRevisionsStillApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, os.CopyFS(f.home, os.DirFS("testdata/9b7705a")))
		f.restartLibrary()
		require.Zero(t, f.GetRevision(""))
		require.NoError(t, f.checkFirstRevision("", 805367211, &history{}))
	})
}

// restoreHomeFromBeforeAHold returns the revision of the default style without the held pairs.
func (f *fixture) restoreHomeFromBeforeAHold() uint64 {
	f.restartLibrary()
	revision, restoredHome := f.GetRevision(""), f.t.TempDir()
	f.copyIdentityDirectory(pki.GetIdentityDirectory(restoredHome))
	f.writeDirectory("styles/anna", "client", "secret")
	f.restartLibrary()
	f.stopLibrary()
	for _, side := range []string{"photos", "sketches"} {
		f.renameFile("styles/anna/"+side+"/client", side+"/client")
	}
	f.restartLibrary()
	require.Equal(f.t, revision, f.GetRevision(""))
	f.stopLibrary()
	f.home = restoredHome
	return revision
}

func TestRestoredHomeReleasesNoPairThatWasHeldAfterItsBackup(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		revision := f.restoreHomeFromBeforeAHold()
		published := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: revision}}}
		require.NoError(t, StoreExpectedRevisions(f.home, f.getSharing(), published))
		f.restartLibrary()
		require.Zero(t, f.GetRevision(""))
	})
}

func TestKnownBugOlderBackupWithoutAJoinReleasesHeldPairs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		revision := f.restoreHomeFromBeforeAHold()
		f.restartLibrary()
		var violation error
		if !slices.Contains([]uint64{0, revision}, f.GetRevision("")) {
			violation = errors.New("the shared default style uses the held pairs")
		}
		knownbug.ExpectFailure(t, "lost-holds", violation)
	})
}

func TestUnreadableExpectedRevisionsMatchNoStyle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		require.Empty(t, f.ListUnmatchedRevisions())
		require.NoError(t, os.WriteFile(getExpectedRevisionsPath(f.home), []byte("{"), 0o600))
		require.Equal(t, map[string]uint64{"": 0}, f.ListUnmatchedRevisions())
	})
}

func TestUnknownExpectedRevisionClaimsNoDifferenceOfThePairs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, StoreExpectedRevisions(f.home, f.getSharing(), &apiv1.StudioProfile{}))
		f.restartLibrary()
		require.Zero(t, f.GetRevision(""))
		require.Contains(t, f.ListStyles()[0].Problem, "cannot be compared")
	})
}
