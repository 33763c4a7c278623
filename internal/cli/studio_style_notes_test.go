package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestStyleListCallsNoEarlierRevisionASample(t *testing.T) {
	for activity, isSample := range map[string]bool{"": true, "training is at 10%": false} {
		var output strings.Builder
		style := &apiv1.LocalStyle{PairCount: 310, TrainedPairCount: 256, Activity: activity}
		require.NoError(t, printStyles(&output, &apiv1.ListStylesResponse{Styles: []*apiv1.LocalStyle{style}}))
		require.Equal(t, isSample, strings.Contains(output.String(), "a sample of"), output.String())
	}
}

func TestStyleWithoutAnAgentHasNoPairCount(t *testing.T) {
	var output strings.Builder
	style := &apiv1.LocalStyle{Name: "flats", PairCount: 1, Activity: agentclient.ActivityWaitingForAgent}
	require.NoError(t, printStyles(&output, &apiv1.ListStylesResponse{Styles: []*apiv1.LocalStyle{style}}))
	require.Regexp(t, `flats +- +- +none +waiting for the agent`, output.String())
}
