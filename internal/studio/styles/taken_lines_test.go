package styles

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestRemovedStyleReturnsNoLineToAReplacedDefinition(t *testing.T) {
	for _, replacement := range []string{"renamed file", "deleted file", "restored home"} {
		t.Run(replacement, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.writeDirectory(".", "nda", "secret")
				f.writeDirectory(".", "archive", "other")
				f.writeDirectory(".", "catalog", "public")
				f.writeDefinition("client.txt", "nda", "archive")
				f.restartLibrary()
				require.NoError(t, f.DefineStyle(t.Context(), "trial", []string{"nda"}))
				f.stopLibrary()
				if replacement == "deleted file" {
					require.NoError(t, os.Remove(filepath.Join(f.directory, "styles/client.txt")))
					f.restartLibrary()
				} else {
					f.renameFile("styles/client.txt", "styles/client-2025.txt")
				}
				f.writeDefinition("client.txt", "catalog")
				if backupHome := f.home; replacement == "restored home" {
					f.home = t.TempDir()
					require.NoError(t, os.Mkdir(pki.GetIdentityDirectory(f.home), 0o700))
					f.restartLibrary()
					f.stopLibrary()
					require.NoError(t, MergeMemberships(backupHome, f.home))
				}
				f.restartLibrary()
				f.shareStyles("", "client")
				require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
				f.requireSeeds("client", "public")
				f.requireSeeds("")
				require.Contains(t, f.listSeeds(map[bool]string{false: "unlisted-1", true: "unlisted-2"}[replacement == "deleted file"]), "secret")
			})
		})
	}
}

func TestRemovedStylesRebuildTheirOriginInEitherOrder(t *testing.T) {
	for _, removedNames := range [][]string{{"first", "second"}, {"second", "first"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "nda", "secret")
			f.writeDirectory(".", "archive", "other")
			f.writeDefinition("client.txt", "nda", "archive")
			f.restartLibrary()
			require.NoError(t, f.DefineStyle(t.Context(), "first", []string{"nda"}))
			require.NoError(t, f.DefineStyle(t.Context(), "second", []string{"archive"}))
			for _, name := range removedNames {
				f.restartLibrary()
				require.NoError(t, f.RemoveStyle(t.Context(), name))
			}
			f.requireSeeds("client", "other", "secret")
		})
	}
}

// takeAndReturnUnscannedLine requires the directories nda and archive.
func (f *fixture) takeAndReturnUnscannedLine() {
	f.restartLibrary()
	f.writeDefinition("client.txt", "nda", "archive")
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "trial", []string{"nda"}))
	require.NoError(f.t, f.RemoveStyle(f.t.Context(), "trial"))
}

func TestRemovedStyleReturnsALineTakenFromAnUnscannedDefinition(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.writeDirectory(".", "nda", "secret")
		f.writeDirectory(".", "archive", "other")
		f.writeDirectory(".", "catalog", "public")
		f.writeDefinition("catalog.txt", "catalog")
		f.takeAndReturnUnscannedLine()
		f.requireSeeds("client", "other", "secret")
	})
}

func TestRemovedStyleReturnsALineTakenFromTheUnscannedFirstDefinition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "nda", "secret")
		f.writeDirectory(".", "archive", "other")
		f.takeAndReturnUnscannedLine()
		f.advanceToNextScan()
		require.NotContains(t, f.listSeeds(""), "secret")
		f.requireSeeds("client", "other", "secret")
	})
}

// defineTrialStyle defines trial with nda, the only line of the private style client, and with catalog/new. sharedLines, if any,
// form the shared style catalog.
func (f *fixture) defineTrialStyle(sharedLines ...string) {
	f.writeDirectory(".", "nda", "secret")
	f.writeDirectory(".", "catalog/new", "public")
	f.writeDefinition("client.txt", "nda")
	if len(sharedLines) > 0 {
		f.writeDefinition("catalog.txt", sharedLines...)
	}
	f.restartLibrary()
	f.shareStyles("", "catalog")
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "trial", []string{"nda", "catalog/new"}))
}

// replaceTrialStyle moves the line nda to the new style final, and removes trial.
func (f *fixture) replaceTrialStyle() {
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "final", []string{"nda"}))
	f.restartLibrary()
	require.NoError(f.t, f.RemoveStyle(f.t.Context(), "trial"))
}

func TestRemovedStyleHoldsNoPairsThatItsOriginNeverHad(t *testing.T) {
	for _, test := range []struct {
		earlierName string
		sharedLines []string
	}{{"", nil}, {"catalog", []string{"catalog"}}, {"catalog", []string{"catalog/new"}}} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.defineTrialStyle(test.sharedLines...)
			f.replaceTrialStyle()
			f.requireSeeds("final", "secret")
			f.requireSeeds(test.earlierName, "public")
		})
	}
}

func TestRemovedStyleHoldsPairsThatWereMovedOutOfATakenLine(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.defineTrialStyle()
		f.renamePair("nda/secret-0.png", "catalog/new/secret-0.png")
		f.renamePair("nda/secret-1.png", "catalog/new/public-1.png")
		f.replaceTrialStyle()
		f.requireSeeds("", "public")
	})
}

func TestRemovedStyleHoldsPairsThatWereMovedIntoAnEditedLineAfterTheLastScan(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.defineTrialStyle()
		f.renamePair("nda", "nda-2026")
		f.writeDefinition("trial.txt", "nda-2026", "catalog/new")
		f.requireSeeds("trial", "public", "secret")
		f.renamePair("catalog/new", "nda-2026/new")
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("")
	})
}

func TestKnownBugRemovedStyleHoldsPairsThatWereAddedToItsOtherLines(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.defineTrialStyle()
		f.writeDirectory(".", "catalog/new", "added")
		f.replaceTrialStyle()
		var violation error
		if !slices.Contains(f.listSeeds(""), "added") {
			violation = errors.New("the default style lacks the pairs that were added to catalog/new")
		}
		knownbug.ExpectFailure(t, "unrelated-holds", violation)
	})
}

// takeLineOfClientStyle defines trial with nda, and leaves the line archive in the private style client.
func (f *fixture) takeLineOfClientStyle() {
	f.writeDirectory(".", "nda", "secret")
	f.writeDirectory(".", "archive", "other")
	f.writeDirectory(".", "catalog", "public")
	f.writeDefinition("client.txt", "nda", "archive")
	f.restartLibrary()
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "trial", []string{"nda"}))
}

func (f *fixture) renameArchiveOfClientStyle() {
	f.renamePair("archive", "archive-2026")
	f.writeDefinition("client.txt", "archive-2026")
	f.restartLibrary()
}

func TestRemovedStyleReturnsALineToAnOriginWithCorrectedLines(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.renameArchiveOfClientStyle()
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("client", "other", "secret")
	})
}

func TestRemovedStyleReturnsALineToAnOriginWhoseOtherLineWasTakenLater(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.writeDefinition("client.txt", "archive", "catalog")
		require.NoError(t, f.DefineStyle(t.Context(), "final", []string{"archive"}))
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("client", "public", "secret")
	})
}

func TestRemovedStyleReturnsNoLineToAPrivateReplacementWithOnePairOfItsOrigin(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.renameFile("styles/client.txt", "styles/client-2025.txt")
		f.writeDefinition("client.txt", "catalog", "archive/other-0.png")
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("unlisted-1", "secret")
	})
}

func TestKnownBugRemovedStyleReturnsNoLineToASharedOriginWithCorrectedLines(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.renameArchiveOfClientStyle()
		f.shareStyles("", "client")
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("", "public")
		var violation error
		if !slices.Contains(f.listSeeds("client"), "secret") {
			violation = errors.New("the style client lacks the pairs of nda")
		}
		knownbug.ExpectFailure(t, "review9/02", violation)
	})
}

func TestLineOfAnUnscannedInvalidFirstDefinitionStaysPrivate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "nda", "secret")
		f.restartLibrary()
		f.writeDefinition("My Client.txt", "nda")
		require.NoError(t, f.DefineStyle(t.Context(), "trial", []string{"nda"}))
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.advanceToNextScan()
		require.NotContains(t, f.listSeeds(""), "secret")
		f.requireSeeds("unlisted-1", "secret")
	})
}

// holdPhotosOfClientStyle defines trial with work, in which it holds the single photos of the private style client. client keeps keptLines.
func (f *fixture) holdPhotosOfClientStyle(keptLines ...string) {
	f.writeDirectory(".", "work", "secret")
	f.writeDirectory(".", "work", "draft")
	f.writeDirectory(".", "archive/public", "public")
	f.writeDirectory(".", "archive/public", "published")
	f.writeDirectory(".", "archive/old", "other")
	f.writeDefinition("client.txt", append([]string{"work/secret-0.png", "work/secret-1.png", "work/secret-2.png"}, keptLines...)...)
	f.restartLibrary()
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "trial", []string{"work"}))
	f.requireSeeds("trial", "draft")
}

// checkReplacementReceivesNoHeldPairs replaces client.txt by one with newLines, and shares that before or after the removal of trial.
func checkReplacementReceivesNoHeldPairs(t *testing.T, keptLines, renamedLines []string, newLines ...string) {
	for name, sharedNames := range map[string][]string{"shared before": {"", "trial", "client"}, "shared after": {""}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.holdPhotosOfClientStyle(keptLines...)
				f.writeDefinition("client-2025.txt", renamedLines...)
				f.writeDefinition("client.txt", newLines...)
				f.advanceToNextScan()
				f.shareStyles(sharedNames...)
				require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
				f.shareStyles("", "client")
				f.requireSeeds("", "draft")
				require.NotContains(t, f.listSeeds("client"), "secret")
			})
		})
	}
}

func TestRemovedStyleReturnsNoHeldPairsToAReplacementWithMostPairsOfItsOrigin(t *testing.T) {
	checkReplacementReceivesNoHeldPairs(t, []string{"archive"}, []string{"archive"}, "archive/public")
}

func TestRemovedStyleReturnsNoHeldPairsToAReplacementWithOneLineOfItsOrigin(t *testing.T) {
	checkReplacementReceivesNoHeldPairs(t, []string{"archive/public", "archive/old"}, []string{"archive"}, "archive/public")
}

func TestRemovedStyleReturnsNoHeldPairsToAReplacementBesideItsRenamedOrigin(t *testing.T) {
	checkReplacementReceivesNoHeldPairs(t, []string{"archive"}, []string{"archive"}, "archive", "archive/public")
}

func TestRemovedStyleReturnsHeldPairsToAnOriginWhoseOtherLineWasTakenLater(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.holdPhotosOfClientStyle("archive/public", "archive/old")
		require.NoError(t, f.DefineStyle(t.Context(), "final", []string{"archive/public"}))
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("client", "other", "secret")
	})
}

func TestFirstStyleIsDefinedBeforeAnyContentDigestIsComputed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "nda", "secret")
		f.restartLibrary()
		digestCount := -1
		require.NoError(t, f.DefineNewStyle(t.Context(), "client", []string{"nda"}, func([]string) error {
			digestCount = len(f.digests)
			return nil
		}))
		require.Zero(t, digestCount)
		f.requireSeeds("client", "secret")
	})
}

func TestRemovedStyleHoldsThePairsOfAnEditedLineOfAnUnscannedDefinition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "work/nda", "secret")
		f.writeDirectory(".", "catalog", "public")
		f.writeDefinition("catalog.txt", "catalog")
		f.restartLibrary()
		f.writeDefinition("client.txt", "work/nda")
		require.NoError(t, f.DefineStyle(t.Context(), "trial", []string{"work/nda"}))
		f.renamePair("work/nda", "work/nda-2026")
		f.writeDefinition("trial.txt", "work/nda-2026")
		f.requireSeeds("trial", "secret")
		f.renamePair("work/nda-2026", "work/nda")
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("")
	})
}
