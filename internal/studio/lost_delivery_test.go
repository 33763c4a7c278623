package studio

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestKnownBugRestoreLosesADeliveryOfAnOfflineOwner(t *testing.T) {
	cluster, studios := enrollLearningStudios(t, 2)
	requester, owner := studios[0], studios[1]
	startAndDeposit(studios...)
	owner.stopAgent()
	restore := backUpCluster(t, cluster)
	request := newCreateRequest("coats", "b")
	request.Model = testDepositModelName
	number := callAgent(requester.testStudio, requester.api.CreateMix, request).GetMix().GetSpec().GetNumber()
	requester.requireFinalState("coats", stateComplete)
	requester.stopAgent()
	restore()
	startAndDeposit(studios...)
	require.NoError(t, owner.agent.mixes.CopyMixList(owner.ctx))
	record, err := owner.agent.store.GetMix(number)
	require.NoError(t, err)
	var violation error
	if record.GetDisclosure() != apiv1.Disclosure_DISCLOSURE_STYLE {
		violation = errors.New("the owner has no record of the delivery")
	}
	knownbug.ExpectFailure(t, "lost-delivery", violation)
}
