package web_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

func startTwoDepositors(t *testing.T) (cluster *coordinatortest.Cluster, paris, lagos *testStudio) {
	return startDepositorsWith(t, gan.ListTestModels())
}

// startDepositorsWith uses the first of models that has deposits.
func startDepositorsWith(t *testing.T, models []studio.Model) (cluster *coordinatortest.Cluster, paris, lagos *testStudio) {
	model := models[slices.IndexFunc(models, studio.Model.UsesDeposits)]
	cluster = coordinatortest.StartCluster(t, 1, model.Definition)
	return cluster, enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent(), enrollTrainingStudio(t, cluster, "lagos", 1, model).startAgent()
}

func (s *testStudio) shareUnder(isShared bool, terms *apiv1.Terms) {
	request := &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: isShared, Terms: terms}}
	require.True(s.t, studiotest.CallMethod(s.t, s.SetSharing, request).GetIsConfirmed())
}

func listShares(lagosShare float64) []*apiv1.StudioWeight {
	return []*apiv1.StudioWeight{{Studio: "paris", Weight: 1 - lagosShare}, {Studio: "lagos", Weight: lagosShare}}
}

// drawSample returns the sketch of a sample photo, or nil if the terms forbid it.
func (s *testStudio) drawSample(mix string, weights []*apiv1.StudioWeight) []byte {
	photos := studiotest.CallMethod(s.t, s.ListSamplePhotos, &apiv1.ListSamplePhotosRequest{}).GetPhotos()
	response, err := s.Draw(s.t.Context(), connect.NewRequest(&apiv1.DrawRequest{Mix: mix, Photos: photos[:1], Weights: weights}))
	if err != nil {
		require.Equal(s.t, apiv1.RefusalCode_REFUSAL_CODE_TERMS, rpc.DecodeRefusal(err).GetCode(), err)
		return nil
	}
	return response.Msg.GetSketches()[0].GetPng()
}

func TestTermsBindLaterMixesAlsoOffline(t *testing.T) {
	t.Parallel()
	cluster, paris, lagos := startTwoDepositors(t)
	paris.RequestMix("earlier", "", "lagos")
	paris.RequireFinalState("earlier", apiv1.MixState_MIX_STATE_COMPLETE)
	lagos.shareUnder(true, &apiv1.Terms{MaxSharePercent: 30, EndsWithWithdrawal: true})
	lagos.shareUnder(true, nil) // It keeps them.
	_, err := paris.CreateMix(t.Context(), connect.NewRequest(&apiv1.CreateLocalMixRequest{Weights: listShares(0.31)}))
	require.ErrorContains(t, err, "at most 30%")
	studiotest.CallMethod(t, paris.CreateMix, &apiv1.CreateLocalMixRequest{Id: "later", Weights: listShares(0.3)})
	paris.RequireFinalState("later", apiv1.MixState_MIX_STATE_COMPLETE)
	blended, own := paris.drawSample("later", listShares(0.3)), paris.drawSample("later", listShares(0))
	require.NotEqual(t, own, blended)
	require.Equal(t, blended, paris.drawSample("later", nil))
	require.Nil(t, paris.drawSample("later", listShares(0.301)))
	require.Nil(t, paris.drawSample("later", []*apiv1.StudioWeight{{Studio: "LAGOS", Weight: 0.01}}))
	_, err = paris.ExportGenerator(t.Context(), connect.NewRequest(&apiv1.ExportGeneratorRequest{Mix: "later", Weights: listShares(0)}))
	require.ErrorContains(t, err, "does not allow the export")

	lagos.shareUnder(false, nil)
	coordinatortest.WaitUntil(t, "the use has ended", func() bool { return paris.drawSample("later", listShares(0.3)) == nil })
	lagos.shareUnder(true, nil)
	coordinatortest.WaitUntil(t, "the use has resumed", func() bool { return paris.drawSample("later", listShares(0.3)) != nil })
	lagos.shareUnder(false, nil)
	coordinatortest.WaitUntil(t, "the use has ended again", func() bool { return paris.drawSample("later", listShares(0.3)) == nil })
	cluster.StopNode("node-1")
	paris.Stop()
	paris.Agent = studiotest.StartHome(t, paris.config)
	coordinatortest.WaitUntil(t, "the pairs are imported", func() bool {
		response, err := paris.ListSamplePhotos(t.Context(), connect.NewRequest(&apiv1.ListSamplePhotosRequest{}))
		return err == nil && len(response.Msg.GetPhotos()) > 0
	})
	require.Equal(t, own, paris.drawSample("later", nil))
	require.Nil(t, paris.drawSample("later", listShares(0.01)))
	require.NotNil(t, paris.drawSample("earlier", listShares(1)))
	studiotest.CallMethod(t, paris.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "earlier"})
}

func TestPagesSetAndFollowTerms(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	_, paris, lagos := startTwoDepositors(t)
	lagos.shareUnder(false, nil)
	page.Navigate(lagos.getOwnerLink())
	page.Click("a", "Our styles")
	page.WaitUntil(`document.querySelector("[name=maxShare]")?.value === "100"`)
	page.Click("label", "Every studio")
	page.WaitUntil(`!document.querySelector("[name=allowsExport]").checked`)
	page.TypeInto("[name=maxShare]", "30")
	page.Click("label", "when I stop sharing")
	page.CheckLayout("terms")
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved")

	const terms = "no export, at most 30% of a sketch, ends with a withdrawal"
	page.Navigate(web.FormatSignInLink(paris.URL, paris.addDesigner("alice")))
	page.Click("a", "New mix")
	page.Click(".partner", terms)
	page.WaitUntil(formatShareCheck("70 30"))
	page.Click("button", "Start mixing")
	page.WaitForText(".mix-view .state", "")
	paris.RequireFinalState("#1", apiv1.MixState_MIX_STATE_COMPLETE)
	expectedState := "Ready"
	if studiotest.CallMethod(t, paris.GetMix, &apiv1.MixSelector{Mix: "#1"}).GetQualityProblem() != "" { // The training is shortened.
		expectedState = "Poor result"
	}
	page.WaitForText(".mix-view .state", expectedState)
	page.WaitForText(".terms", terms)
	page.WaitForCount("button", "Export generator", 0)
	page.TypeInto("[aria-label='Percentage of lagos']", "31"+kb.Enter)
	page.WaitForText(".share-error", "from 0 to 30")
	page.CheckLayout("limited-blend")
	lagos.shareUnder(false, nil)
	page.WaitForText(".terms", "no longer shared")
	page.WaitUntil(formatShareCheck("100 0"))
	page.WaitForText(".mix-row", "lagos\u00a00%")
}
