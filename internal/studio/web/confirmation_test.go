package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestLeavingAnUnsavedWithdrawalNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	page, _ := openSharing(t)
	page.Click("label", "No other studio")
	require.False(t, browsertest.Evaluate[bool](page, `dispatchEvent(new Event("beforeunload", { cancelable: true }))`))
	for selector, text := range map[string]string{"nav a": "Mixes", "button": "Sign out"} {
		page.Click(selector, text)
		page.WaitForText("dialog", "is not in force")
		page.Click("dialog [data-part=dismiss]", "")
		page.WaitForText("label:has(:checked)", "No other studio")
		require.Equal(t, "#/sharing", browsertest.Evaluate[string](page, "location.hash"))
	}
	page.Click("nav a", "People")
	page.Click("dialog button", "Discard")
	page.WaitForText("h1", "People")
}

func TestPolicyThatCanEndAMixNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	page.Click("nav a", "Our style")
	page.WaitForText("label:has(:checked)", "Every studio")
	page.Click("label", "Forbid such mixes")
	page.WaitForText("dialog", "With lagos and seoul")
	require.False(t, paris.getStatus().GetPolicy().GetForbidsUnsharedRequests())
	page.Click("dialog button", "Forbid")
	page.WaitForText("#toast", "Saved")
	require.True(t, paris.getStatus().GetPolicy().GetForbidsUnsharedRequests())
}

func TestRequestForApprovalShowsItsDeadline(t *testing.T) {
	t.Parallel()
	page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
	paris, lagos := enrollSyntheticStudio(t, cluster, "paris").startAgent(), enrollSyntheticStudio(t, cluster, "lagos").startAgent()
	sharing := &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: sharing})
	createSyntheticMix(t, lagos, "coats", "paris")
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our style")
	page.WaitForText(".style-use", "paris is left out in about 72 hours")
}
