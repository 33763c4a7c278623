package membership

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A log that has other IDs for the same files must give the verdicts of one that has always had the present IDs.
func TestReplacingFormerIDsChangesNoVerdict(t *testing.T) {
	const idOffset = 12345
	useNewIDs := func(scan *Scan) {
		for _, style := range scan.Styles {
			for index := range style.Pairs {
				pair := &style.Pairs[index]
				pair.ContentID, pair.FormerIDs[0] = pair.ContentID+idOffset, pair.ContentID
			}
		}
	}
	for seed := range uint64(200) {
		random, upgraded, control := rand.New(rand.NewPCG(seed, 0)), newStudio(publicPath), newStudio(publicPath)
		createPath := func() string {
			return fmt.Sprint([]string{"photos/", "styles/client/photos/"}[random.IntN(2)], random.IntN(4), ".png")
		}
		for range 8 {
			action, source, target, isPaused := random.IntN(3), createPath(), createPath(), random.IntN(2) == 0
			for _, s := range []*studio{upgraded, control} {
				[]func(){func() { s.addPairs(source) }, func() { s.copyPairs(source, target) }, func() { s.movePairs(source, target) }}[action]()
				s.isPaused = isPaused
				s.runScan()
			}
		}
		for _, isPaused := range []bool{true, true, false, false} {
			upgraded.isPaused, control.isPaused = isPaused, isPaused
			upgraded.runScan(useNewIDs)
			control.runScan()
			for photoPath, expected := range control.verdicts {
				require.Equal(t, expected.Outcome, upgraded.verdicts[photoPath].Outcome, "seed %d: %s", seed, photoPath)
			}
			require.Len(t, upgraded.decision.LostContentIDs, len(control.decision.LostContentIDs), "seed %d", seed)
			require.Len(t, upgraded.decision.Widenings, len(control.decision.Widenings), "seed %d", seed)
		}
		require.Equal(t, control.decision.Restriction == nil, upgraded.decision.Restriction == nil, "seed %d", seed)
	}
}

func TestPathsAreComparedAsInPairing(t *testing.T) {
	require.Equal(t, foldPath("photos/Stra\u00dfe/Caf\u00e9.png"), foldPath("PHOTOS/STRASSE/cafe\u0301.tif"))
}
