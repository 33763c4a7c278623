package web_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/web"
	"github.com/sketchmix/sketchmix/internal/webpage/browsertest"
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
