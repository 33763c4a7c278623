package web_test

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

// dragOnCanvas takes points in shares of the area that the editor shows.
func dragOnCanvas(page *browsertest.Page, pointerType string, shares ...[2]float64) {
	var points [][2]int
	for _, share := range shares {
		points = append(points, browsertest.Evaluate[[2]int](page, fmt.Sprintf(`((canvas, box = canvas.getBoundingClientRect(),
			scale = Math.min(box.width / canvas.width, box.height / canvas.height)) => [
			box.x + box.width / 2 + (%g - 0.5) * scale * canvas.width, box.y + box.height / 2 + (%g - 0.5) * scale * canvas.height,
		].map(Math.round))(document.querySelector("dialog canvas"))`, share[0], share[1])))
	}
	page.DragPointer(pointerType, points...)
}

// waitForDimming waits until the editor shows a dark point of the photo as backdrop, which is pale, or as garment.
func waitForDimming(page *browsertest.Page, x, y float64, isDimmed bool) {
	page.WaitUntil(fmt.Sprintf(`((canvas) => !canvas.ariaBusy &&
		canvas.getContext("2d").getImageData(%g * canvas.width, %g * canvas.height, 1, 1).data[0] > 150 === %t
	)(document.querySelector("dialog canvas"))`, x, y, isDimmed))
}

// openBoardWithPhoto returns the page of a designer with a finished mix and one photo.
func openBoardWithPhoto(t *testing.T, photo []byte) (*browsertest.Page, *testStudio) {
	page, model := browsertest.OpenPage(t), gan.ListTestModels()[0]
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris := enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent()
	enrollTrainingStudio(t, cluster, "lagos", 1, model).startAgent()
	page.Navigate(web.FormatSignInLink(paris.URL, paris.addDesigner("maria")))
	page.Click("a", "New mix")
	page.Click(".partner", "lagos")
	page.Click("button", "Start mixing")
	page.WaitForText("button", "Export generator")
	page.WaitForCount(".mix-view .progress", "", 0) // The end of the mix has a toast, which would replace a test's.
	path := filepath.Join(t.TempDir(), "worn.png")
	require.NoError(t, os.WriteFile(path, photo, 0o644))
	page.ChooseFiles("input[type=file]", path)
	page.WaitForText(".tile:has(.outline:not([hidden])):has(.sketch:not([hidden]))", "worn.png")
	return page, paris
}

func TestDesignerCorrectsAnOutlineOnThePage(t *testing.T) {
	t.Parallel()
	const size = 400
	var photo bytes.Buffer
	require.NoError(t, png.Encode(&photo, phototest.DrawWornShirt(size)))
	page, paris := openBoardWithPhoto(t, photo.Bytes())
	drawAsOwner := func() *apiv1.Sketch {
		request := &apiv1.DrawRequest{Mix: "#1", Photos: [][]byte{photo.Bytes()}, Format: &apiv1.SketchFormat{Size: 384}}
		return studiotest.CallMethod(t, paris.Draw, request).GetSketches()[0]
	}
	automatic := drawAsOwner()
	const shirtY, trousersY = 0.35, 0.75

	page.Click(".tile .outline", "")
	page.WaitForText("dialog [role=status]", "outline")
	waitForDimming(page, 0.45, trousersY, false)
	page.Click("label", "Backdrop")
	for _, pointerType := range []string{"mouse", "touch"} {
		dragOnCanvas(page, pointerType, [2]float64{0.55, 0.68}, [2]float64{0.55, 0.76}, [2]float64{0.55, 0.85})
		waitForDimming(page, 0.45, trousersY, true)
		waitForDimming(page, 0.45, shirtY, false)
		page.Click("button", "Undo")
		waitForDimming(page, 0.45, trousersY, false)
	}
	page.PressKeys(kb.Tab + kb.Tab + strings.Repeat(kb.ArrowDown, 18) + " " + strings.Repeat(kb.ArrowDown, 15) + " ")
	waitForDimming(page, 0.45, trousersY, true)
	page.Click("label", "Crop")
	dragOnCanvas(page, "mouse", [2]float64{0.9, 1.02}, [2]float64{0.1, 0.2})
	page.Click("label", "Garment")
	page.CheckLayout("outline")
	require.False(t, drawAsOwner().GetIsCorrected(), "nothing is stored before Save")
	page.Click("button", "Save outline")
	page.WaitForText(".tile .corrected", "")

	corrected := drawAsOwner()
	page.WaitUntil(formatSketchCheck(0, corrected.GetPng()))
	config, _, err := image.DecodeConfig(bytes.NewReader(corrected.GetPng()))
	require.NoError(t, err)
	require.InDelta(t, config.Width, config.Height, 4, "the crop is square")

	page.Click(".tile .outline", "")
	page.WaitForText("dialog [role=status]", "follows your marks")
	waitForDimming(page, 0.44, (trousersY-0.2)/0.8, true)
	page.Click("dialog button", "Reset")
	waitForDimming(page, 0.45, trousersY, false)
	page.Click("button", "Save outline")
	page.WaitUntil(formatSketchCheck(0, automatic.GetPng()))
}

func TestTileWarningOpensTheOutlineEditor(t *testing.T) {
	t.Parallel()
	page, _ := openBoardWithPhoto(t, encodePhoto(t, 0))
	page.WaitForCount(".tile .warning", "", 0)
	// Only a color model warns, and none trains within a test.
	browsertest.Evaluate[any](page, fmt.Sprintf(`((fetchOriginal) => (globalThis.fetch = async (url, options) => {
		const response = await fetchOriginal(url, options);
		if (!url.endsWith("/Draw")) return response;
		return Response.json({ sketches: (await response.json()).sketches.map((sketch) => ({ ...sketch, warning: %q })) });
	}))(fetch), null`, markup))
	page.Click("button", "Vary the pen")
	page.WaitForText(".tile .warning", "This sketch may be wrong: "+markup)
	page.CheckLayout("tile-warning")
	page.Click(".tile .warning button", "Correct the outline")
	page.WaitForText("dialog h2", "Outline of worn.png")
}
