package terms_test

import (
	"fmt"
	"math"
	"testing"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestKnownBugRebuiltHomeRefreshesWithTheLoweredWeights(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	restoreHome := paris.backUpHome()
	paris.completeMix("first", listShares(0.6))
	paris.refreshUnder(lagos, &apiv1.Terms{MaxSharePercent: 10}, "first", "second")
	paris.startHome(restoreHome())
	coordinatortest.WaitUntil(t, "the home lists both mixes", func() bool {
		return len(studiotest.CallMethod(t, paris.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes()) == 2
	})
	var violation error
	if weight := paris.refreshUnder(lagos, &apiv1.Terms{}, "second", "third").GetStyles()[1].GetWeight(); math.Abs(weight-0.6) > apiv1.ShareTolerance {
		violation = fmt.Errorf("the refresh has the weight %g, expected the requested 0.6", weight)
	}
	knownbug.ExpectFailure(t, "rebuilt-weights", violation)
}
