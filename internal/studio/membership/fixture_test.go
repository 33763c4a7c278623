package membership

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
)

// testPair is the content of two files. Sketches with one drawing and different edits resemble each other.
type testPair struct {
	drawing, photo          string
	editCount, rewriteCount int
}

// studio is a data set and a decision log in memory.
type studio struct {
	files       map[string]testPair
	definitions map[string][]string
	sharing     map[string]*apiv1.Sharing
	state       *State
	now         time.Time
	// isDecoded is the set of the contents that have been decoded. It grows unless isPaused is set.
	isDecoded           map[testPair]bool
	isPaused, isOffline bool
	// decision and verdicts, which is by path, are those of the latest scan.
	decision *Decision
	verdicts map[string]Verdict
}

var sharedWithAll = &apiv1.Sharing{IsSharedWithAll: true}

// newStudio returns a studio with a shared default style, and a new drawing at each of paths.
func newStudio(paths ...string) *studio {
	s := &studio{
		files: map[string]testPair{}, definitions: map[string][]string{}, sharing: map[string]*apiv1.Sharing{"": sharedWithAll},
		state: &State{}, now: time.Unix(1e9, 0), isDecoded: map[testPair]bool{},
	}
	s.addPairs(paths...)
	return s
}

func (s *studio) addPairs(paths ...string) {
	for _, name := range paths {
		s.files[name] = testPair{drawing: fmt.Sprint(name, s.now.Unix()), photo: fmt.Sprint(name, s.now.Unix())}
	}
}

// copyPairs copies the file or the directory at source, and applies each of changes to the copies.
func (s *studio) copyPairs(source, target string, changes ...func(*testPair)) {
	for name, pair := range maps.Clone(s.files) {
		if isAtOrBelow(name, source) {
			for _, change := range changes {
				change(&pair)
			}
			s.files[target+name[len(source):]] = pair
		}
	}
}

func (s *studio) deletePairs(source string) {
	maps.DeleteFunc(s.files, func(name string, _ testPair) bool { return isAtOrBelow(name, source) })
}

func (s *studio) movePairs(source, target string, changes ...func(*testPair)) {
	s.copyPairs(source, "temporary", changes...)
	s.deletePairs(source)
	s.copyPairs("temporary", target)
	s.deletePairs("temporary")
}

func isAtOrBelow(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

func changeMetadata(pair *testPair) { pair.rewriteCount++ }
func editSketch(pair *testPair)     { pair.editCount++ }
func redrawSketch(pair *testPair)   { pair.drawing += "redrawn" }
func replacePhoto(pair *testPair)   { pair.photo += "replaced" }

// takePhoto returns a change that gives a pair the photo at photoPath.
func (s *studio) takePhoto(photoPath string) func(*testPair) {
	photo := s.files[photoPath].photo
	return func(pair *testPair) { pair.photo = photo }
}

// findStyleName returns the style that a path proposes.
func (s *studio) findStyleName(photoPath string) string {
	styleName, longestLine := getLayoutRoot(photoPath), ""
	for _, name := range slices.Sorted(maps.Keys(s.definitions)) {
		for _, line := range s.definitions[name] {
			if isAtOrBelow(photoPath, line) && len(line) > len(longestLine) {
				styleName, longestLine = name, line
			}
		}
	}
	return styleName
}

func hashValues(values ...any) [sha256.Size]byte { return sha256.Sum256(fmt.Appendln(nil, values...)) }

func createSignature(drawing string) *resemblance.Signature {
	encoded := make([]byte, binary.Size(resemblance.Signature{}))
	_, _ = rand.NewChaCha8(hashValues(drawing)).Read(encoded)
	return resemblance.DecodeSignature(encoded)
}

func (s *studio) buildScan() *Scan {
	scan, pairsByStyle := &Scan{Time: s.now, Sharing: s.sharing[""].CloneVT()}, map[string][]Pair{"": nil}
	if scan.Sharing == nil {
		scan.Sharing = &apiv1.Sharing{}
	}
	for name, sharing := range s.sharing {
		scan.Sharing.Styles = append(scan.Sharing.Styles, &apiv1.StyleSharing{Style: name, Sharing: sharing})
	}
	paths := slices.Sorted(maps.Keys(s.files))
	for _, name := range paths {
		content := s.files[name]
		contentHash, sketch, photo := hashValues(content), hashValues(content.drawing, content.editCount), hashValues(content.photo)
		s.isDecoded[content] = s.isDecoded[content] || !s.isPaused
		pair := Pair{Path: name, ContentID: binary.LittleEndian.Uint64(contentHash[:]), IsPending: !s.isDecoded[content]}
		if !pair.IsPending {
			pair.SketchDigest, pair.PhotoDigest, pair.Signature = string(sketch[:]), string(photo[:]), createSignature(content.drawing)
		}
		pairsByStyle[s.findStyleName(name)] = append(pairsByStyle[s.findStyleName(name)], pair)
	}
	var unmatchedNames []string
	for _, name := range slices.Sorted(maps.Keys(s.definitions)) {
		pairsByStyle[name] = slices.Clip(pairsByStyle[name])
		for _, line := range s.definitions[name] {
			if !slices.ContainsFunc(paths, func(photoPath string) bool { return isAtOrBelow(photoPath, line) }) {
				unmatchedNames = append(unmatchedNames, name)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(pairsByStyle)) {
		scan.Styles = append(scan.Styles, Style{
			Name: name, Pairs: pairsByStyle[name], IsDefinition: s.definitions[name] != nil, Lines: s.definitions[name],
			HasUnmatchedLine: slices.Contains(unmatchedNames, name),
		})
	}
	scan.Styles[0].UnmatchedInnerStyles = unmatchedNames
	return scan
}

func (s *studio) isShared(styleName string) bool { return s.sharing[styleName].IsShared() }

// runScan decides one scan, to which it first applies each of changes, and commits the records.
func (s *studio) runScan(changes ...func(*Scan)) {
	s.now = s.now.Add(time.Second)
	scan := s.buildScan()
	for _, change := range changes {
		change(scan)
	}
	s.decision, s.verdicts = Decide(s.state, scan), map[string]Verdict{}
	for _, name := range s.decision.WithdrawnStyles {
		delete(s.sharing, name)
	}
	builder := NewBuilder(s.state)
	builder.Apply(s.decision.Restriction, false, s.isShared)
	for _, style := range scan.Styles {
		if !s.isOffline {
			builder.Apply(s.decision.Widenings[style.Name], true, s.isShared)
		}
		for index, pair := range style.Pairs {
			s.verdicts[pair.Path] = s.decision.Verdicts[style.Name][index]
		}
	}
	s.state = builder.Build()
}

func (s *studio) runCommand(command Command) { s.runScan(func(scan *Scan) { scan.Command = command }) }

func (s *studio) addStyle(name string, lines ...string) {
	s.runScan()
	s.definitions[name] = lines
	s.runCommand(Command{AddedStyle: name})
}

func (s *studio) removeStyle(name string) {
	s.runScan()
	delete(s.definitions, name)
	s.runCommand(Command{RemovedStyle: name})
}

func (s *studio) releasePair(photoPath string) {
	s.runScan()
	s.runCommand(Command{ReleasedPaths: map[string]bool{photoPath: true}})
}

// isUsed reports whether the style that a path proposes may use its pair after the latest scan.
func (s *studio) isUsed(photoPath string) bool {
	return s.verdicts[photoPath].Outcome == Assigned || (s.verdicts[photoPath].Outcome == Admitted && !s.isOffline)
}
