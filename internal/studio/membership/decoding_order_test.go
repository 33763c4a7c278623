package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type imageFile struct {
	photoPath string
	isSketch  bool
}

// hideDigests returns a change of a scan in which files await their decoding.
func hideDigests(files []imageFile) func(*Scan) {
	return func(scan *Scan) {
		for _, style := range scan.Styles {
			for index := range style.Pairs {
				pair := &style.Pairs[index]
				if slices.Contains(files, imageFile{pair.Path, true}) {
					pair.SketchDigest, pair.Signature, pair.IsPending = "", nil, true
				}
				if slices.Contains(files, imageFile{pair.Path, false}) {
					pair.PhotoDigest, pair.IsPending = "", true
				}
			}
		}
	}
}

func listPermutations(files []imageFile) (permutations [][]imageFile) {
	if len(files) == 1 {
		return [][]imageFile{files}
	}
	for index, first := range files {
		for _, rest := range listPermutations(slices.Concat(files[:index], files[index+1:])) {
			permutations = append(permutations, append([]imageFile{first}, rest...))
		}
	}
	return permutations
}

func TestCopiesOfAHeldPairAreHeldInEveryOrderOfDecoding(t *testing.T) {
	const firstPath, secondPath, otherStylePath = "styles/maria/photos/first.png", "styles/maria/photos/second.png", "styles/nina/photos/second.png"
	type changes []func(*testPair)
	for name, test := range map[string]struct {
		firstChanges, secondChanges changes
		secondPath                  string
		// isSharedEarly shares the style between the two copies.
		isSharedEarly bool
	}{
		"two tracings":                {changes{redrawSketch}, changes{redrawSketch, redrawSketch}, secondPath, false},
		"two edits":                   {changes{editSketch}, changes{editSketch, editSketch, replacePhoto}, secondPath, false},
		"one tracing in two styles":   {changes{redrawSketch}, changes{redrawSketch, changeMetadata}, otherStylePath, false},
		"one file in two styles":      {changes{redrawSketch}, changes{redrawSketch}, otherStylePath, false},
		"two files of one tracing":    {changes{redrawSketch}, changes{redrawSketch, changeMetadata}, secondPath, false},
		"a tracing after the sharing": {changes{redrawSketch}, changes{redrawSketch, redrawSketch}, secondPath, true},
	} {
		for _, order := range listPermutations([]imageFile{{firstPath, true}, {firstPath, false}, {test.secondPath, true}, {test.secondPath, false}}) {
			t.Run(fmt.Sprint(name, order), func(t *testing.T) {
				s := startStudio()
				s.addPairs("styles/maria/photos/own.png")
				s.movePairs(secretPath, targetPath)
				s.runScan()
				s.copyPairs(targetPath, firstPath, test.firstChanges...)
				if test.isSharedEarly {
					s.runScan(hideDigests(order))
					s.sharing["maria"] = sharedWithAll
				}
				s.copyPairs(targetPath, test.secondPath, test.secondChanges...)
				for decodedCount := range len(order) + 1 {
					s.runScan(hideDigests(order[decodedCount:]))
				}
				s.sharing["maria"], s.sharing["nina"] = sharedWithAll, sharedWithAll
				if s.runScan(); s.verdicts[firstPath].Outcome != Held || s.verdicts[test.secondPath].Outcome != Held {
					t.Fatalf("expected two holds, got %+v and %+v", s.verdicts[firstPath], s.verdicts[test.secondPath])
				}
			})
		}
	}
}

func TestNewPairWaitsForTheSignatureThatAnEarlierReleaseOmitted(t *testing.T) {
	s := newStudio(publicPath, secretPath)
	s.runScan(func(scan *Scan) {
		for _, style := range scan.Styles {
			style.Pairs[0].Signature = nil
		}
	})
	s.copyPairs(secretPath, targetPath, editSketch, replacePhoto)
	s.runScan(hideDigests([]imageFile{{secretPath, true}}))
	require.False(t, s.isUsed(targetPath))
	s.requireVerdict(t, targetPath, "held RESEMBLANCE")
}
