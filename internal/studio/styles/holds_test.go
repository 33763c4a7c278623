package styles

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// smallPairCount is too few pairs to train on, and enough to import.
const smallPairCount = 3

// writeDirectory writes pairs whose content and names depend on seed into a subdirectory of both sides of root.
func (f *fixture) writeDirectory(root, subdirectory, seed string) {
	f.writePairs(seed, smallPairCount)
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(f.t, os.MkdirAll(filepath.Join(f.directory, root, side, subdirectory), 0o700))
		for index := range smallPairCount {
			f.renameFile(fmt.Sprintf("%s/%s/%06d.png", seed, side, index),
				filepath.Join(root, side, subdirectory, fmt.Sprintf("%s-%d.png", seed, index)))
		}
	}
}

func (f *fixture) writeDefinition(fileName string, lines ...string) {
	require.NoError(f.t, os.MkdirAll(filepath.Join(f.directory, "styles"), 0o700))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "styles", fileName), []byte(strings.Join(lines, "\n")), 0o600))
}

func (f *fixture) removeFiles(name string) {
	require.NoError(f.t, os.RemoveAll(filepath.Join(f.directory, name)))
}

func (f *fixture) shareStyles(names ...string) {
	sharing := &apiv1.Sharing{}
	for _, name := range names {
		policy.ReplaceStyle(sharing, name, &apiv1.Sharing{IsSharedWithAll: true})
	}
	f.setSharing(sharing)
}

// listSeeds returns the seeds of writeDirectory of which the style's current revision has a pair.
func (f *fixture) listSeeds(styleName string) (seeds []string) {
	if target := f.state.getView().styles[styleName]; target != nil && target.isVerified {
		for _, entry := range target.revision.index.Entries {
			if seed, _, hasSeed := strings.Cut(filepath.Base(entry.Path), "-"); hasSeed {
				seeds = append(seeds, seed)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(seeds)))
}

func (f *fixture) requireSeeds(styleName string, expected ...string) {
	f.t.Helper()
	f.advancePastDirectoryDelay()
	require.Equal(f.t, expected, f.listSeeds(styleName))
}

// advancePastDirectoryDelay scans, and restarts the library when the new directories need no longer wait.
func (f *fixture) advancePastDirectoryDelay() {
	f.advanceToNextScan()
	f.stopLibrary()
	time.Sleep(membership.NewDirectoryDelay)
	f.restartLibrary()
}

// startWithClient starts the library with the shared default style, and in it the private style "client".
func (f *fixture) startWithClient() {
	f.writeDirectory(".", "main", "public")
	f.writeDirectory(".", "client", "secret")
	f.restartLibrary()
	require.NoError(f.t, f.DefineStyle(f.t.Context(), "owner", "client", []string{"client"}))
}

func TestHeldPairsAreListedUntilTheyAreReleased(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		f.renamePair("client", "client-2026")
		f.writeDirectory(".", "client", "next")
		f.requireSeeds("", "public")
		require.Equal(t, []pairfiles.Problem{{Path: "photos/client-2026", Reason: "3 pairs are from style client and held back " +
			"from style (default); move the files back or correct the definition, or run " +
			"`sketchmix studio style release photos/client-2026`"}}, f.ListStyles()[0].Holds)

		// Neither an edit nor the sharing of their earlier style releases them.
		f.shareStyles("", "client")
		f.renameFile("sketches/000000.png", "sketches/client-2026/secret-0.png")
		f.requireSeeds("", "public")

		require.ErrorContains(t, f.ReleasePairs(t.Context(), "owner", []string{"client-2026", "main"}), `no pair at "main" is held back`)
		f.requireSeeds("", "public")
		require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"client-2026"}))
		f.requireSeeds("", "public", "secret")
		require.Empty(t, f.ListStyles()[0].Holds)
	})
}

func TestPairsThatWereMadePrivateDuringAPauseStayPrivate(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.writeDirectory(".", "client", "secret")
		f.restartLibrary()
		f.setPaused(true)
		require.NoError(f.t, f.DefineStyle(f.t.Context(), "owner", "client", []string{"client"}))
		f.renamePair("client", "client-2026")
		f.restartLibrary()
		f.setPaused(false)
		f.requireSeeds("")
		f.writeDefinition("client.txt", "client-2026")
		f.requireSeeds("client", "secret")
	})
}

func TestCorrectedLineOfTheEnclosingStyleTakesNoNestedPair(t *testing.T) {
	t.Parallel()
	for _, sharedNames := range [][]string{{"season"}, nil} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.writeDirectory(".", "2026/catalog", "public")
			f.writeDirectory(".", "2026/client", "secret")
			f.writeDefinition("season.txt", "2026")
			f.writeDefinition("client.txt", "2026/client")
			f.shareStyles(sharedNames...)
			f.restartLibrary()
			f.renamePair("2026", "2026-spring")
			f.advanceToNextScan()
			f.writeDefinition("season.txt", "2026-spring")
			f.requireSeeds("season", "public")
		})
	}
}

func TestStyleWithNoneOfItsEarlierPairsIsPrivate(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{"first", "second"} {
		for _, isAbsenceSeen := range []bool{true, false} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.writeDirectory("styles/guest", "", "first")
				f.shareStyles("guest")
				f.restartLibrary()
				f.removeFiles("styles/guest")
				if isAbsenceSeen {
					f.restartLibrary()
				}
				f.writeDirectory("styles/guest", "", seed)
				f.requireSeeds("guest", seed)
				require.Equal(t, seed != "first", policy.IsPrivate(f.getSharing(), "guest"))
			})
		}
	}
}

func TestPairsMoveWithoutAReleaseToANewOrLessSharedStyle(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.writeDirectory("styles/anna", "", "first")
		f.writeDirectory(".", "main", "second")
		f.restartLibrary()
		f.renameFile("styles/anna", "styles/maria")
		f.requireSeeds("maria", "first")
		f.shareStyles("", "maria")
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile(side+"/main", "styles/maria/"+side+"/main")
		}
		f.requireSeeds("maria", "first", "second")
	})
}

func TestRemovedLineInsideAnotherDefinitionFormsAPrivateStyle(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.writeDirectory(".", "2026/catalog", "public")
		f.writeDirectory(".", "2026/catalog/client", "secret")
		f.writeDefinition("archive.txt", "2026", "2026/catalog/client")
		f.writeDefinition("catalog.txt", "2026/catalog")
		f.shareStyles("catalog")
		f.restartLibrary()
		f.writeDefinition("archive.txt", "2026")
		f.requireSeeds("catalog", "public")
		f.requireSeeds("unlisted-1", "secret")
	})
}

func TestDeletedDefinitionWithAnInvalidNameReleasesNoPair(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.startWithClient()
		f.writeDirectory(".", "other", "other")
		f.writeDefinition("other client.txt", "other")
		f.renameFile("styles/client.txt", "styles/client (old).txt")
		f.advanceToNextScan()
		f.removeFiles("styles")
		f.requireSeeds("", "public")
		f.requireSeeds("client", "secret")
	})
}

func TestPairsThatWereMovedToAPrivateStyleDoNotReturnAtItsRename(t *testing.T) {
	t.Parallel()
	for _, isSharedLater := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "work/main", "public")
			f.writeDirectory(".", "work/moved", "moved")
			f.writeDirectory(".", "work/client", "secret")
			f.writeDefinition("work.txt", "work")
			f.writeDefinition("client.txt", "work/client")
			if !isSharedLater {
				f.shareStyles("work")
			}
			f.restartLibrary()
			f.renamePair("work/moved", "work/client/moved")
			f.requireSeeds("work", "public")
			f.renamePair("work/client", "work/client-2026")
			f.requireSeeds("work", "public")
			f.shareStyles("work")
			f.writeDirectory(".", "work/client", "next")
			f.requireSeeds("work", "public")
			require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"work/client-2026/moved"}))
			f.requireSeeds("work", "moved", "public")
		})
	}
}

func TestPairsOfAPrivateStyleAroundAnUnmatchedLineStayPrivate(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "main", "public")
		f.writeDirectory(".", "client/current", "secret")
		f.writeDefinition("old.txt", "client/2025")
		f.writeDirectory(".", "client/2025", "old")
		f.restartLibrary()
		f.removeFiles("photos/client/2025")
		f.removeFiles("sketches/client/2025")
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "client", []string{"client"}))
		f.writeDirectory(".", "client/later", "later")
		f.requireSeeds("client", "later", "secret")
		f.renamePair("client", "client-2026")
		f.requireSeeds("", "public")
		f.writeDirectory(".", "client/2025", "next")
		f.writeDirectory(".", "client/2026", "last")
		f.requireSeeds("", "public")
	})
}

func TestStyleThatReturnsWithItsPairsStaysShared(t *testing.T) {
	t.Parallel()
	for _, temporaryPath := range []string{"styles/anna-old", "../unmounted"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory("styles/anna", "", "first")
			f.shareStyles("anna")
			f.restartLibrary()
			f.renameFile("styles/anna", temporaryPath)
			f.requireSeeds("anna")
			f.renameFile(temporaryPath, "styles/anna")
			f.requireSeeds("anna", "first")
			require.False(t, policy.IsPrivate(f.getSharing(), "anna"))
		})
	}
}

func TestHeldCopyThatReturnsEditedStaysHeld(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.startWithClient()
		f.writeDirectory(".", "copy", "secret")
		f.requireSeeds("", "public")
		f.renameFile("photos/copy", "../absent")
		f.requireSeeds("", "public")
		f.renameFile("sketches/000000.png", "sketches/copy/secret-0.png")
		f.renameFile("../absent", "photos/copy")
		f.requireSeeds("", "public")
	})
}

// A pair that a scan has found only in the private style is private from then on, wherever it was before.
func TestPairsThatBecamePrivateNeverReturnToASharedStyle(t *testing.T) {
	t.Parallel()
	const sequenceCount, stepCount = 8, 14
	for seed := range uint64(sequenceCount) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 1))
			f.removeFiles(".")
			f.writeDirectory(".", "main", "public")
			f.writeDirectory(".", "work/main", "season")
			f.writeDirectory(".", "work/client/main", "secret")
			directories := []string{"first", "second", "work/third", "work/fourth"}
			for index, directory := range directories {
				f.writeDirectory(".", directory, fmt.Sprint("initial", index))
			}
			f.writeDefinition("work.txt", "work")
			f.writeDefinition("client.txt", "work/client")
			f.shareStyles("", "work")
			f.restartLibrary()
			if seed%2 == 0 {
				f.writeDefinition("old.txt", "work/client/deleted")
			}
			// A rename fails, and has no effect, if source is absent or target is in use.
			renameDirectory := func(source, target string) (err error) {
				for _, side := range []string{"photos", "sketches"} {
					err = os.Rename(filepath.Join(f.directory, side, source), filepath.Join(f.directory, side, target))
				}
				return err
			}
			privateSeeds, renamedDirectory := map[string]bool{}, []string{"renamed", "work/renamed"}[seed%2]
			for step := range stepCount {
				paths, err := filepath.Glob(filepath.Join(f.directory, "photos/work/client/*/*.png"))
				require.NoError(t, err)
				for _, photoPath := range paths {
					privateSeeds[strings.Split(filepath.Base(photoPath), "-")[0]] = true
				}
				parent := []string{".", "work", "work/client", "work/client"}[random.IntN(4)]
				target := filepath.Join(parent, fmt.Sprint("step", step))
				switch random.IntN(6) {
				case 0:
					f.writeDirectory(".", target, fmt.Sprint("new", step))
					directories = append(directories, target)
				case 1:
					_ = renameDirectory("work/client", renamedDirectory)
				case 2:
					_ = renameDirectory(renamedDirectory, "work/client")
				default:
					if index := random.IntN(len(directories)); renameDirectory(directories[index], target) == nil {
						directories[index] = target
					}
				}
				f.advanceToNextScan()
				for _, sharedSeed := range slices.Concat(f.listSeeds(""), f.listSeeds("work")) {
					require.False(t, privateSeeds[sharedSeed], "seed %d, step %d, pairs %q", seed, step, sharedSeed)
				}
			}
		})
	}
}

// Without a release, a removal or new sharing, no sequence of changes may put a pair of a private style in a shared one.
func TestPrivatePairsNeverEnterASharedStyle(t *testing.T) {
	t.Parallel()
	const sequenceCount, stepCount = 8, 25
	roots := []string{".", "styles/open", "styles/closed"}
	subdirectories := []string{"a", "a/x", "b", "b/x", "c", "styles"}
	fileNames := []string{"season.txt", "client.txt", "third.txt", "client (old).txt"}
	for seed := range uint64(sequenceCount) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			selectName := func(names []string) string { return names[random.IntN(len(names))] }
			selectLine := func() string { return filepath.Join(selectName(roots), "photos", selectName(subdirectories)) }
			getPath := func(names ...string) string { return filepath.Join(f.directory, filepath.Join(names...)) }
			f.removeFiles(".")
			f.writeDirectory(".", "c", "public0")
			f.writeDirectory(".", "a", "public1")
			f.writeDirectory("styles/open", "a", "public2")
			f.writeDirectory(".", "a/x", "secret0")
			f.writeDirectory(".", "b", "secret1")
			f.writeDirectory("styles/closed", "b", "secret2")
			f.writeDefinition("season.txt", "a")
			f.writeDefinition("client.txt", "a/x", "b")
			f.shareStyles("", "open", "season")
			f.restartLibrary()
			require.Equal(t, []string{"public1"}, f.listSeeds("season"))
			// A change whose files do not exist fails, and has no effect.
			changes := []func(){
				func() {
					oldRoot, oldName := selectName(roots), selectName(subdirectories)
					newRoot, newName := selectName(roots), selectName(subdirectories)
					for _, side := range []string{"photos", "sketches"} {
						_ = os.MkdirAll(filepath.Dir(getPath(newRoot, side, newName)), 0o700)
						_ = os.Rename(getPath(oldRoot, side, oldName), getPath(newRoot, side, newName))
					}
				},
				func() {
					oldRoot, newRoot, name := selectName(roots), selectName(roots), selectName(subdirectories)
					for _, side := range []string{"photos", "sketches"} {
						if oldRoot != newRoot {
							_ = os.CopyFS(getPath(newRoot, side, name), os.DirFS(getPath(oldRoot, side, name)))
						}
					}
				},
				func() {
					f.writeDirectory(selectName(roots), selectName(subdirectories), fmt.Sprint("new", random.Uint32()))
				},
				func() { f.writeDefinition(selectName(fileNames), selectLine(), selectName(subdirectories)) },
				func() { _ = os.Remove(getPath("styles", selectName(fileNames))) },
				func() {
					_ = os.Rename(getPath("styles", selectName(fileNames)), getPath("styles", selectName(fileNames)))
				},
				func() { _ = f.DefineStyle(t.Context(), "owner", "fourth", []string{selectLine()}) },
				func() { f.setPaused(random.IntN(2) == 0) },
				f.restartLibrary,
			}
			for step := range stepCount {
				for range 1 + random.IntN(2) {
					changes[random.IntN(len(changes))]()
				}
				if step == stepCount-1 {
					f.setPaused(false)
				}
				f.advanceToNextScan()
				for _, name := range []string{"", "open", "season"} {
					if !policy.IsPrivate(f.getSharing(), name) {
						require.NotContains(t, fmt.Sprint(f.listSeeds(name)), "secret", "seed %d, step %d, style %q", seed, step, name)
					}
				}
			}
		})
	}
}

func TestRemovedStyleReturnsItsPairsBesideAnUnmatchedLine(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "flats", "flats")
		f.writeDirectory(".", "coats", "coats")
		f.writeDefinition("flats.txt", "flats")
		f.writeDefinition("coats.txt", "coats")
		f.restartLibrary()
		f.writeDefinition("coats.txt", "coats", "absent")
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "flats"))
		f.advanceToNextScan()
		require.Equal(t, pairCount+smallPairCount, f.ListStyles()[0].PairCount)
	})
}
