package membership

import (
	"fmt"
	"testing"
)

// A redrawn sketch stands for a tracing of a private pair's photo, or for an edit that has no resemblance.
func TestDirectoryOfCopiesHoldsItsOtherFirstPairs(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		copyCount, redrawnCount int
		expected                string
	}{{0, 6, "used"}, {3, 1, "used"}, {5, 6, "used"}, {4, 3, "held HELD_DIRECTORY"}} {
		for _, isDecodedLate := range []bool{false, true} {
			t.Run(fmt.Sprint(testCase, isDecodedLate), func(t *testing.T) {
				t.Parallel()
				s, lastPath := newStudio(publicPath), ""
				for index := range testCase.copyCount + testCase.redrawnCount {
					source, change := fmt.Sprintf("styles/anna/photos/%d.png", index), editSketch
					if lastPath = fmt.Sprintf("photos/%d.png", index); index >= testCase.copyCount {
						change = redrawSketch
					}
					s.addPairs(source)
					s.copyPairs(source, lastPath, change)
				}
				if s.isPaused = true; isDecodedLate {
					for photoPath, pair := range s.files {
						s.isDecoded[pair] = photoPath != lastPath
					}
					s.runScan(func(scan *Scan) { scan.Styles[0].SamplePairCount = 1 })
				}
				s.isPaused = false
				s.runScan()
				s.requireVerdict(t, lastPath, testCase.expected)
				s.requireVerdict(t, publicPath, "used")
				s.addPairs("photos/added.png")
				s.releasePair(lastPath)
				s.requireVerdict(t, lastPath, "used")
				s.requireVerdict(t, "photos/added.png", testCase.expected)
			})
		}
	}
}
