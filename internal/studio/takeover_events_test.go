package studio

import (
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/mirror"
)

func (h *testHome) waitForEvent(kind string, afterSequence uint64) (sequence uint64) {
	coordinatortest.WaitUntil(h.t, "the home has the event "+kind, func() bool {
		for _, event := range callAgent(h.testStudio, h.api.ListEvents, &apiv1.ListEventsRequest{}).GetEvents() {
			if event.GetKind() == kind && event.GetSequence() > afterSequence {
				sequence = event.GetSequence()
			}
		}
		return sequence != 0
	})
	return sequence
}

func TestPromotedPreviousAgentContinuesAfterItsSuccessorsEvents(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	laptop.stopAgent()
	desk.waitUntilReady()
	desk.agent.detector.ReportEvent("pairs_held", "")
	lastSequence := desk.waitForEvent("pairs_held", desk.waitForEvent("takeover", 0))
	desk.stopAgent()

	home, summary := laptop.waitForExpiredLease()
	require.NoError(t, mirror.MarkPromotion(laptop.config.Home))
	require.NoError(t, home.Promote(laptop.ctx, summary.Lease))
	laptop.startRoles()
	laptop.waitUntilReady()
	laptop.waitForEvent("takeover", lastSequence)
}

func TestCutOffAgentRepeatsNoEventAndStoresNoCorrection(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	cluster.StopNode("node-1")
	desk.stopAgent()
	_, token, err := agentclient.ReadAddress(laptop.config.Home)
	require.NoError(t, err)
	owner := laptop.newDirectClient(token)
	var calls sync.WaitGroup
	var eventsErr, drawErr error
	calls.Go(func() {
		_, eventsErr = owner.ListEvents(laptop.ctx, connect.NewRequest(&apiv1.ListEventsRequest{AfterSequence: 1 << 20}))
	})
	calls.Go(func() {
		_, drawErr = owner.Draw(laptop.ctx, connect.NewRequest(&apiv1.DrawRequest{Mix: "coats", Correction: &apiv1.CorrectionFiles{}}))
	})
	calls.Wait()
	requireNotActing(t, eventsErr)
	requireNotActing(t, drawErr)
	response, err := owner.ListMixes(laptop.ctx, connect.NewRequest(&apiv1.ListLocalMixesRequest{}))
	require.NoError(t, err)
	require.NotEmpty(t, response.Header().Get(agentclient.CutOffHeader))
}

func TestTakeoverOfAHomeWithoutAStandbyNamesNoHome(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	require.NoError(t, mirror.MarkPromotion(studio.config.Home))
	startAgents(studio)
	(&testHome{testStudio: studio}).waitForEvent("takeover", 0)
	for _, event := range callAgent(studio, studio.api.ListEvents, &apiv1.ListEventsRequest{}).GetEvents() {
		require.NotContains(t, event.GetMessage(), `""`)
	}
}
