package web_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

const lagosShareSelector = "[aria-label='Percentage of lagos']"

func (s *testStudio) storeBlend(name string, parisWeight, lagosWeight, seoulWeight float64) {
	studiotest.CallMethod(s.t, s.SaveBlend, &apiv1.SavedBlend{Mix: 1, Name: name, Weights: []*apiv1.StudioWeight{
		{Studio: "paris", Weight: parisWeight}, {Studio: "lagos", Weight: lagosWeight}, {Studio: "seoul", Weight: seoulWeight},
	}})
}

func TestTypedShareIsHeldIfItEqualsTheShownOne(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{kb.Enter, kb.Tab} {
		page := openNewMix(t)
		page.TypeInto(lagosShareSelector, "33"+ending)
		page.TypeInto("[aria-label='Percentage of seoul']", "17"+ending)
		require.True(t, browsertest.Evaluate[bool](page, formatShareCheck("50 33 17")))
	}
}

func TestLatestOfTwoTypedSharesCounts(t *testing.T) {
	t.Parallel()
	page := openNewMix(t)
	page.Click(".partner", "seoul")
	page.TypeInto("[aria-label='Percentage of paris']", "30"+kb.Enter)
	page.TypeInto(lagosShareSelector, "50"+kb.Enter)
	require.True(t, browsertest.Evaluate[bool](page, formatShareCheck("50 50")))
}

// Page.Click would repeat a click that has missed.
func TestShareErrorMovesNoButtonDuringAClick(t *testing.T) {
	t.Parallel()
	page := openNewMix(t)
	for _, step := range []struct {
		text       string
		errorCount int
	}{{"120", 1}, {"30", 0}} {
		page.TypeInto(lagosShareSelector, step.text)
		point := browsertest.Evaluate[[2]int](page, `((button) => {
			globalThis.isClicked = false;
			button.onclick = (event) => (event.preventDefault(), (globalThis.isClicked = true));
			button.scrollIntoView({ block: "center" });
			const box = button.getBoundingClientRect();
			return [box.x + box.width / 2, box.y + box.height / 2].map(Math.round);
		})([...document.querySelectorAll("button")].find((button) => button.textContent.includes("Start mixing")))`)
		page.DragPointer("mouse", point, point)
		page.WaitForCount(".share-error:not([hidden])", "", step.errorCount)
		require.True(t, browsertest.Evaluate[bool](page, "isClicked"), "after typing %s", step.text)
	}
}

func TestRefusedShareStaysExplainedAndBlocksEveryFile(t *testing.T) {
	t.Parallel()
	page, _ := openBoardWithPhoto(t, encodePhoto(t, 0))
	page.TypeInto(lagosShareSelector, "300"+kb.Enter)
	for _, selector := range []string{".tile .download", ".tile .keep", "[data-part=downloadAll]", "[data-part=saveBlend]", "[data-part=exportGenerator]"} {
		browsertest.Evaluate[any](page, `import("/js/feedback.js").then(({ showToast }) => showToast(""))`)
		page.Click(selector, "")
		page.WaitForText("#toast", "from 0 to 100, not “300”")
	}
	page.WaitForText(".share-error", "from 0 to 100, not “300”")
	page.WaitForCount("dialog", "", 0)
	page.CheckLayout("refused-share")
}

// A mix has its generator before the coordinator has recorded its end, and the toast about that end replaces any other.
func TestRefusalOfAShareOutlastsTheEndOfTheMix(t *testing.T) {
	t.Parallel()
	page, _ := openBoardWithPhoto(t, encodePhoto(t, 0))
	browsertest.Evaluate[any](page, `((originalFetch) => (globalThis.fetch = async (url, options) => {
		const response = await originalFetch(url, options);
		if (!url.endsWith("/GetMix") || globalThis.isEndVisible) return response;
		const view = await response.json();
		view.mix.status.state = "MIX_STATE_RUNNING";
		return Response.json(view);
	}))(fetch), null`)
	page.WaitForText(".mix-view .progress", "")
	browsertest.Evaluate[any](page, `import("/js/feedback.js").then(({ showToast }) => showToast(""))`)
	page.TypeInto(lagosShareSelector, "300"+kb.Enter)
	browsertest.Evaluate[any](page, "globalThis.isEndVisible = true")
	page.WaitForCount(".mix-view .progress", "", 0)
	require.Contains(t, browsertest.Evaluate[string](page, "document.body.innerText"), "from 0 to 100")
}

func TestShareThatIsBeingTypedSurvivesAChangeOfTheBlend(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	page.TypeInto(lagosShareSelector, "4")
	paris.storeBlend("", 0.2, 0.2, 0.6)
	page.WaitUntil(`document.querySelector("[name=seoul]").value === "60"`)
	page.PressKeys("0" + kb.Enter)
	require.True(t, browsertest.Evaluate[bool](page, formatShareCheck("15 40 45")))
}

func TestLockKeepsAnotherBrowsersBlend(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	holdRequest(page, "GetWorkspace")
	page.WaitUntil("releaseRequest")
	paris.storeBlend("", 0.21, 0.05, 0.74)
	page.Click(".slider .lock", "")
	browsertest.Evaluate[any](page, "releaseRequest()")
	page.Click("button", "Vary the pen")
	paris.waitForStoredBlend(0.21, 1)
	page.WaitUntil(formatShareCheck("21 5 74"))
}
