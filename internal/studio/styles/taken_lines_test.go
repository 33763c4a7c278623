package styles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedStyleReturnsNoLineToAReplacedDefinition(t *testing.T) {
	t.Parallel()
	for _, replacement := range []string{"renamed file", "deleted file"} {
		t.Run(replacement, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.writeDirectory(".", "nda", "secret")
				f.writeDirectory(".", "archive", "other")
				f.writeDirectory(".", "catalog", "public")
				f.writeDefinition("client.txt", "nda", "archive")
				f.restartLibrary()
				require.NoError(t, f.DefineStyle(t.Context(), "owner", "trial", []string{"nda"}))
				f.stopLibrary()
				if replacement == "deleted file" {
					require.NoError(t, os.Remove(filepath.Join(f.directory, "styles/client.txt")))
					f.restartLibrary()
				} else {
					f.renameFile("styles/client.txt", "styles/client-2025.txt")
				}
				f.writeDefinition("client.txt", "catalog")
				f.restartLibrary()
				f.shareStyles("", "client")
				require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
				f.requireSeeds("client", "public")
				f.requireSeeds("")
				require.Contains(t, f.listSeeds(map[bool]string{false: "unlisted-1", true: "unlisted-2"}[replacement == "deleted file"]), "secret")
			})
		})
	}
}

func TestRemovedStylesRebuildTheirOriginInEitherOrder(t *testing.T) {
	t.Parallel()
	for _, removedNames := range [][]string{{"first", "second"}, {"second", "first"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "nda", "secret")
			f.writeDirectory(".", "archive", "other")
			f.writeDefinition("client.txt", "nda", "archive")
			f.restartLibrary()
			require.NoError(t, f.DefineStyle(t.Context(), "owner", "first", []string{"nda"}))
			require.NoError(t, f.DefineStyle(t.Context(), "owner", "second", []string{"archive"}))
			for _, name := range removedNames {
				f.restartLibrary()
				require.NoError(t, f.RemoveStyle(t.Context(), "owner", name))
			}
			f.requireSeeds("client", "other", "secret")
		})
	}
}

// takeAndReturnUnscannedLine requires the directories nda and archive.
func (f *fixture) takeAndReturnUnscannedLine() {
	f.restartLibrary()
	f.writeDefinition("client.txt", "nda", "archive")
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "owner", "trial", []string{"nda"}))
	require.NoError(f.t, f.RemoveStyle(f.t.Context(), "owner", "trial"))
}

func TestRemovedStyleReturnsALineTakenFromAnUnscannedDefinition(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.writeDirectory(".", "nda", "secret")
		f.writeDirectory(".", "archive", "other")
		f.writeDirectory(".", "catalog", "public")
		f.writeDefinition("catalog.txt", "catalog")
		f.takeAndReturnUnscannedLine()
		f.requireSeeds("client", "other", "secret")
	})
}

func TestRemovedStyleReturnsALineOfAnUnscannedDefinition(t *testing.T) {
	t.Parallel()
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
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "owner", "trial", []string{"nda", "catalog/new"}))
}

// replaceTrialStyle moves the line nda to the new style final, and removes trial.
func (f *fixture) replaceTrialStyle() {
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "owner", "final", []string{"nda"}))
	f.restartLibrary()
	require.NoError(f.t, f.RemoveStyle(f.t.Context(), "owner", "trial"))
}

func TestRemovedStyleHoldsNoPairsThatItsOriginNeverHad(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.defineTrialStyle()
		f.renamePair("nda/secret-0.png", "catalog/new/secret-0.png")
		f.renamePair("nda/secret-1.png", "catalog/new/public-1.png")
		f.replaceTrialStyle()
		f.requireSeeds("", "public")
	})
}

func TestRemovedStyleHoldsOnlyPairsOfItsPrivateOrigin(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.defineTrialStyle()
		f.renamePair("nda", "nda-2026")
		f.writeDefinition("trial.txt", "nda-2026", "catalog/new")
		f.requireSeeds("trial", "public", "secret")
		f.renamePair("catalog/new", "nda-2026/new")
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
		f.requireSeeds("", "public")
	})
}

func TestRemovedStyleReturnsPairsAddedToItsOtherLines(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.defineTrialStyle()
		f.writeDirectory(".", "catalog/new", "added")
		f.replaceTrialStyle()
		f.requireSeeds("", "added", "public")
	})
}

// takeLineOfClientStyle defines trial with nda, and leaves the line archive in the private style client.
func (f *fixture) takeLineOfClientStyle() {
	f.writeDirectory(".", "nda", "secret")
	f.writeDirectory(".", "archive", "other")
	f.writeDirectory(".", "catalog", "public")
	f.writeDefinition("client.txt", "nda", "archive")
	f.restartLibrary()
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "owner", "trial", []string{"nda"}))
}

func (f *fixture) renameArchiveOfClientStyle() {
	f.renamePair("archive", "archive-2026")
	f.writeDefinition("client.txt", "archive-2026")
	f.restartLibrary()
}

func TestRemovedStyleReturnsALineToAnOriginWithCorrectedLines(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.renameArchiveOfClientStyle()
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
		f.requireSeeds("client", "other", "secret")
	})
}

func TestRemovedStyleReturnsALineToAnOriginThatLostAnother(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.writeDefinition("client.txt", "archive", "catalog")
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "final", []string{"archive"}))
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
		f.requireSeeds("client", "public", "secret")
	})
}

func TestRemovedStyleReturnsALineToAnEditedSharedOrigin(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.renameArchiveOfClientStyle()
		f.shareStyles("", "client")
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
		f.requireSeeds("", "public")
		f.requireSeeds("client", "other") // It was private when it lost the line.
		require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"nda"}))
		f.requireSeeds("client", "other", "secret")
	})
}

func TestLineOfAnUnscannedInvalidFirstDefinitionStaysPrivate(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "nda", "secret")
		f.restartLibrary()
		f.writeDefinition("My Client.txt", "nda")
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "trial", []string{"nda"}))
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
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
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "owner", "trial", []string{"work"}))
	f.requireSeeds("trial", "draft")
}

func TestRemovedStyleReturnsNoHeldPairToAReplacement(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ keptLines, newLines []string }{
		"most pairs of its origin":  {[]string{"archive"}, []string{"archive/public"}},
		"one line of its origin":    {[]string{"archive/public", "archive/old"}, []string{"archive/public"}},
		"beside its renamed origin": {[]string{"archive"}, []string{"archive", "archive/public"}},
	} {
		for order, sharedNames := range map[string][]string{"shared before": {"", "trial", "client"}, "shared after": {""}} {
			t.Run(name+"/"+order, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.holdPhotosOfClientStyle(test.keptLines...)
					f.writeDefinition("client-2025.txt", "archive")
					f.writeDefinition("client.txt", test.newLines...)
					f.advanceToNextScan()
					f.shareStyles(sharedNames...)
					require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
					f.shareStyles("", "client")
					f.requireSeeds("", "draft")
					require.NotContains(t, f.listSeeds("client"), "secret")
				})
			})
		}
	}
}

func TestRemovedStyleReturnsNoLineToAPrivateReplacement(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeLineOfClientStyle()
		f.renameFile("styles/client.txt", "styles/client-2025.txt")
		f.writeDefinition("client.txt", "catalog", "archive/other-0.png")
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
		f.requireSeeds("unlisted-1", "secret")
	})
}

func TestRemovedStyleReturnsHeldPairsToAnOriginThatLostALine(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.holdPhotosOfClientStyle("archive/public", "archive/old")
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "final", []string{"archive/public"}))
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
		f.requireSeeds("client", "other", "secret")
	})
}

func TestRemovedStyleHoldsPairsOfAnEditedUnscannedLine(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "work/nda", "secret")
		f.writeDirectory(".", "catalog", "public")
		f.writeDefinition("catalog.txt", "catalog")
		f.restartLibrary()
		f.writeDefinition("client.txt", "work/nda")
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "trial", []string{"work/nda"}))
		f.renamePair("work/nda", "work/nda-2026")
		f.writeDefinition("trial.txt", "work/nda-2026")
		f.requireSeeds("trial", "secret")
		f.renamePair("work/nda-2026", "work/nda")
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
		f.requireSeeds("")
	})
}
