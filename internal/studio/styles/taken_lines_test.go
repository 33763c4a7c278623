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

func TestKnownBugRemovedStyleHoldsPairsThatItsOriginNeverHad(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "nda", "secret")
		f.writeDirectory(".", "catalog", "public")
		f.writeDefinition("client.txt", "nda")
		f.restartLibrary()
		require.NoError(t, f.DefineStyle(t.Context(), "trial", []string{"nda", "catalog"}))
		require.NoError(t, f.DefineStyle(t.Context(), "final", []string{"nda"}))
		require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
		f.requireSeeds("final", "secret")
		var violation error
		if !slices.Contains(f.listSeeds(""), "public") {
			violation = errors.New("the default style lacks the pairs of catalog")
		}
		knownbug.ExpectFailure(t, "unrelated-holds", violation)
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
