package web_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// pausingTrainer reports its generator as a preview, and returns it only once resumed is closed.
type pausingTrainer struct {
	training.StyleTrainer
	resumed chan struct{}
}

func (p pausingTrainer) TrainGenerator(
	ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult),
) (*apiv1.GeneratorResult, error) {
	result, err := p.StyleTrainer.TrainGenerator(ctx, task, func(*apiv1.GeneratorResult) {})
	if err != nil || task.GetIsPreview() {
		return result, err
	}
	reportProgress(&apiv1.GeneratorResult{Generator: result.GetGenerator(), CompletedFraction: 0.5})
	return result, lifecycle.WaitForTrigger(ctx, p.resumed)
}

func TestDesignerMixesAndDrawsWithoutATerminal(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	models := gan.ListTestModels()
	model, resumed := models[0], make(chan struct{})
	model.NewTrainer = func(base []byte) (training.StyleTrainer, error) {
		trainer, err := models[0].NewTrainer(base)
		return pausingTrainer{trainer, resumed}, err
	}
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris := enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent()
	enrollTrainingStudio(t, cluster, "lagos", 1, model).startAgent()
	cluster.EnrollStudio("seoul")
	require.NoError(t, cluster.EnrollStudio("milan").NewClient(t).SetSharing(t.Context(), &apiv1.Sharing{}))

	signInWithKey(page, paris)
	requestMix(page)
	finishWithoutOfflineStudio(page)

	page.WaitForText("h2", "Learning to draw your blend")
	page.WaitForText(".progress", "left")
	page.WaitForCount(".tile .sketch", "", 6)
	page.WaitForText(".previews img", "")
	page.WaitForCount("button", "Export generator", 0)
	page.CheckLayout("preview")
	close(resumed)
	page.WaitForText(".mix-view .notice", "Complete without seoul")
	page.WaitForText(".mix-row", "Ready, in part")
	page.WaitForText(".mix-row", "paris\u00a067% · lagos\u00a033%")

	drawPhotos(t, page, paris)

	page.Click("button", "Rename")
	page.TypeInto("dialog input", strings.Repeat("é", 65)+kb.Enter)
	page.WaitForText("dialog", "too long")
	page.CheckLayout("dialog")
	page.TypeInto("dialog input", "Spring coats"+kb.Enter)
	page.WaitForText("h1", "Spring coats")
	page.Click("button", "Export generator")
	exported := page.ReadDownload("Spring coats.safetensors")
	tensors, err := safetensors.DecodeTensors(exported)
	require.NoError(t, err)
	require.NotEmpty(t, tensors)
	require.Contains(t, string(exported), `"sketchmix_weights":"paris=0,lagos=1"`)
	page.Click("a", "New mix")
	page.WaitForCount(".partner:has([value=lagos]) .sketch", "", 3)
	page.CheckLayout("catalogue")
	page.Click(".mix-row", "Spring coats")

	page.Click("button", "Delete")
	page.Click("dialog button", "Delete")
	page.WaitForText("aside", "No mixes yet")
	page.Click("nav a", "Kept sketches")
	page.WaitForText(".tile", "robe été-sketch.png")
	page.CheckLayout("kept")
	page.Navigate(paris.URL + "/#/mixes/1")
	page.WaitForText("main", "does not exist")
	require.Empty(t, browsertest.Evaluate[[]string](page,
		`performance.getEntriesByType("resource").map((entry) => entry.name).filter((url) => !url.startsWith(location.origin))`))
}

func signInWithKey(page *browsertest.Page, host *testStudio) {
	page.Navigate(host.URL)
	page.TypeInto("[name=token]", "wrong"+kb.Enter)
	page.WaitForText("[role=alert]", "belongs to no account")
	page.CheckLayout("sign-in")
	page.TypeInto("[name=token]", " "+strings.ToLower(host.addDesigner(markup))+" "+kb.Enter)
	page.WaitForText(".account", markup)
	page.WaitForText("aside", "No mixes yet")
	page.WaitForCount("nav a", "Our styles", 0)
	page.CheckLayout("welcome")
}

func formatShareCheck(expected string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(".share input")].map((input) => input.value).join(" ") === %q`, expected)
}

func requestMix(page *browsertest.Page) {
	page.Click("a", "New mix")
	page.WaitForText(".partner:has(:disabled)", "Does not share with you")
	page.PressKeys(kb.Tab + " ")
	page.TypeInto(".share input", "75"+kb.Enter)
	page.Click(".partner", "seoul")
	page.WaitUntil(formatShareCheck("50 17 33"))
	page.Click(".slider .lock", "")
	page.TypeInto("[aria-label='Percentage of lagos']", "25"+kb.Enter)
	page.WaitUntil(formatShareCheck("50 25 25"))
	page.TypeInto("[name=name]", markup)
	page.CheckLayout("new-mix")
	page.PressKeys(kb.Enter)
	page.WaitForText("h1", markup)
	page.WaitForText(".mix-row strong", markup)
	page.WaitForText(".mix-row", "paris\u00a050% · lagos\u00a025% · seoul\u00a025%")
}

func finishWithoutOfflineStudio(page *browsertest.Page) {
	page.WaitForText("h2", "Waiting for seoul")
	page.WaitForText(".members li", "seoul offline")
	page.CheckLayout("waiting")
	page.Click("button", "Finish without seoul")
	page.Click("dialog button", "Finish without them")
}
