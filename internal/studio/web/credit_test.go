package web_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestOwnerSeesSketchesExportsAndARevokedHolder(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	_, paris, lagos := startTwoDepositors(t)
	paris.RequestMix("m", "", "lagos")
	paris.RequireFinalState("m", apiv1.MixState_MIX_STATE_COMPLETE)
	paris.drawSample("m", nil)
	paris.drawSample("m", listShares(0))
	studiotest.CallMethod(t, paris.Draw, &apiv1.DrawRequest{Mix: "m", Photos: [][]byte{[]byte("no image")}})
	paris.Stop() // Its counts outlast a stop before their report.
	paris.startAgent().drawSample("m", listShares(0.25))
	studiotest.CallMethod(t, paris.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "m", Weights: listShares(0)})
	coordinatortest.WaitUntil(t, "the export is credited", func() bool {
		credits := studiotest.CallMethod(t, lagos.ListCredits, &apiv1.ListCreditsRequest{}).GetCredits()
		return len(credits) == 1 && credits[0].GetExportCount() > 0
	})
	require.Empty(t, studiotest.CallMethod(t, paris.ListCredits, &apiv1.ListCreditsRequest{}).GetCredits())
	page.Navigate(lagos.getOwnerLink())
	page.Click("a", "What has left")
	page.WaitForText("tr", "Default styleparis10.751")
	page.CheckLayout("credits")

	_, err := paris.Leave(t.Context(), connect.NewRequest(&apiv1.LeaveRequest{}))
	require.NoError(t, err)
	lagos.Stop()
	lagos.startAgent()
	coordinatortest.WaitUntil(t, "the owner has the event", func() bool {
		return slices.ContainsFunc(studiotest.CallMethod(t, lagos.ListEvents, &apiv1.ListEventsRequest{}).GetEvents(),
			func(event *apiv1.StudioEvent) bool { return event.GetKind() == "holder_revoked" })
	})
}
