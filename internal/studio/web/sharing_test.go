package web_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// holdResponse lets the next call of method that is no dry run reach the agent, and keeps its response from the page until the
// test calls releaseResponse() or dropResponse() there. The page's variable heldBody then has the response's body.
func holdResponse(page *browsertest.Page, method string) {
	browsertest.Evaluate[any](page, fmt.Sprintf(`((originalFetch) => {
		globalThis.releaseResponse = globalThis.dropResponse = undefined;
		globalThis.fetch = async (url, options) => {
			if (!url.endsWith("/%s") || options.body.includes("isDryRun")) return originalFetch(url, options);
			globalThis.fetch = originalFetch;
			const response = await originalFetch(url, options);
			globalThis.heldBody = await response.clone().json();
			return new Promise((resolve, reject) =>
				Object.assign(globalThis, { releaseResponse: () => resolve(response), dropResponse: () => reject(new TypeError()) }));
		};
	})(fetch)`, method))
}

// holdRequest keeps the next call of method that is no dry run from the agent until the test calls releaseRequest() in the page.
func holdRequest(page *browsertest.Page, method string) {
	browsertest.Evaluate[any](page, fmt.Sprintf(`((originalFetch) => {
		globalThis.releaseRequest = undefined;
		globalThis.fetch = async (url, options) => {
			if (url.endsWith("/%s") && !options.body.includes("isDryRun")) {
				globalThis.fetch = originalFetch;
				await new Promise((resolve) => (globalThis.releaseRequest = resolve));
			}
			return originalFetch(url, options);
		};
	})(fetch)`, method))
}

// finishResponse calls releaseResponse or dropResponse once the agent has answered.
func finishResponse(page *browsertest.Page, function string) {
	page.WaitUntil(function)
	browsertest.Evaluate[any](page, function+"()")
}

// saveApprovalRequirement saves a form in which approval is required, and returns once the coordinator requires it too. The agent
// waits only seconds for the coordinator, so the expected toast depends on its response.
func saveApprovalRequirement(page *browsertest.Page, host *testStudio) {
	host.t.Helper()
	const confirmationTimeout = 5 * time.Second
	holdResponse(page, "SetSharing")
	startTime := time.Now()
	page.Click("button", "Save")
	finishResponse(page, "releaseResponse")
	expectedToast := "Saved, and in force in your studio"
	if browsertest.Evaluate[bool](page, "heldBody.isConfirmed") {
		expectedToast = "Saved. It applies from now on"
	} else {
		require.GreaterOrEqual(host.t, time.Since(startTime), confirmationTimeout, "the save is unconfirmed before the agent's timeout")
	}
	page.WaitForText("#toast", expectedToast)
	coordinatortest.WaitUntil(host.t, "the coordinator requires approval", func() bool {
		response, err := host.ListPartners(host.t.Context(), connect.NewRequest(&apiv1.ListPartnersRequest{}))
		return err == nil && response.Msg.GetSharing().GetRequiresApproval()
	})
	coordinatortest.WaitUntil(host.t, "a repetition of the save is confirmed", func() bool {
		return studiotest.CallMethod(host.t, host.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: host.getStatus().GetSharing()}).GetIsConfirmed()
	})
}

// openSharing shows the form of a studio that shares its style with all.
func openSharing(t *testing.T) (*browsertest.Page, *testStudio) {
	page := browsertest.OpenPage(t)
	paris := enrollSyntheticStudio(t, startSyntheticCluster(t), "paris").startAgent()
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our style")
	page.WaitForText("label:has(:checked)", "Every studio")
	return page, paris
}

func TestSharingFormTakesNoEditThatASaveInProgressWouldDiscard(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	holdResponse(page, "SetSharing")
	page.Click("label", "Ask me before each mix")
	page.Click("button", "Save")
	page.WaitUntil("releaseResponse")
	require.Empty(t, browsertest.Evaluate[[]string](page, `[...document.querySelectorAll(
		"form:has([name=audience]) input:enabled, [aria-label='Which style'] button:enabled")].map((control) => control.outerHTML)`))
	finishResponse(page, "releaseResponse")
	page.WaitForText("#toast", "Saved")

	page.WaitUntil(`!document.querySelector("[name=audience]").disabled`)
	page.Click("label", "No other studio")
	page.WaitForCount("#toast", "Saved", 0)
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved")
	require.False(t, paris.getStatus().GetSharing().GetIsSharedWithAll())
}

func TestSharingFormTurnsOfflineUseOffAndOn(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	page.WaitForText("form", "only the coordinator enforces your list")
	for _, expected := range []apiv1.OfflineUse{apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN, apiv1.OfflineUse_OFFLINE_USE_ALLOWED} {
		page.WaitUntil(`!document.querySelector("form:has([name=audience]) fieldset").disabled`)
		page.Click("label", "They may use it while")
		page.Click("button", "Save")
		page.WaitForText("#toast", "Saved")
		require.Equal(t, expected, paris.getStatus().GetStyles()[0].GetOfflineUse())
	}
}

func TestPageOfAnUpgradedHomeAsksAboutOfflineUse(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), enrollSyntheticStudio(t, startSyntheticCluster(t), "paris")
	_, err := sealing.OpenKeyring(paris.config.Home) // The migration takes it for that of an earlier release's agent.
	require.NoError(t, err)
	page.Navigate(paris.startAgent().getOwnerLink())
	page.Click("nav a", "Our style")
	page.Click("button", "Allow for all styles")
	page.WaitUntil(`document.querySelector("section.card[hidden] h2")?.textContent.startsWith("May partners")`)
	page.WaitForText("label:has(:checked)", "They may use it while")
	require.True(t, paris.getStatus().GetPolicy().GetAllowsOfflineUse())
}

func TestPolicyChangedDuringItsSaveIsSavedToo(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	holdResponse(page, "UpdatePolicy")
	page.Click("label", "Forbid such mixes")
	page.WaitUntil("releaseResponse")
	page.Click("label", "Forbid such mixes")
	finishResponse(page, "releaseResponse")
	page.WaitForText("#toast", "Saved")
	page.WaitUntil(`!document.querySelector("[aria-busy]")`)
	require.False(t, paris.getStatus().GetPolicy().GetForbidsUnsharedRequests())
}

func TestSharingFormSavesAllOrNothing(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	page.Click("label", "No other studio")
	// The Tab key would move the focus. Without the event, the page does not count the value as an edit.
	browsertest.Evaluate[any](page, `Object.assign(document.querySelector("[name=description]"), { value: "ink\twash" })
		.dispatchEvent(new Event("input", { bubbles: true }))`)
	page.Click("button", "Save")
	page.WaitForText("[role=alert]", "must be one line")
	require.True(t, paris.getStatus().GetSharing().GetIsSharedWithAll())

	page.TypeInto("[name=description]", "ink wash")
	holdResponse(page, "SetSharing")
	page.Click("button", "Save")
	loseResponse(page)
	setNetworkFailure(page, false)
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved")
	page.WaitUntil(`![...document.querySelectorAll("[role=alert]")].some((alert) => alert.checkVisibility() && alert.textContent)`)
	require.False(t, paris.getStatus().GetSharing().GetIsSharedWithAll())
	require.Equal(t, "ink wash", paris.getStatus().GetStyles()[0].GetDescription())
}

func TestDescriptionThatIsClearedAfterALostReplyIsSaved(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	page.TypeInto("[name=description]", "for one client")
	holdResponse(page, "SetSharing")
	holdRequest(page, "SetSharing")
	page.Click("button", "Save")
	page.WaitUntil("releaseRequest")
	// The changed policy shows that the page has loaded a status during the save, still without the description.
	studiotest.CallMethod(t, paris.UpdatePolicy, &apiv1.StudioPolicy{ForbidsUnsharedRequests: new(true)})
	page.WaitForText("label:has(:checked)", "Forbid such mixes")
	browsertest.Evaluate[any](page, "releaseRequest()")
	loseResponse(page)
	require.Equal(t, "for one client", paris.getStatus().GetStyles()[0].GetDescription())
	page.TypeInto("[name=description]", kb.Backspace)
	setNetworkFailure(page, false)
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved")
	require.Empty(t, paris.getStatus().GetStyles()[0].GetDescription())
}

func TestSharingFormTellsARemovedStudioThatItSharesNothing(t *testing.T) {
	t.Parallel()
	page, _ := openSharing(t)
	browsertest.Evaluate[any](page, `((originalFetch) => {
		globalThis.fetch = async (url, options) => url.endsWith("/SetSharing") && !options.body.includes("isDryRun")
			? Response.json({ isStudioRemoved: true }) : originalFetch(url, options);
	})(fetch)`)
	page.Click("label", "Ask me before each mix")
	page.Click("button", "Save")
	page.WaitForText("#toast", "it has left the consortium or was removed")
}
