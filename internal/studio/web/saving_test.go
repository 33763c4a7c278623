package web_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// loseResponse drops the response that holdResponse has kept, and makes later calls fail until setNetworkFailure ends that.
func loseResponse(page *browsertest.Page) {
	page.WaitUntil("dropResponse")
	setNetworkFailure(page, true)
	finishResponse(page, "dropResponse")
	page.WaitForText("[role=alert]", "may or may not have been saved")
}

func hasUnsavedChange(page *browsertest.Page) bool {
	return !browsertest.Evaluate[bool](page, `dispatchEvent(new Event("beforeunload", { cancelable: true }))`)
}

func TestSharingFormLearnsTheOutcomeOfALostReply(t *testing.T) {
	t.Parallel()
	page, _ := openSharing(t)
	page.Click("label", "No other studio")
	holdResponse(page, "SetSharing")
	page.Click("button", "Save")
	loseResponse(page)
	page.Click("nav a", "People")
	page.WaitForText("dialog", "may or may not have been saved")
	page.Click("dialog button", "Go back")
	setNetworkFailure(page, false)
	page.WaitForText("#toast", "Saved")
	page.WaitForCount("[role=alert]", "may or may not", 0)
	require.False(t, hasUnsavedChange(page))
}

func TestSharingFormReportsAPartialSaveAndRepeatsIt(t *testing.T) {
	t.Parallel()
	page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
	cluster.EnrollStudio("lagos")
	cluster.EnrollStudio("seoul")
	paris := enrollSyntheticStudio(t, cluster, "paris").startAgent()
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{Studios: []string{"seoul"}}})
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our style")
	page.Click(".studio-choices label", "lagos")
	page.Click(".studio-choices label", "seoul")
	cluster.StopNode("node-1")
	page.Click("button", "Save")
	page.WaitForText("[role=alert]", "not saved in full. The style is now shared with no other studio")
	page.CheckLayout("partial-save")
	page.Click("nav a", "People")
	page.WaitForText("dialog", "shared with no other studio")
	page.Click("dialog button", "Go back")

	cluster.StartNode("node-1")
	paris.WaitForStatus("the restriction is confirmed", func(status *apiv1.AgentStatus) bool {
		return status.GetIsConnected() && !status.GetHasUnconfirmedRestriction()
	})
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved")
	require.Equal(t, []string{"lagos"}, paris.getStatus().GetSharing().GetStudios())
}

func TestConflictDuringTheConfirmationSavesNothing(t *testing.T) {
	t.Parallel()
	page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
	paris, lagos := enrollSyntheticStudio(t, cluster, "paris").startAgent(), enrollSyntheticStudio(t, cluster, "lagos").startAgent()
	sharing := &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: sharing})
	createSyntheticMix(t, lagos, "coats", "paris")
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our style")
	page.WaitForText(".style-use", "Approve")
	page.Click("label:has(:checked)", "They may use it while")
	page.Click("label", "No other studio")
	page.Click("button", "Save")
	page.WaitForText("dialog", "End your part")
	sharing = &apiv1.Sharing{Studios: []string{"lagos"}, RequiresApproval: true}
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: sharing})
	page.Click("dialog button", "Save and leave")
	page.WaitForText("dialog [role=alert]", "Your changes were not saved")
	require.Equal(t, apiv1.OfflineUse_OFFLINE_USE_ALLOWED, paris.getStatus().GetStyles()[0].GetOfflineUse())
}

func TestSharingFormReportsAnotherOwnersDescriptionAndOfflineUse(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	page.TypeInto("[name=description]", "mine")
	studiotest.CallMethod(t, paris.UpdatePolicy, &apiv1.StudioPolicy{StyleDescriptions: map[string]string{"": "theirs"}})
	page.Click("button", "Save")
	page.WaitForText("[role=alert]", "Someone has changed")
	require.Equal(t, "theirs", paris.getStatus().GetStyles()[0].GetDescription())

	page.Click("label", "Ask me before each mix")
	studiotest.CallMethod(t, paris.UpdatePolicy, &apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{"": false}})
	page.Click("button", "Save")
	page.WaitForCount("label:has(:checked)", "They may use it while", 0)
	page.WaitForText("[role=alert]", "Someone has changed")
	require.False(t, paris.getStatus().GetSharing().GetRequiresApproval())
}

func TestSharingFormShowsOnlyTheTermsThatItWouldSave(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{
		Sharing: &apiv1.Sharing{IsSharedWithAll: true, Terms: &apiv1.Terms{MaxSharePercent: 20, EndsWithWithdrawal: true}},
	})
	page.WaitUntil(`document.querySelector("[name=maxShare]").value === "20"`)
	page.Click("label", "They may export")
	page.WaitForText(".notice", "Saving removes the present ones: no export, at most 20% of a sketch, ends with a withdrawal")
	page.WaitForCount("[name=maxShare], [name=endsWithWithdrawal]", "", 0)
	page.CheckLayout("terms-removal")
	page.Click("label", "They may export")
	require.False(t, hasUnsavedChange(page), "the form equals the stored settings again")
	page.Click("label", "No other studio")
	page.WaitForText(".notice", "It keeps these: no export, at most 20%")
	page.WaitForCount("[name=allowsExport], [name=maxShare], [name=endsWithWithdrawal]", "", 0)
}

func TestOwnerSeesTheTermsOfARequestAndTheEndOfItsUse(t *testing.T) {
	t.Parallel()
	const terms = "no export, at most 25% of a sketch, ends with a withdrawal"
	page := browsertest.OpenPage(t)
	_, paris, lagos := startTwoDepositors(t)
	studiotest.CallMethod(t, lagos.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{
		IsSharedWithAll: true, RequiresApproval: true, Terms: &apiv1.Terms{MaxSharePercent: 25, EndsWithWithdrawal: true},
	}})
	lagos.waitForConfirmation()
	studiotest.CallMethod(t, paris.CreateMix, &apiv1.CreateLocalMixRequest{Id: "coats", Weights: listShares(0.25)})
	page.Navigate(lagos.getOwnerLink())
	page.Click("nav a", "Our style")
	page.Click(".style-use button", "Approve")
	page.WaitForText("dialog", terms)
	require.NotRegexp(t, "unmixed|cannot be taken back", browsertest.Evaluate[string](page, `document.querySelector("dialog").textContent`))
	page.Click("dialog button", "Approve")
	paris.RequireFinalState("coats", apiv1.MixState_MIX_STATE_COMPLETE)
	lagos.RequireFinalState("#1", apiv1.MixState_MIX_STATE_COMPLETE)
	page.Navigate(lagos.URL + "/#/records")
	page.WaitForText("[data-part=holders] tr", fmt.Sprint("Can draw in it: ", terms))

	lagos.shareUnder(false, nil)
	page.Navigate(lagos.URL + "/#/records")
	page.WaitForText("[data-part=holders] tr", "Its use has ended")
	page.CheckLayout("ended-use")
	page.Click("nav a", "Our style")
	page.WaitForText(".style-use", "Its use has ended")
}

func (s *testStudio) waitForConfirmation() {
	coordinatortest.WaitUntil(s.t, "every restriction is confirmed", func() bool { return !s.getStatus().GetHasUnconfirmedRestriction() })
}
