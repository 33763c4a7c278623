package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestStatusNamesALaterStyleInPreparationAndAnOutage(t *testing.T) {
	for isConnected, expected := range map[bool]string{true: "\n", false: "; connecting to the coordinator\n"} {
		var output strings.Builder
		require.NoError(t, printAgentStatus(&output, &apiv1.AgentStatus{
			IsConnected: isConnected, Styles: []*apiv1.LocalStyle{{Revision: 7}, {Name: "anna", Activity: "import is at 0%"}},
		}))
		require.Contains(t, output.String(), "preparing the style anna: its import is at 0%"+expected)
		require.NotContains(t, output.String(), "starting")
	}
}

func TestStatusNamesAnUnconfirmedRestriction(t *testing.T) {
	for _, isUnconfirmed := range []bool{true, false} {
		var output strings.Builder
		require.NoError(t, printAgentStatus(&output, &apiv1.AgentStatus{HasUnconfirmedRestriction: isUnconfirmed}))
		require.Equal(t, isUnconfirmed, strings.Contains(output.String(), "partners can still use the deposits"))
	}
}
