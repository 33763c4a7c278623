package studio

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestKnownBugGeneratorThatAWithdrawnDepositShapedStillDraws(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	requester, withdrawing := studios[0], studios[2]
	startAgents(withdrawing.testStudio)
	withdrawing.setSharing(&apiv1.Sharing{IsSharedWithAll: true, Terms: &apiv1.Terms{EndsWithWithdrawal: true, ForbidsExport: true}})
	withdrawing.stopAgent()
	startAndDeposit(studios...)
	requester.createMix("m", "b", "c")
	requester.requirePartners("m", "head 2 average 2.0", "head 3 average 2.0") // The average includes the deposit of c.
	withdrawing.setSharing(&apiv1.Sharing{})
	requester.stopAgent()
	startAgents(requester.testStudio) // It checks the terms at its start.
	mix := requester.waitForMix("m", "the use of c has ended", func(mix *apiv1.LocalMix) bool { return mix.GetStyles()[2].GetIsWithdrawn() })
	var violation error
	if !mix.GetStyles()[1].GetIsWithdrawn() {
		requester.requirePartners("m", "head 2 average 2.0", "head 3 average 2.0")
		violation = errors.New("the generator of b, which was trained against the deposit of c, still draws")
	}
	knownbug.ExpectFailure(t, "R5", violation)
}

func TestKnownBugHomeWithAReplacedKeyCannotWithdraw(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	joined := cluster.EnrollStudio("a")
	_, err := restrictHome(t.Context(), studios[0].config.Home, &apiv1.Sharing{})
	require.ErrorContains(t, err, "not in force")
	enforced, err := joined.NewClient(t).GetSharing(t.Context())
	require.NoError(t, err)
	var violation error
	if enforced.GetSharing().IsShared() {
		violation = errors.New("the coordinator still shares the style")
	}
	knownbug.ExpectFailure(t, "R12", violation)
}
