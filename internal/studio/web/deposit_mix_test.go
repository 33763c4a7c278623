package web_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

func TestPageNamesTheMissingDeposit(t *testing.T) {
	t.Parallel()
	page, models := browsertest.OpenPage(t), gan.ListTestModels()
	model := models[slices.IndexFunc(models, studio.Model.UsesDeposits)]
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris, lagos := enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent(), enrollTrainingStudio(t, cluster, "lagos", 1, model)
	api, err := agentclient.Open(paris.config.Home)
	require.NoError(t, err)
	request := &apiv1.CreateLocalMixRequest{Name: "coats", Weights: []*apiv1.StudioWeight{{Studio: "lagos"}}}
	_, err = api.CreateMix(t.Context(), connect.NewRequest(request))
	require.NoError(t, err)
	page.Navigate(web.FormatSignInLink(paris.URL, paris.addDesigner("alice")))
	page.Click(".mix-row", "coats")
	page.WaitForText(".member-1", "offline, style not deposited yet")
	page.CheckLayout("deposit")
	lagos.startAgent()
	page.WaitForText("button", "Export generator")
}

func TestPageSaysWhileAnOfflineStyleIsUsable(t *testing.T) {
	t.Parallel()
	page, models := browsertest.OpenPage(t), gan.ListTestModels()
	model := models[slices.IndexFunc(models, studio.Model.UsesDeposits)]
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris := enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent()
	lagos := enrollTrainingStudio(t, cluster, "lagos", 1, model).startAgent()
	waitForPartner := func(description string, isExpected func(*apiv1.Partner) bool) {
		coordinatortest.WaitUntil(t, description, func() bool {
			return isExpected(studiotest.CallMethod(t, paris.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()[0])
		})
	}
	waitForPartner("lagos has deposited", func(partner *apiv1.Partner) bool { return partner.GetProfile().GetStyles()[0].GetHasDeposit() })
	lagos.Stop()
	waitForPartner("lagos is offline", func(partner *apiv1.Partner) bool { return !partner.GetIsOnline() })
	page.Navigate(paris.getOwnerLink())
	page.Click("a", "New mix")
	page.WaitForText(".partner", "Offline, but ready to mix")

	cluster.StopNode("node-1")
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	page.WaitForText(".banner", "partners can still use")
}
