package styles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewStyleTakesThePhotosThatAnotherListsBelowItsDirectory(t *testing.T) {
	t.Parallel()
	for _, isShared := range []bool{true, false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "archive", "public")
			f.writeDirectory(".", "client", "secret")
			f.writeDirectory(".", "client", "listed")
			f.restartLibrary()
			require.NoError(t, f.DefineStyle(t.Context(), "owner", "flats",
				[]string{"archive", "client/listed-0.png", "client/listed-1.png", "client/listed-2.png"}))
			if isShared {
				f.shareStyles("flats")
			}
			require.NoError(t, f.DefineStyle(t.Context(), "owner", "client", []string{"client"}))
			f.requireSeeds("flats", "public")
			require.Len(t, f.ListStyles(), 3)
			if !isShared {
				f.requireSeeds("client", "secret")
				require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"client"}))
			}
			f.requireSeeds("client", "listed", "secret")

			require.NoError(t, f.RemoveStyle(t.Context(), "owner", "client"))
			f.requireSeeds("flats", "listed", "public")
			f.requireSeeds("", "secret")
		})
	}
}

func TestRemovedStyleReturnsItsPairsToTheDefinitionThatHadThem(t *testing.T) {
	t.Parallel()
	for _, lines := range [][]string{{"client"}, {"main", "client"}} {
		for _, isRenamed := range []bool{false, true} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.writeDirectory(".", "main", "other")
				f.writeDirectory(".", "client", "secret")
				f.writeDefinition("archive.txt", lines...)
				f.restartLibrary()
				require.NoError(t, f.DefineStyle(t.Context(), "owner", "campaign", []string{"client"}))
				if isRenamed {
					f.renamePair("client", "client-2026")
					f.writeDefinition("campaign.txt", "client-2026")
				}
				f.requireSeeds("campaign", "secret")
				require.NoError(t, f.RemoveStyle(t.Context(), "owner", "campaign"))
				f.restartLibrary()
				require.NotContains(t, f.listSeeds(""), "secret")
				if isRenamed {
					require.Contains(t, f.ListStyles()[0].Holds[0].Reason, "from style archive")
				} else {
					require.Contains(t, f.listSeeds("archive"), "secret")
					require.Empty(t, f.ListStyles()[0].FileProblems)
				}
			})
		}
	}
}

func TestStyleAroundAnUnmatchedLineKeepsPairsAndTakesNoNewOnes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		f.writeDefinition("client.txt", "client", "deleted")
		f.advanceToNextScan()
		f.writeDirectory(".", "main", "new")
		f.renameFile("photos/main", "unmounted")
		f.requireSeeds("")
		f.renameFile("unmounted", "photos/main")
		f.requireSeeds("", "public")
		require.Contains(t, f.ListStyles()[0].Holds[0].Reason, `may be from a renamed directory of "styles/client.txt"`)
		f.writeDefinition("client.txt", "client")
		f.requireSeeds("", "new", "public")
	})
}

func TestNewStyleHoldsPhotosOfConflictingOrInvalidDefinitions(t *testing.T) {
	t.Parallel()
	for _, fileNames := range [][]string{{"first.txt", "second.txt"}, {"bad name!.txt"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "client", "public")
			f.writeDirectory(".", "client", "listed")
			for _, fileName := range fileNames {
				f.writeDefinition(fileName, "client/listed-0.png", "client/listed-1.png", "client/listed-2.png")
			}
			f.restartLibrary()
			require.NoError(t, f.DefineStyle(t.Context(), "owner", "client", []string{"client"}))
			f.requireSeeds("client", "public")
			require.NoError(t, f.RemoveStyle(t.Context(), "owner", "client"))
			f.requireSeeds("", "public")
		})
	}
}

func TestRemovedStyleReturnsNoLineToANamesakeOfItsOrigin(t *testing.T) {
	t.Parallel()
	for _, newName := range []string{"client", "Client"} {
		for _, creation := range []string{"command", "scanned file", "unscanned file", "command after removal"} {
			t.Run(newName+"/"+creation, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.writeDirectory(".", "nda", "secret")
					f.writeDirectory(".", "catalog", "public")
					f.writeDefinition("client.txt", "nda")
					if creation == "command after removal" {
						f.writeDefinition("client.txt", "nda", "catalog")
					}
					f.restartLibrary()
					require.NoError(t, f.DefineStyle(t.Context(), "owner", "trial", []string{"nda"}))
					switch creation {
					case "command after removal":
						require.NoError(t, f.RemoveStyle(t.Context(), "owner", "client"))
						fallthrough
					case "command":
						require.NoError(t, f.DefineStyle(t.Context(), "owner", newName, []string{"catalog"}))
					case "scanned file":
						f.writeDefinition(newName+".txt", "catalog")
						f.restartLibrary()
					default:
						f.writeDefinition(newName+".txt", "catalog")
					}
					f.shareStyles("", newName)
					require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
					f.requireSeeds("")
					require.NotContains(t, f.listSeeds(newName), "secret")
					f.requireSeeds(newName, "public")
					f.requireSeeds("unlisted-1", "secret")
				})
			})
		}
	}
}

func TestRemovedStyleKeepsTheLinesOfAnInvalidDefinitionPrivate(t *testing.T) {
	t.Parallel()
	for name, hasConflict := range map[string]bool{"only definition": false, "conflicting definition": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.writeDirectory(".", "nda", "secret")
				f.writeDirectory(".", "main", "public")
				f.writeDefinition("client nda.txt", "nda")
				if hasConflict {
					f.writeDefinition("season.txt", "nda")
				}
				f.restartLibrary()
				f.shareStyles("", "season", "unlisted-1")
				require.NoError(t, f.DefineStyle(t.Context(), "owner", "trial", []string{"nda"}))
				require.NoError(t, f.RemoveStyle(t.Context(), "owner", "trial"))
				f.writeDirectory(".", "nda", "added")
				f.requireSeeds("", "public")
				f.requireSeeds("season")
				f.requireSeeds("unlisted-1")
				if !hasConflict {
					f.requireSeeds("unlisted-2", "added", "secret")
				}
			})
		})
	}
}
