package web_test

import (
	"bytes"
	"image/png"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// keepUndoOffers stops the page's timers of 30 s, so that no offer expires on a slow host.
func keepUndoOffers(page *browsertest.Page) {
	browsertest.Evaluate[any](page, `((original) =>
		(globalThis.setTimeout = (callback, delayMs) => delayMs === 30000 ? 0 : original(callback, delayMs)))(setTimeout), null`)
}

func TestEveryRemovedPhotoKeepsItsUndo(t *testing.T) {
	t.Parallel()
	page, _ := openBoardWithPhoto(t, encodePhoto(t, 0))
	keepUndoOffers(page)
	page.ChooseFiles("input[type=file]", writePhoto(t, "coat.jpg", encodePhoto(t, 1)), writePhoto(t, "skirt.jpg", encodePhoto(t, 2)))
	for _, name := range []string{"worn.png", "coat.jpg"} {
		page.Click("[aria-label='Remove "+name+"']", "")
		page.WaitForText("#toast", "Removed "+name)
	}
	page.Click("[aria-label='Keep this sketch of skirt.jpg in the studio']", "")
	page.WaitForText("#toast", "Kept")
	page.WaitForCount("#toast button", "Undo", 2)
	page.CheckLayout("undo-offers")
	for _, name := range []string{"coat.jpg", "worn.png"} {
		page.Click("#toast button", "Undo")
		page.WaitForCount(".tile:has(.sketch:not([hidden]))", name, 1)
	}
	page.Click("a", "New mix")
	page.WaitUntil(`document.querySelector(".trial-hint select").selectedOptions[0].text === "skirt.jpg"`)
}

func TestRemovedBlendHasAnUndo(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	keepUndoOffers(page)
	paris.storeBlend("Hard", 0.1, 0.6, 0.3)
	page.Click("[aria-label='Remove the blend Hard']", "")
	page.WaitForText("#toast", "Removed the blend Hard")
	page.WaitForCount(".named-blends li", "", 0)
	page.PressKeys(kb.Enter) // The offer has the focus.
	page.Click(".named-blends button", "Hard")
	page.WaitUntil(formatShareCheck("10 60 30"))
}

// openEditorWithStroke returns an outline editor with an unsaved stroke, and its photo.
func openEditorWithStroke(t *testing.T) (*browsertest.Page, *testStudio, []byte) {
	var photo bytes.Buffer
	require.NoError(t, png.Encode(&photo, phototest.DrawWornShirt(400)))
	page, paris := openBoardWithPhoto(t, photo.Bytes())
	page.Click(".tile .outline", "")
	page.Click("label", "Backdrop")
	waitForDimming(page, 0.45, 0.75, false)
	dragOnCanvas(page, "mouse", [2]float64{0.55, 0.68}, [2]float64{0.55, 0.76}, [2]float64{0.55, 0.85})
	waitForDimming(page, 0.45, 0.75, true)
	return page, paris, photo.Bytes()
}

func TestOutlineEditorAsksBeforeItDiscardsStrokes(t *testing.T) {
	t.Parallel()
	page, _, _ := openEditorWithStroke(t)
	require.False(t, browsertest.Evaluate[bool](page, `dispatchEvent(new Event("beforeunload", { cancelable: true }))`))
	pressEscape := func() { page.PressKeys(kb.Escape) }
	for _, leaveEditor := range []func(){pressEscape, pressEscape, func() { browsertest.Evaluate[any](page, "history.back()") }} {
		leaveEditor()
		page.Click("dialog button", "Go back")
		page.WaitForCount("dialog", "", 1)
		waitForDimming(page, 0.45, 0.75, true)
	}
	browsertest.Evaluate[any](page, "history.back()")
	page.Click("dialog button", "Discard")
	page.WaitForText("h1", "New mix") // The refused navigation has kept the previous view in the history.
}

func TestOutlineEditorKeepsACorrectionThatWasSavedMeanwhile(t *testing.T) {
	t.Parallel()
	page, paris, photo := openEditorWithStroke(t)
	studiotest.CallMethod(t, paris.Draw, &apiv1.DrawRequest{
		Mix: "#1", Photos: [][]byte{photo}, Correction: &apiv1.CorrectionFiles{Crop: &apiv1.Crop{X: 40, Y: 40, Width: 320, Height: 360}},
	})
	page.Click("button", "Save outline")
	page.WaitForText("dialog [role=alert]", "Someone has changed this outline")
	page.CheckLayout("outline-conflict")
	holdResponse(page, "SetCorrection")
	page.Click("button", "Save outline")
	finishResponse(page, "releaseResponse")
	page.WaitForCount("dialog", "", 0)
	require.True(t, browsertest.Evaluate[bool](page, "heldBody.correction.crop.width === 320 && Boolean(heldBody.correction.marks)"))
}

func TestSavedBlendOutlastsTheDeletionOfARefreshedMix(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	paris.storeBlend("Hard", 0.1, 0.6, 0.3)
	for _, selector := range []string{"#1", "#2"} {
		studiotest.CallMethod(t, paris.CancelMix, &apiv1.MixSelector{Mix: selector})
		studiotest.CallMethod(t, paris.RepeatMix, &apiv1.RepeatMixRequest{Mix: selector})
	}
	page.Click("button:not([hidden])", "Delete")
	page.WaitForText("dialog", "saved blends")
	page.Click("dialog button", "Delete")
	page.WaitForText("#toast", "Deleted")
	browsertest.Evaluate[any](page, `location.hash = "#/mixes/3"`)
	page.Click(".named-blends button", "Hard")
	page.WaitUntil(formatShareCheck("10 60 30"))

	// Saving replaces the blend, so its removal reveals no earlier one.
	page.Click("button", "Save blend")
	page.TypeInto("dialog input", "Hard"+kb.Enter)
	page.WaitForCount("dialog", "", 0)
	page.Click("[aria-label='Remove the blend Hard']", "")
	page.WaitForCount(".named-blends li", "", 0)
}
