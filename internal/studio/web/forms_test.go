package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// openNewMix shows the form of a new mix with two partners.
func openNewMix(t *testing.T) *browsertest.Page {
	page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
	cluster.EnrollStudio("lagos")
	cluster.EnrollStudio("seoul")
	page.Navigate(enrollSyntheticStudio(t, cluster, "paris").startAgent().getOwnerLink())
	page.Click("a", "New mix")
	page.Click(".partner", "lagos")
	page.Click(".partner", "seoul")
	browsertest.Evaluate[any](page, fmt.Sprintf(`((select) => select.add(new Option(%q, %[1]q, true, true)))(
		document.querySelector("[data-part=model]"))`, syntheticModel))
	return page
}

func TestShownSharesSumTo100BesideALock(t *testing.T) {
	t.Parallel()
	page := openNewMix(t)
	page.Click(".slider .lock", "")
	page.TypeInto("[aria-label='Percentage of seoul']", "40"+kb.Enter)
	require.Equal(t, []string{"34", "26", "40"},
		browsertest.Evaluate[[]string](page, `[...document.querySelectorAll(".share input")].map((input) => input.value)`))
}

func TestTypedShareKeepsItsDecimalWithoutALock(t *testing.T) {
	t.Parallel()
	page := openNewMix(t)
	page.TypeInto("[aria-label='Percentage of lagos']", "50"+kb.Enter)
	page.TypeInto("[aria-label='Percentage of seoul']", "12.5"+kb.Enter)
	require.Equal(t, []string{"37.5", "50", "12.5"},
		browsertest.Evaluate[[]string](page, `[...document.querySelectorAll(".share input")].map((input) => input.value)`))
}

func TestTypedShareIsParsedOrBlocksTheMix(t *testing.T) {
	t.Parallel()
	const shareSelector = "[aria-label='Percentage of seoul']"
	page := openNewMix(t)
	for text, expected := range map[string]string{"30%": "30", "12,5": "12.5", " 20.5 % ": "20.5"} {
		page.TypeInto(shareSelector, text+kb.Enter)
		require.Equal(t, expected, browsertest.Evaluate[string](page, fmt.Sprintf("document.querySelector(%q).value", shareSelector)))
	}
	for _, text := range []string{"1/3", "300", "-5"} {
		page.TypeInto(shareSelector, text)
		page.Click("button", "Start mixing")
		page.WaitForText(".new-mix .error", "from 0 to 100, not “"+text+"”")
	}
	page.TypeInto(shareSelector, "40%")
	page.Click("button", "Start mixing")
	page.WaitForText(".mix-row", "40%")
}

func TestEnterOnAPartnerStartsNoMix(t *testing.T) {
	t.Parallel()
	page := openNewMix(t)
	browsertest.Evaluate[any](page, `addEventListener("submit", () => (globalThis.isSubmitted = true), { capture: true })`)
	page.TypeInto(".partner input", kb.Enter)
	require.False(t, browsertest.Evaluate[bool](page, "globalThis.isSubmitted"))
}

func TestRepeatedStartOfAMixTakesTheNewName(t *testing.T) {
	t.Parallel()
	page := openNewMix(t)
	holdResponse(page, "CreateMix")
	page.TypeInto("[name=name]", "First"+kb.Enter)
	finishResponse(page, "dropResponse")
	page.WaitUntil(`!document.querySelector("[aria-busy]")`)
	page.TypeInto("[name=name]", "Second"+kb.Enter)
	page.WaitForText(".mix-view h1", "")
	require.Equal(t, "Second", browsertest.Evaluate[string](page, `document.querySelector(".mix-view h1").textContent`))
	page.WaitForCount(".mix-row", "", 1)
}

func TestApprovalDialogShowsTheCurrentShares(t *testing.T) {
	t.Parallel()
	page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
	paris, lagos := enrollSyntheticStudio(t, cluster, "paris").startAgent(), enrollSyntheticStudio(t, cluster, "lagos").startAgent()
	cluster.EnrollStudio("seoul")
	studiotest.CallMethod(t, paris.SetSharing,
		&apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}})
	studiotest.CallMethod(t, lagos.CreateMix, &apiv1.CreateLocalMixRequest{
		Id: "coats", Model: syntheticModel, Weights: []*apiv1.StudioWeight{{Studio: "paris"}, {Studio: "seoul"}},
	})
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our style")
	page.WaitForText(".style-use", "seoul\u00a033%")
	studiotest.CallMethod(t, lagos.FinishMix, &apiv1.FinishMixRequest{Mix: "coats", WithoutStudios: []string{"seoul"}})
	page.WaitForText(".style-use", "paris\u00a050%")
	page.Click("button", "Approve")
	require.Contains(t, browsertest.Evaluate[string](page, `document.querySelector("dialog").textContent`),
		"lagos\u00a050% · paris\u00a050%.")
}

func TestNewLinkIsOnTheScreenUntilItsAccountIsRemoved(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), enrollSyntheticStudio(t, startSyntheticCluster(t), "paris").startAgent()
	for index := range 15 {
		paris.addDesigner(fmt.Sprintf("designer-%02d", index))
	}
	page.SetWidth(browsertest.PhoneWidth)
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "People")
	page.Click(".accounts li:last-child button", "New link")
	page.Click("dialog button", "Make a new link")
	page.WaitForCount("dialog", "", 0)
	page.WaitForText(".invitation", "Link for designer-14")
	require.True(t, browsertest.Evaluate[bool](page, `((box) => box.top >= 0 && box.bottom <= innerHeight)(
		document.querySelector(".invitation input").getBoundingClientRect())`))
	page.WaitForText(".invitation", "or they sign out")

	page.Click(".accounts li:last-child button", "Remove")
	page.Click("dialog button", "Remove")
	page.WaitForCount(".accounts li", "designer-14", 0)
	require.True(t, browsertest.Evaluate[bool](page, `document.querySelector(".invitation").hidden`))
}

func TestSwitchingTheStyleAsksBeforeItDiscardsAChange(t *testing.T) {
	t.Parallel()
	page, model := browsertest.OpenPage(t), gan.ListTestModels()[0]
	paris := enrollTrainingStudio(t, coordinatortest.StartCluster(t, 1, model.Definition), "paris", 0, model)
	var err error
	paris.config.Data, err = simdata.ParseDrawnData("1:0:0:0:anna")
	require.NoError(t, err)
	page.Navigate(paris.startAgent().getOwnerLink())
	page.Click("nav a", "Our style")
	page.WaitForText(".scopes button", "anna")
	page.Click("label", "No other studio")
	page.Click(".scopes button", "anna")
	page.WaitForText("dialog", "has not been saved")
	page.Click("dialog button", "Discard")
	page.WaitForText(".scopes [aria-pressed=true]", "anna")
}

func TestLatePlanKeepsTheErrorOfASubmission(t *testing.T) {
	t.Parallel()
	for _, function := range []string{"releaseResponse", "dropResponse"} {
		page := openNewMix(t)
		holdResponse(page, "PlanMix")
		// Of two changes, the second requests its plan only after the first plan has been handled.
		const changeModel = `document.querySelector("[data-part=model]").dispatchEvent(new Event("change"))`
		browsertest.Evaluate[any](page, changeModel)
		page.WaitUntil(function)
		browsertest.Evaluate[any](page, changeModel)
		page.TypeInto("[aria-label='Percentage of seoul']", "300")
		page.Click("button", "Start mixing")
		page.WaitForText(".new-mix .error", "from 0 to 100")
		holdRequest(page, "PlanMix")
		finishResponse(page, function)
		page.WaitUntil("releaseRequest")
		require.Contains(t, browsertest.Evaluate[string](page, `document.querySelector(".new-mix .error").textContent`), "from 0 to 100")
	}
}

func TestTypedShareThatDoesNotFitBlocksTheMix(t *testing.T) {
	t.Parallel()
	page := openNewMix(t)
	page.TypeInto("[aria-label='Percentage of lagos']", "70"+kb.Enter)
	for _, text := range []string{"40", "0"} {
		page.TypeInto("[aria-label='Percentage of seoul']", text)
		page.Click("button", "Start mixing")
		page.WaitForText(".new-mix .error", "from 1 to 29 beside the locked shares, not “"+text+"”")
	}
	page.TypeInto("[aria-label='Percentage of seoul']", "29")
	page.Click("button", "Start mixing")
	page.WaitForText(".mix-row", "29%")
}

func TestMixStartsWithEveryTypedShare(t *testing.T) {
	t.Parallel()
	const lagosSelector, seoulSelector = "[aria-label='Percentage of lagos']", "[aria-label='Percentage of seoul']"
	t.Run("refused-share-fits-later", func(t *testing.T) {
		t.Parallel()
		page := openNewMix(t)
		page.TypeInto(lagosSelector, "70"+kb.Enter)
		page.TypeInto(seoulSelector, "40"+kb.Enter)
		page.TypeInto(lagosSelector, "50")
		page.Click("button", "Start mixing")
		page.WaitForText(".mix-row", "50%")
		page.WaitForText(".mix-row", "40%")
	})
	t.Run("sum-above-100", func(t *testing.T) {
		t.Parallel()
		page := openNewMix(t)
		page.TypeInto(".new-mix .share input", "20"+kb.Enter)
		page.TypeInto(lagosSelector, "50"+kb.Enter)
		page.TypeInto(seoulSelector, "45")
		page.Click("button", "Start mixing")
		page.WaitForText(".new-mix .error", "must be 30 beside the typed shares, not “45”")
		page.TypeInto(lagosSelector, "35")
		page.Click("button", "Start mixing")
		page.WaitForText(".mix-row", "45%")
	})
}
