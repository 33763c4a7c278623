package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestStyleListCallsNoEarlierRevisionASample(t *testing.T) {
	for activity, isSample := range map[string]bool{"": true, "training is at 10%": false} {
		var output strings.Builder
		style := &apiv1.LocalStyle{PairCount: 310, TrainedPairCount: 256, Activity: activity}
		require.NoError(t, printStyles(&output, &apiv1.ListStylesResponse{Styles: []*apiv1.LocalStyle{style}}))
		require.Equal(t, isSample, strings.Contains(output.String(), "a sample of"), output.String())
	}
}
