package membership

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// holdPrivateDirectory moves the photos of the private style anna to photos/2026/anna.
func (s *studio) holdPrivateDirectory() {
	s.movePairs("styles/anna/photos", "photos/2026/anna")
	s.runScan()
}

// addSharedStyle makes directory a definition that is shared with all.
func (s *studio) addSharedStyle(name, directory string) {
	s.addStyle(name, directory)
	s.sharing[name] = sharedWithAll
}

func TestHoldOutlastsStyleCommandsRenamesAndNeighbors(t *testing.T) {
	const heldPath, newPath = "photos/2026/anna/secret.png", "photos/2026/anna/new.png"
	for name, test := range map[string]struct {
		changeFiles         func(*studio)
		photoPath, expected string
	}{
		"addition at the path of a deleted pair": {func(s *studio) {
			s.state.holdsAdditions = true
			s.deletePairs(publicPath)
			s.runScan()
			s.addPairs(publicPath)
		}, publicPath, "held POLICY"},
		"addition that waits and moves to the path of a deleted pair": {func(s *studio) {
			s.state.holdsAdditions, s.isPaused = true, true
			s.addPairs(targetPath)
			s.runScan()
			s.deletePairs(publicPath)
			s.runScan()
			s.movePairs(targetPath, publicPath)
			s.runScan()
			s.isPaused = false
		}, publicPath, "held POLICY"},
		"addition at the path of a deleted pair beside an unmatched line": {func(s *studio) {
			s.deletePairs(publicPath)
			s.deletePairs(clientPath)
			s.runScan()
			s.addPairs(publicPath)
		}, publicPath, "waiting UNMATCHED_LINE"},
		"edit under the policy while offline": {func(s *studio) {
			s.state.holdsAdditions, s.isOffline = true, true
			s.movePairs(publicPath, publicPath, editSketch)
			s.runScan()
			s.isOffline = false
		}, publicPath, "used"},
		"edit of one of two held copies": {func(s *studio) {
			s.copyPairs(secretPath, targetPath)
			s.copyPairs(secretPath, "photos/main/second.png")
			s.runScan()
			s.movePairs(targetPath, targetPath, redrawSketch, replacePhoto)
			s.isPaused = true
			s.runScan()
			s.isPaused = false
		}, targetPath, "held OTHER_STYLE"},
		"subdirectory of a held directory": {func(s *studio) {
			s.holdPrivateDirectory()
			s.addPairs("photos/2026/anna/fitting/new.png")
		}, "photos/2026/anna/fitting/new.png", "held HELD_DIRECTORY"},
		"sibling of a held directory in a new one": {func(s *studio) {
			s.holdPrivateDirectory()
			s.addPairs("photos/2026/fitting/new.png")
		}, "photos/2026/fitting/new.png", "held HELD_DIRECTORY"},
		"own directory beside a held one": {func(s *studio) {
			s.movePairs("styles/anna/photos", "photos/main/anna")
			s.addPairs(targetPath)
		}, targetPath, "used"},
		"copied private directory": {func(s *studio) {
			s.copyPairs("styles/anna/photos", "photos/2026/anna")
			s.addPairs(newPath)
		}, newPath, "held HELD_DIRECTORY"},
		"held directory with an edited copy of a shared pair": {func(s *studio) {
			s.holdPrivateDirectory()
			s.copyPairs(publicPath, "photos/2026/anna/copy.png")
			s.runScan()
			s.movePairs("photos/2026/anna/copy.png", "photos/2026/anna/copy.png", editSketch)
			s.runScan()
			s.addPairs(newPath)
		}, newPath, "held HELD_DIRECTORY"},
		"held directory with a released pair": {func(s *studio) {
			s.holdPrivateDirectory()
			s.releasePair(heldPath)
			s.addPairs(newPath)
		}, newPath, "held HELD_DIRECTORY"},
		"new directory with a moved shared pair": {func(s *studio) {
			s.movePairs(publicPath, "photos/2026/anna/moved.png")
			s.runScan()
			s.addPairs(newPath)
		}, newPath, "waiting NEW_DIRECTORY"},
		"enclosing style": {func(s *studio) {
			s.holdPrivateDirectory()
			s.addSharedStyle("season", "photos/2026")
		}, heldPath, "held OTHER_STYLE"},
		"return from an enclosing style": {func(s *studio) {
			s.holdPrivateDirectory()
			s.addSharedStyle("season", "photos/2026")
			s.movePairs("photos/2026/anna", "styles/anna/photos")
		}, secretPath, "used"},
		"release in an enclosing style": {func(s *studio) {
			s.holdPrivateDirectory()
			s.addStyle("season", "photos/2026")
			s.releasePair(heldPath)
		}, heldPath, "used"},
		"enclosing style of an addition that waits under the policy": {func(s *studio) {
			s.state.holdsAdditions, s.isPaused = true, true
			s.addPairs(targetPath)
			s.addSharedStyle("season", "photos/main")
			s.isPaused = false
		}, targetPath, "held POLICY"},
		"return of an unused pair whose copy is held in a private style": {func(s *studio) {
			s.isPaused = true
			s.sharing["anna"] = &apiv1.Sharing{Studios: []string{"milan"}}
			s.addPairs(privateTargetPath)
			s.runScan()
			s.movePairs(privateTargetPath, targetPath)
			s.isPaused = false
			s.runScan()
			s.copyPairs(targetPath, "photos/client/copy.png")
			s.runScan()
			s.movePairs(targetPath, privateTargetPath)
		}, privateTargetPath, "held OTHER_STYLE"},
		"private copy of a sketch that was overwritten during a pause": {func(s *studio) {
			s.copyPairs(publicPath, privateTargetPath)
			s.runScan()
			s.addPairs(publicPath)
			s.isPaused = true
			s.runScan()
			s.copyPairs(privateTargetPath, targetPath)
			s.runScan()
			s.isPaused = false
		}, targetPath, "held OTHER_STYLE"},
		"renamed sketch with a private copy, whose name is reused during a pause": {func(s *studio) {
			s.copyPairs(publicPath, privateTargetPath)
			s.runScan()
			s.movePairs(publicPath, targetPath)
			s.addPairs(publicPath)
			s.isPaused = true
			s.runScan()
			s.isPaused = false
		}, targetPath, "used"},
		"two copies of a held photo": {func(s *studio) {
			s.copyPairs(publicPath, targetPath, s.takePhoto(secretPath))
			s.copyPairs(targetPath, "photos/main/second.png")
		}, targetPath, "held SAME_PHOTO"},
		"addition beside a held pair after a change of the directory's case": {func(s *studio) {
			s.movePairs(secretPath, "photos/main/secret.png")
			s.runScan()
			s.movePairs("photos/main", "photos/Main")
			s.addPairs("photos/Main/new.png")
		}, "photos/Main/new.png", "used"},
		"held directory in another case": {func(s *studio) {
			s.holdPrivateDirectory()
			s.addPairs("photos/Main/ANNA/new.png")
			s.movePairs("photos/2026/anna", "photos/main/anna")
		}, "photos/Main/ANNA/new.png", "held HELD_DIRECTORY"},
		"addition beside a stray copy in a renamed shared directory": {func(s *studio) {
			s.movePairs("photos/main", "photos/2026/coats")
			s.runScan()
			s.copyPairs(secretPath, "photos/2026/coats/secret.png")
			s.addPairs("photos/2026/coats/new.png")
		}, "photos/2026/coats/new.png", "used"},
		"shared directory that is merged into a held one": {func(s *studio) {
			s.holdPrivateDirectory()
			s.movePairs("photos/main", "photos/2026/anna")
			s.addPairs(newPath)
		}, newPath, "held HELD_DIRECTORY"},
		"shared directory that is moved below a held one": {func(s *studio) {
			s.holdPrivateDirectory()
			s.movePairs("photos/main", "photos/2026/anna/main")
			s.addPairs("photos/2026/anna/fitting/new.png")
		}, "photos/2026/anna/fitting/new.png", "held HELD_DIRECTORY"},
		"enclosing style of a held photo": {func(s *studio) {
			s.copyPairs(publicPath, targetPath, s.takePhoto(secretPath))
			s.addSharedStyle("season", "photos/main")
		}, targetPath, "held SAME_PHOTO"},
		"saved again in a private style during a pause": {func(s *studio) {
			s.holdPrivateDirectory()
			s.movePairs(heldPath, "styles/maria/photos/a.png", changeMetadata)
			s.isPaused = true
			s.runScan()
			s.isPaused = false
		}, "styles/maria/photos/a.png", "held OTHER_STYLE"},
		"renamed original of a held copy": {func(s *studio) {
			s.copyPairs(secretPath, targetPath)
			s.runScan()
			s.movePairs("styles/anna", "styles/maria")
		}, "styles/maria/photos/secret.png", "used"},
		"removal of the style that holds an addition": {func(s *studio) {
			s.addSharedStyle("flats", "photos/main")
			s.state.holdsAdditions = true
			s.addPairs(targetPath)
			s.removeStyle("flats")
		}, targetPath, "held POLICY"},
		"removal of the style that delays an addition": {func(s *studio) {
			s.addSharedStyle("flats", "photos/main")
			s.addPairs("photos/main/new/a.png")
			s.removeStyle("flats")
		}, "photos/main/new/a.png", "held OTHER_STYLE"},
		"removal of the origin of a hold": {func(s *studio) {
			s.movePairs("photos/client", "photos/renamed")
			s.removeStyle("client")
		}, "photos/renamed/client.png", "held OTHER_STYLE"},
		"later pair of a style that is removed after wider sharing": {func(s *studio) {
			delete(s.sharing, "")
			s.addStyle("flats", "photos/main")
			s.addPairs(targetPath)
			s.runScan()
			s.sharing[""] = sharedWithAll
			s.removeStyle("flats")
		}, targetPath, "held OTHER_STYLE"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStudio()
			test.changeFiles(s)
			s.requireVerdict(t, test.photoPath, test.expected)
		})
	}
}

func TestHoldFollowsAnEditedPairIntoAPrivateStyle(t *testing.T) {
	const movedPath = "styles/maria/photos/renamed.png"
	for name, test := range map[string]struct {
		changes             []func(*testPair)
		delay               time.Duration
		photoPath, expected string
	}{
		"same photo":           {[]func(*testPair){redrawSketch}, 0, movedPath, "held OTHER_STYLE"},
		"resembling sketch":    {[]func(*testPair){editSketch, replacePhoto}, 0, movedPath, "held OTHER_STYLE"},
		"unrelated pair":       {[]func(*testPair){redrawSketch, replacePhoto}, 0, movedPath, "used"},
		"later tracing":        {[]func(*testPair){redrawSketch}, 2 * maxMoveDuration, movedPath, "used"},
		"return to its origin": {[]func(*testPair){editSketch}, 0, privateTargetPath, "used"},
	} {
		for _, decodedFirst := range []string{"both files", "no file", "the sketch"} {
			t.Run(name+"/"+decodedFirst, func(t *testing.T) {
				s := startStudio()
				s.movePairs(secretPath, targetPath)
				s.runScan()
				pair := s.files[targetPath]
				if s.deletePairs(targetPath); test.delay > 0 {
					s.runScan()
					s.now = s.now.Add(test.delay)
				}
				s.files[test.photoPath], s.isPaused = pair, decodedFirst != "both files"
				s.movePairs(test.photoPath, test.photoPath, test.changes...)
				s.runScan()
				if decodedFirst == "the sketch" {
					s.isPaused = false
					s.runScan(func(scan *Scan) {
						for _, style := range scan.Styles {
							for index := range style.Pairs {
								style.Pairs[index].PhotoDigest = ""
							}
						}
					})
				}
				s.sharing["maria"], s.isPaused, s.now = sharedWithAll, false, s.now.Add(fileNameRetention)
				s.requireVerdict(t, test.photoPath, test.expected)
			})
		}
	}
}

// The copy in the style open is held on account of the default style, from which the owner then withdraws the original.
func TestEarlierHoldDoesNotUndoAWithdrawal(t *testing.T) {
	const openPath = "styles/open/photos/copy.png"
	for _, sharing := range []*apiv1.Sharing{{}, {Studios: []string{"milan"}}} {
		s := startStudio()
		s.sharing[""], s.sharing["open"], s.sharing["anna"] = &apiv1.Sharing{Studios: []string{"milan", "lagos"}}, sharedWithAll, sharing
		s.copyPairs(publicPath, openPath)
		s.requireVerdict(t, openPath, "held OTHER_STYLE")
		s.movePairs(publicPath, privateTargetPath)
		s.releasePair(privateTargetPath) // The held copy holds it in any shared style.
		s.requireVerdict(t, privateTargetPath, "used")
		s.copyPairs(privateTargetPath, "photos/client/copy.png")
		s.runScan()
		s.movePairs(privateTargetPath, "styles/open/photos/moved.png")
		s.runScan()
		s.movePairs("styles/open/photos/moved.png", privateTargetPath)
		s.requireVerdict(t, privateTargetPath, "used")
		s.movePairs(privateTargetPath, publicPath)
		s.requireVerdict(t, publicPath, "held OTHER_STYLE")
	}
}

func TestFirstPairsOfAnEmptyStyleAreAdditions(t *testing.T) {
	for expected, addPair := range map[string]func(*studio){
		"waiting NEW_DIRECTORY": func(s *studio) { s.addPairs(targetPath) },
		"held SAME_PHOTO":       func(s *studio) { s.copyPairs(clientPath, targetPath, redrawSketch) },
		"held POLICY": func(s *studio) {
			s.state.holdsAdditions = true
			s.addPairs(targetPath)
		},
	} {
		for _, hasDefaultStyle := range []bool{true, false} {
			s := newStudio(clientPath)
			s.definitions["client"] = []string{"photos/client"}
			s.runScan(func(scan *Scan) {
				scan.Styles = slices.DeleteFunc(scan.Styles, func(style Style) bool { return style.Name == "" && !hasDefaultStyle })
			})
			addPair(s)
			s.isPaused = true
			s.runScan()
			s.isPaused = false
			s.requireVerdict(t, targetPath, expected)
		}
	}
}

// holdOracle knows only the test's own operations. A restricted drawing has been drawn in the directory of the style vault, in a
// directory that came from there, or as an addition to a shared style under the policy. No operation releases one or shares vault.
type holdOracle struct {
	*studio
	random       *rand.Rand
	isRestricted map[string]bool
	// directories has the subdirectories of any layout. isVaultDirectory marks those that came from vault with their pairs.
	directories      []string
	isVaultDirectory map[string]bool
	nameCount        int
}

func selectElement(random *rand.Rand, values []string) string {
	return values[random.IntN(len(values))]
}

func (o *holdOracle) generateName() string {
	o.nameCount++
	return fmt.Sprint("n", o.nameCount)
}

func (o *holdOracle) listPaths(isSelected func(photoPath string) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.files)), func(photoPath string) bool { return !isSelected(photoPath) })
}

func (o *holdOracle) addDrawing(photoPath string, isRestricted bool) {
	o.files[photoPath] = testPair{drawing: o.generateName(), photo: o.generateName()}
	o.isRestricted[o.files[photoPath].drawing] = isRestricted || (o.state.holdsAdditions && o.isShared(o.findStyleName(photoPath)))
}

func (o *holdOracle) renameDirectory(source, target string) {
	o.movePairs(source, target)
	for index, directory := range o.directories {
		if isAtOrBelow(directory, source) {
			o.directories[index] = target + directory[len(source):]
			o.isVaultDirectory[o.directories[index]] = o.isVaultDirectory[directory]
		}
	}
}

func (o *holdOracle) applyRandomOperation() {
	directory := selectElement(o.random, o.directories)
	openPaths := o.listPaths(func(photoPath string) bool { // A style that loses every pair becomes a new, private one.
		return o.isUsed(photoPath) && !o.isRestricted[o.files[photoPath].drawing] && path.Base(photoPath) != "anchor"
	})
	switch operation := o.random.IntN(10); {
	case operation == 0: // A directory of vault is moved by mistake.
		source, target := "styles/vault/photos/"+o.generateName(), path.Dir(directory)+"/"+o.generateName()
		o.addDrawing(source+"/"+o.generateName(), true)
		o.runScan()
		if o.movePairs(source, target); o.isShared(o.findStyleName(target)) {
			o.directories, o.isVaultDirectory[target] = append(o.directories, target), true
		} else {
			o.deletePairs(target) // A private style takes any pair that is not held.
		}
	case operation <= 2:
		o.addDrawing(path.Join(directory, selectElement(o.random, []string{"", "fitting"}), o.generateName()), o.isVaultDirectory[directory])
	case operation == 3 && len(openPaths) > 0:
		o.copyPairs(selectElement(o.random, openPaths), directory+"/"+o.generateName())
	case operation == 4 && len(openPaths) > 0: // A scanner reuses the name of a deleted pair.
		photoPath := selectElement(o.random, openPaths)
		o.deletePairs(photoPath)
		o.runScan()
		o.addDrawing(photoPath, false)
	case operation == 5:
		o.addStyle(o.generateName(), selectElement(o.random, []string{directory, directory + "/fitting"}))
	case operation == 6 && len(o.definitions) > 0:
		o.removeStyle(selectElement(o.random, slices.Sorted(maps.Keys(o.definitions))))
	case operation == 7:
		if name := getLayoutRoot(directory); name != "" {
			o.renameDirectory("styles/"+name, "styles/"+o.generateName())
		} else {
			o.renameDirectory(directory, "photos/"+o.generateName())
		}
	case operation == 8:
		o.sharing[o.findStyleName(directory)] = sharedWithAll
	default:
		o.now = o.now.Add(NewDirectoryDelay)
	}
}

func TestNoStyleCommandOrFileChangeEndsAHold(t *testing.T) {
	t.Parallel()
	restrictedCount := 0
	for seed := range uint64(sequenceCount) {
		o := &holdOracle{
			studio: newStudio("styles/vault/photos/anchor", "styles/open/photos/anchor", "styles/open/photos/a/first"), random: rand.New(rand.NewPCG(seed, 1)),
			isRestricted: map[string]bool{}, directories: []string{"photos/a", "photos/b", "styles/open/photos/a"}, isVaultDirectory: map[string]bool{},
		}
		if o.sharing["open"] = sharedWithAll; seed%3 > 0 { // Otherwise the default style starts empty.
			o.addPairs("photos/a/second", "photos/b/third")
		}
		o.runScan()
		o.state.holdsAdditions = seed%2 == 0
		for step := range stepCount {
			o.applyRandomOperation()
			o.isPaused = o.random.IntN(2) == 0 // A real scan precedes the decoding.
			o.runScan()
			o.isPaused = false
			o.runScan()
			for _, photoPath := range o.listPaths(func(photoPath string) bool { return o.isRestricted[o.files[photoPath].drawing] }) {
				restrictedCount++
				require.False(t, o.isUsed(photoPath) && o.isShared(o.findStyleName(photoPath)), "seed %d, step %d: %s is shared", seed, step, photoPath)
			}
		}
	}
	require.Greater(t, restrictedCount, sequenceCount*stepCount)
}

// The migration from release 88e3997 knows no path of an assigned pair.
func TestMigratedPairsOwnTheirDirectory(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		s := startStudio()
		s.movePairs(secretPath, "photos/main/secret.png")
		s.runScan()
		for _, assignments := range s.state.assignments {
			for _, assignment := range assignments {
				if assignment.GetStatus() == statusAssigned {
					assignment.Locations[0].PhotoPath, assignment.Locations[0].PhotoDigest = "", nil
				}
			}
		}
		s.addPairs(targetPath)
		s.isPaused, s.isDecoded = isPaused, map[testPair]bool{}
		s.runScan()
		s.isPaused = false
		s.requireVerdict(t, targetPath, "used")
		s.requireVerdict(t, "photos/main/secret.png", "held OTHER_STYLE")
	}
}

func TestEditedCopyOfAHeldPairIsHeldInAPrivateStyle(t *testing.T) {
	const copyPath = "styles/maria/photos/copy.png"
	for name, test := range map[string]struct {
		changes             []func(*testPair)
		isDeleted           bool
		photoPath, expected string
	}{
		"edited sketch":            {[]func(*testPair){editSketch}, false, copyPath, "held OTHER_STYLE"},
		"resembling sketch":        {[]func(*testPair){editSketch, replacePhoto}, false, copyPath, "held OTHER_STYLE"},
		"same photo":               {[]func(*testPair){redrawSketch}, false, copyPath, "held OTHER_STYLE"},
		"unrelated pair":           {[]func(*testPair){redrawSketch, replacePhoto}, false, copyPath, "used"},
		"copy in its origin":       {[]func(*testPair){editSketch}, false, privateTargetPath, "used"},
		"edit of a deleted sketch": {[]func(*testPair){editSketch}, true, copyPath, "held OTHER_STYLE"},
	} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", isPaused), func(t *testing.T) {
				s := startStudio()
				s.movePairs(secretPath, targetPath)
				s.runScan()
				pair := s.files[targetPath]
				if test.isDeleted {
					s.deletePairs(targetPath)
				}
				s.runScan()
				s.files[test.photoPath], s.isPaused, s.now = pair, isPaused, s.now.Add(2*maxMoveDuration)
				s.movePairs(test.photoPath, test.photoPath, test.changes...)
				s.runScan()
				s.sharing["maria"], s.isPaused = sharedWithAll, false
				s.requireVerdict(t, test.photoPath, test.expected)
				s.releasePair(test.photoPath)
				s.requireVerdict(t, test.photoPath, "used")
			})
		}
	}
}

func TestPrivateStyleKeepsItsOwnTracingOfAHeldPhoto(t *testing.T) {
	const tracingPath = "styles/maria/photos/tracing.png"
	s := startStudio()
	s.copyPairs(secretPath, tracingPath, redrawSketch)
	s.isPaused = true
	s.runScan()
	s.movePairs(secretPath, targetPath)
	s.requireVerdict(t, targetPath, "held OTHER_STYLE")
	s.isPaused = false
	s.requireVerdict(t, tracingPath, "used")
	s.movePairs(tracingPath, tracingPath, editSketch)
	s.requireVerdict(t, tracingPath, "used")
}

func TestEditOfAReleasedCopyNeedsNoSecondRelease(t *testing.T) {
	const copyPath = "styles/maria/photos/copy.png"
	s := startStudio()
	s.movePairs(secretPath, targetPath)
	s.runScan()
	s.copyPairs(targetPath, copyPath, editSketch)
	s.releasePair(copyPath)
	s.movePairs(copyPath, copyPath, editSketch)
	s.requireVerdict(t, copyPath, "used")
}
