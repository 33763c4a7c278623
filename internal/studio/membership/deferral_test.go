package membership

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// runLazyScan decodes a deferred pair only by chance, and every other pair in a second scan.
func (s *studio) runLazyScan(random *rand.Rand) (deferredCount int) {
	setSampleSize := func(scan *Scan) {
		for index := range scan.Styles {
			scan.Styles[index].SamplePairCount = 1
		}
	}
	s.isPaused = true
	s.runScan(setSampleSize)
	for _, photoPath := range slices.Sorted(maps.Keys(s.files)) {
		if !s.verdicts[photoPath].IsDeferred || (Consent{Sharing: s.sharing[s.findStyleName(photoPath)]}).IsRestricted() || random.IntN(8) == 0 {
			s.isDecoded[s.files[photoPath]] = true
		} else {
			deferredCount++
		}
	}
	s.runScan(setSampleSize)
	return deferredCount
}

// The first pairs of a style that is shared with all include copies of restricted drawings.
func TestLateDecodingSharesNoRestrictedDrawing(t *testing.T) {
	t.Parallel()
	deferredCount := 0
	for seed := range uint64(sequenceCount / 4) {
		s, isRestricted := newSimulation(seed), map[string]bool{}
		for _, root := range []string{"styles/closed/photos", "styles/partner/photos"} {
			s.copyPairs(root+"/a", "styles/open/photos/"+root, changeMetadata)
		}
		for _, root := range testRoots[2:] {
			isRestricted[s.files[root+"/a/0.png"].drawing], isRestricted[s.files[root+"/a/x/0.png"].drawing] = true, true
		}
		for step := range stepCount {
			deferredCount += s.runLazyScan(s.random)
			for photoPath, pair := range s.files {
				isWidelyUsed := s.isUsed(photoPath) && !(Consent{Sharing: s.sharing[s.findStyleName(photoPath)]}).IsRestricted()
				require.False(t, isWidelyUsed && isRestricted[pair.drawing], "seed %d, step %d: %s", seed, step, photoPath)
			}
			source := s.selectDirectory()
			s.applyRandomChange()
			s.copyPairs(source, s.selectDirectory(), changeMetadata)
		}
	}
	require.Greater(t, deferredCount, 5*sequenceCount)
}

func TestUndecodedSketchThatDisappearsHoldsAdditions(t *testing.T) {
	t.Parallel()
	const convertedPath, earlierPath = "photos/main/converted.tif", "photos/main/earlier.png"
	for name, testCase := range map[string]struct {
		change   func(*studio)
		expected string
	}{
		"converted and moved": {func(s *studio) { s.movePairs(secretPath, convertedPath, changeMetadata) }, "held UNDECODED_ORIGIN"},
		"copied and deleted later": {func(s *studio) {
			s.copyPairs(secretPath, convertedPath, changeMetadata)
			s.runScan()
			s.deletePairs(secretPath)
		}, "held UNDECODED_ORIGIN"},
		"deleted long ago": {func(s *studio) {
			s.deletePairs(secretPath)
			s.runScan()
			s.now = s.now.Add(fileNameRetention)
			s.addPairs(convertedPath)
		}, "used"},
		"completely written": {func(s *studio) {
			s.copyPairs(secretPath, secretPath, editSketch)
			s.addPairs(convertedPath)
		}, "used"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStudio(publicPath, "styles/anna/photos/anchor.png")
			s.sharing["anna"] = sharedWithAll
			s.runScan()
			s.isPaused = true
			s.addPairs(secretPath, earlierPath)
			s.runScan()
			delete(s.sharing, "anna")
			testCase.change(s)
			s.runScan()
			s.isPaused = false
			s.runScan()
			s.requireVerdict(t, convertedPath, testCase.expected)
			s.requireVerdict(t, earlierPath, "used")
			s.releasePair(convertedPath)
			s.requireVerdict(t, convertedPath, "used")
		})
	}
}

// Both styles are shared with all, so nothing has caused the deleted pair to be decoded.
func TestDeletedUndecodedPairIsHeldInAnotherStyle(t *testing.T) {
	t.Parallel()
	const convertedPath = "photos/main/secret.tif"
	for name, testCase := range map[string]struct {
		// change precedes a scan, after which the pair is saved again at path.
		change         func(*studio)
		path, expected string
	}{
		"deleted":              {func(s *studio) { s.deletePairs(secretPath) }, convertedPath, "held UNDECODED_ORIGIN"},
		"deleted and renamed":  {func(s *studio) { s.deletePairs(secretPath) }, "photos/main/renamed.tif", "held UNDECODED_ORIGIN"},
		"deleted and returned": {func(s *studio) { s.deletePairs(secretPath) }, path.Dir(secretPath) + "/secret.tif", "used"},
		"present":              {func(*studio) {}, convertedPath, "used"},
		"moved":                {func(s *studio) { s.movePairs(secretPath, convertedPath, changeMetadata) }, convertedPath, "used"},
		"deleted long ago": {func(s *studio) {
			s.deletePairs(secretPath)
			s.runScan()
			s.now = s.now.Add(fileNameRetention)
		}, convertedPath, "used"},
		"deleted, withdrawn and renamed": {func(s *studio) {
			s.deletePairs(secretPath)
			s.runScan()
			delete(s.sharing, "anna")
		}, "photos/main/renamed.tif", "held UNDECODED_ORIGIN"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStudio(publicPath, "styles/anna/photos/anchor.png")
			s.sharing["anna"] = sharedWithAll
			s.runScan()
			s.isPaused = true
			s.addPairs(secretPath)
			s.runScan()
			require.True(t, s.verdicts[secretPath].IsDeferred)
			pair := s.files[secretPath]
			changeMetadata(&pair)
			testCase.change(s)
			s.runScan()
			s.files[testCase.path] = pair
			s.runScan()
			s.isDecoded[pair] = true
			s.runScan()
			s.requireVerdict(t, testCase.path, testCase.expected)
			s.releasePair(testCase.path)
			s.requireVerdict(t, testCase.path, "used")
		})
	}
}
