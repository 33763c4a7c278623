package terms_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestRebuiltHomeRefreshesWithTheRequestedWeights(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	restoreHome := paris.backUpHome()
	paris.completeMix("first", listShares(0.6))
	paris.refreshUnder(lagos, &apiv1.Terms{MaxSharePercent: 10}, "first", "second")
	paris.startHome(restoreHome())
	coordinatortest.WaitUntil(t, "the home lists both mixes", func() bool {
		return len(studiotest.CallMethod(t, paris.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes()) == 2
	})
	refreshed := paris.refreshUnder(lagos, &apiv1.Terms{}, "second", "third")
	require.InDelta(t, 0.6, refreshed.GetStyles()[1].GetWeight(), apiv1.ShareTolerance)
}
