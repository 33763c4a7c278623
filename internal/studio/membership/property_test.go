package membership

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const sequenceCount, stepCount = 400, 30

// simulation changes a studio at random. It never releases a pair, removes a style or widens a style's sharing.
type simulation struct {
	*studio
	random *rand.Rand
}

var (
	testRoots       = []string{"photos", "styles/open/photos", "styles/partner/photos", "styles/closed/photos"}
	testDirectories = []string{"a", "a/x", "b", "c"}
)

func newSimulation(seed uint64) *simulation {
	s := &simulation{newStudio(), rand.New(rand.NewPCG(seed, 0))}
	for _, root := range testRoots {
		s.addPairs(root + "/anchor.png") // A style that loses every pair counts as renamed.
		for _, directory := range testDirectories {
			s.addPairs(root + "/" + directory + "/0.png")
		}
	}
	s.addPairs("photos/season/anchor.png")
	s.definitions = map[string][]string{"season": {"photos/a", "photos/season"}, "client": {"photos/a/x", "photos/b"}}
	s.sharing["open"], s.sharing["season"], s.sharing["partner"] = sharedWithAll, sharedWithAll, &apiv1.Sharing{Studios: []string{"milan"}}
	return s
}

func (s *simulation) selectValue(values ...string) string { return values[s.random.IntN(len(values))] }

func (s *simulation) selectDirectory() string {
	return s.selectValue(testRoots...) + "/" + s.selectValue(testDirectories...)
}

func (s *simulation) applyRandomChange() {
	source, target := s.selectDirectory(), s.selectDirectory()
	newPath := fmt.Sprintf("%s/%d.png", target, s.random.IntN(3))
	if s.random.IntN(2) == 0 {
		source, target = fmt.Sprintf("%s/%d.png", source, s.random.IntN(3)), newPath
	}
	// Nothing identifies a changed copy of files that have never been decoded.
	isDecoded := !slices.ContainsFunc(slices.Collect(maps.Values(s.files)), func(pair testPair) bool { return !s.isDecoded[pair] })
	changes := slices.DeleteFunc([]func(*testPair){changeMetadata, replacePhoto}, func(func(*testPair)) bool {
		return s.random.IntN(3) > 0 || !isDecoded
	})
	switch s.random.IntN(9) {
	case 0:
		s.addPairs(newPath)
	case 1:
		s.deletePairs(source)
	case 2:
		s.definitions[s.selectValue("client", "third")] = []string{s.selectDirectory()}
	case 3:
		s.definitions["season"] = []string{s.selectDirectory(), "photos/season"}
	case 4:
		s.isPaused, s.isOffline = s.random.IntN(3) == 0, s.random.IntN(3) == 0
		s.now = s.now.Add(NewDirectoryDelay)
	case 5, 6:
		s.copyPairs(source, target, changes...)
	default:
		s.movePairs(source, target, changes...)
	}
}

// interruptSharing makes a style private for one scan, if none of its pairs waits: a private style takes those.
func (s *simulation) interruptSharing() {
	name := s.selectValue("", "open", "season")
	sharing := s.sharing[name]
	if !slices.ContainsFunc(s.decision.Verdicts[name], func(verdict Verdict) bool { return verdict.Outcome == Waiting || verdict.Outcome == Admitted }) {
		delete(s.sharing, name)
		s.runScan()
		s.sharing[name] = sharing
	}
}

// A sketch's recipients are those of the most widely shared style that used it in the last scan in which any did.
func TestNoFileChangeAddsARecipient(t *testing.T) {
	t.Parallel()
	for seed := range uint64(sequenceCount) {
		s, allowed := newSimulation(seed), map[string]*apiv1.Sharing{}
		for step := range stepCount {
			s.runScan()
			widest := map[string]*apiv1.Sharing{}
			for photoPath, pair := range s.files {
				if !s.isUsed(photoPath) {
					continue
				}
				sharing := s.sharing[s.findStyleName(photoPath)]
				if limit, isKnown := allowed[pair.drawing]; isKnown && sharing.IsWiderThan(limit) {
					t.Fatalf("seed %d, step %d: %s shares the drawing %s with an additional recipient", seed, step, photoPath, pair.drawing)
				}
				if !widest[pair.drawing].IsWiderThan(sharing) {
					widest[pair.drawing] = sharing
				}
			}
			for _, pair := range s.files { // An undecoded copy may turn out to be unchanged, and then stays in its style.
				if _, isKnown := allowed[pair.drawing]; isKnown && !s.isDecoded[pair] {
					delete(widest, pair.drawing)
				}
			}
			maps.Copy(allowed, widest)
			if step%4 == 0 {
				s.interruptSharing()
			}
			for range 1 + s.random.IntN(2) {
				s.applyRandomChange()
			}
		}
	}
}

func TestNoFileChangeSharesAPrivatePhoto(t *testing.T) {
	t.Parallel()
	const privatePath = "styles/vault/photos/secret.png"
	for seed := range uint64(sequenceCount / 2) {
		s := newSimulation(seed)
		s.addPairs(privatePath)
		for step := range stepCount {
			s.runScan()
			for photoPath, pair := range s.files {
				isShared := s.isUsed(photoPath) && s.isShared(s.findStyleName(photoPath))
				require.False(t, isShared && pair.photo == s.files[privatePath].photo, "seed %d, step %d: %s", seed, step, photoPath)
			}
			s.interruptSharing()
			s.applyRandomChange()
			s.copyPairs(s.selectDirectory(), s.selectDirectory(), s.takePhoto(privatePath))
		}
	}
}

func TestNewDrawingIsSharedAfterAnyHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(sequenceCount / 4) {
		s, hasLostUndecodedPair := newSimulation(seed), false
		for range stepCount {
			s.runScan()
			scanned := maps.Clone(s.files)
			s.applyRandomChange()
			for photoPath, pair := range scanned {
				hasLostUndecodedPair = hasLostUndecodedPair || !s.isDecoded[pair] && s.files[photoPath] != pair
			}
		}
		s.isPaused, s.isOffline = false, false
		if hasLostUndecodedPair { // For fileNameRetention, a new drawing may be a copy of that pair.
			s.runScan()
			s.now = s.now.Add(fileNameRetention)
		}
		s.addPairs("styles/open/photos/new.png")
		s.runScan()
		s.requireVerdict(t, "styles/open/photos/new.png", "used")
	}
}

func listPhotosInUse(state *State, styleName string) (digests []string) {
	for _, key := range state.listKeysInUse(styleName) {
		for _, location := range state.findAssignment(key, state.findStyleID(styleName)).GetLocations() {
			digests = append(digests, string(location.GetPhotoDigest()))
		}
	}
	return digests
}

// The stale home has missed some scans, and takes every style for private.
func TestRestrictionOfAStaleHomeAdmitsNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(sequenceCount / 4) {
		s := newSimulation(seed)
		states := []*State{s.state}
		for range stepCount {
			s.runScan()
			states = append(states, s.state)
			s.applyRandomChange()
			scan := s.buildScan()
			scan.Sharing = &apiv1.Sharing{}
			restriction := Decide(states[s.random.IntN(len(states))], scan).Restriction
			if restriction == nil {
				continue
			}
			restriction.Sketches = nil // They change keys, and no style's pairs.
			builder := NewBuilder(s.state)
			builder.Apply(restriction, false, s.isShared)
			for name := range s.sharing {
				require.Subset(t, s.state.listKeysInUse(name), builder.Build().listKeysInUse(name), "seed %d", seed)
				require.Subset(t, listPhotosInUse(s.state, name), listPhotosInUse(builder.Build(), name), "seed %d", seed)
			}
		}
	}
}
