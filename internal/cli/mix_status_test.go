package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRoundCountsOmitAnUnknownPlan(t *testing.T) {
	status := &apiv1.MixStatus{Version: 5, RefusedRoundCount: 1}
	require.Equal(t, "5 committed, 1 refused", formatRoundCounts(status, 0))
	require.Equal(t, "4 committed of 4 planned, 1 more for late members, 1 refused", formatRoundCounts(status, 4))
}
