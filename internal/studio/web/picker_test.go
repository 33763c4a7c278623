package web_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// writePhoto returns the path of a new file with that name and content.
func writePhoto(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o644))
	return path
}

// openTrial shows paris's owner the picker with a finished trial of lagos.
func openTrial(t *testing.T) (*browsertest.Page, *testStudio) {
	page := browsertest.OpenPage(t)
	_, paris, _ := startTwoDepositors(t)
	page.Navigate(paris.getOwnerLink())
	page.Click("a", "New mix")
	page.Click(".partner button", "Try")
	page.WaitForCount(".partner img", "", 1)
	return page, paris
}

// waitForTrialSketch waits until the picker shows the sketch that mix 1 draws of photo in lagos's style.
func waitForTrialSketch(page *browsertest.Page, paris *testStudio, photo []byte) {
	request := &apiv1.DrawRequest{Mix: "#1", Photos: [][]byte{photo}, Weights: listShares(1), Format: &apiv1.SketchFormat{Size: 384}}
	expected := base64.StdEncoding.EncodeToString(studiotest.CallMethod(paris.t, paris.Draw, request).GetSketches()[0].GetPng())
	page.WaitUntil(fmt.Sprintf(`document.querySelector(".partner img").src.endsWith(%q)`, expected))
}

func TestTrialDrawsThePhotoThatWasChosenLast(t *testing.T) {
	t.Parallel()
	page, paris := openTrial(t)
	dress, shirt := encodePhoto(t, 0), encodePhoto(t, 1)
	for _, name := range []string{"dress.jpg", "shirt.jpg", "dress.jpg"} {
		photo := map[string][]byte{"dress.jpg": dress, "shirt.jpg": shirt}[name]
		page.ChooseFiles(".trial-hint input", writePhoto(t, name, photo))
		waitForTrialSketch(page, paris, photo)
	}
	page.WaitForText(".trial-note", "This is dress.jpg")
	page.CheckLayout("trial-photo")
	browsertest.Evaluate[any](page, `((select) => (select.selectedIndex = [...select.options].findIndex((option) => option.text === "shirt.jpg"),
		select.dispatchEvent(new Event("change"))))(document.querySelector(".trial-hint select"))`)
	waitForTrialSketch(page, paris, shirt)
}

func TestTrialNamesASampleAndARefusedPhoto(t *testing.T) {
	t.Parallel()
	page, _ := openTrial(t)
	page.WaitForText(".trial-note", "This is a sample")
	browsertest.Evaluate[any](page, `((dataTransfer) => (dataTransfer.items.add(new File(["text"], "notes.jpg")),
		dispatchEvent(new DragEvent("drop", { dataTransfer }))))(new DataTransfer())`)
	page.WaitForText(".new-mix .notice.error", "notes.jpg: ")
	page.WaitForText(".trial-note", "No sketch for notes.jpg")
	page.WaitForCount(".partner img", "", 0)
	page.CheckLayout("trial-refusal")
}

func TestTrialIsReusedAfterAReload(t *testing.T) {
	t.Parallel()
	page, paris := openTrial(t)
	page.Navigate(paris.URL + "/#/new")
	page.Click(".partner button", "Try")
	page.WaitForCount(".partner button", "Try", 0)
	require.Len(t, studiotest.CallMethod(t, paris.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes(), 1)
	require.True(t, browsertest.Evaluate[bool](page, `document.activeElement.matches(".partner input")`))
}

func TestPickerDrawsSamplesWithTheLargestModel(t *testing.T) {
	t.Parallel()
	page, paris := openTrial(t)
	paris.RequireFinalState("#1", apiv1.MixState_MIX_STATE_COMPLETE)
	page.Click("nav a", "Kept sketches")
	// The list gets a newer copy of the mix with a smaller model.
	browsertest.Evaluate[any](page, `((originalFetch) => (globalThis.fetch = async (url, options) => {
		if (url.endsWith("/Draw")) globalThis.drawnMix = JSON.parse(options.body).mix;
		const response = await originalFetch(url, options);
		if (!url.endsWith("/ListMixes") || !options.body.includes("MIX_STATE_PARTIAL")) return response;
		const [original] = (await response.json()).mixes;
		const smaller = structuredClone(original);
		[smaller.mix.spec.number, smaller.mix.spec.request.model] = ["2", "sketch8-v3"];
		return Response.json({ mixes: [smaller, original] });
	}))(fetch), location.hash = "#/new"`)
	page.WaitUntil("globalThis.drawnMix")
	require.Equal(t, "#1", browsertest.Evaluate[string](page, "drawnMix"))
}

func TestPickerDrawsSamplesOfOwnStylesWithoutTheListOfPartners(t *testing.T) {
	t.Parallel()
	page, paris := openTrial(t)
	paris.RequireFinalState("#1", apiv1.MixState_MIX_STATE_COMPLETE)
	page.Click("nav a", "Kept sketches")
	page.WaitForCount(".new-mix", "", 0)
	browsertest.Evaluate[any](page, `((originalFetch) => (globalThis.fetch = (url, options) => {
		if (url.endsWith("/Draw")) globalThis.sampledStudio = JSON.parse(options.body).weights[0].studio;
		return url.endsWith("/ListPartners") ? new Promise(() => {}) : originalFetch(url, options);
	}))(fetch), location.hash = "#/new"`)
	page.WaitUntil(`globalThis.sampledStudio === "paris"`)
}
