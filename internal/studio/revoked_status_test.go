package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestStatusOfARevokedStudioListsNoDeposit(t *testing.T) {
	s := newDepositScenario(t)
	s.addRequester("b")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	require.NoError(t, s.cluster.Admin.RevokeStudio(s.owner.ctx, "a"))
	coordinatortest.WaitUntil(t, "the session is refused", func() bool { return s.owner.agent.mixes.GetSessionStatus().Problem != "" })
	require.Contains(t, s.owner.getStatus().GetProblem(), "revoked")
	require.Empty(t, s.owner.getStatus().GetDeposits())
}
