package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestListingHasTheReportAndTheStandingDeposits(t *testing.T) {
	f := newDepositFixture(t)
	f.storeDeposit("a", 9) // It supersedes the first.
	f.requireApplied(&statepb.Command{Studio: "a", Operation: &statepb.Command_ReportAgent{ReportAgent: &apiv1.AgentReport{Release: "v2\x1b"}}})
	studios, _, err := f.machine.ListStudioPage(f.store, nil)
	require.NoError(t, err)
	require.Equal(t, "v2 ", studios[0].DescribeRelease())
	require.EqualValues(t, 1, studios[0].Agent.StandingDepositCount)
	require.Zero(t, studios[3].Agent.StandingDepositCount)
	studios[0].ProtocolVersion = 2
	require.Equal(t, "88e3997 or earlier", studios[0].DescribeRelease())
}
