package web_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// openMixOfThreeStudios shows mix 1, which waits for lagos and seoul, to the owner of paris.
func openMixOfThreeStudios(t *testing.T) (*browsertest.Page, *testStudio) {
	page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
	cluster.EnrollStudio("lagos")
	cluster.EnrollStudio("seoul")
	paris := enrollSyntheticStudio(t, cluster, "paris").startAgent()
	studiotest.CallMethod(t, paris.CreateMix,
		&apiv1.CreateLocalMixRequest{Id: "coats", Model: syntheticModel, Weights: []*apiv1.StudioWeight{{Studio: "lagos"}, {Studio: "seoul"}}})
	page.Navigate(paris.getOwnerLink())
	page.Click(".mix-row", "")
	page.WaitUntil(formatShareCheck("34 33 33"))
	return page, paris
}

// waitForStoredBlend waits until the owner's blend of mix 1 has seed and the first weight firstWeight.
func (s *testStudio) waitForStoredBlend(firstWeight float64, seed uint64) {
	coordinatortest.WaitUntil(s.t, "the blend is stored", func() bool {
		blends := studiotest.CallMethod(s.t, s.GetWorkspace, &apiv1.GetWorkspaceRequest{}).GetBlends()
		return len(blends) == 1 && blends[0].GetSeed() == seed && blends[0].GetWeights()[0].GetWeight() == firstWeight
	})
}

func TestSharesSurviveALockAndAReload(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	page.Click(".slider .lock", "")
	page.WaitUntil(formatShareCheck("34 33 33"))
	page.TypeInto("[aria-label='Percentage of paris']", "37.5"+kb.Enter)
	page.TypeInto("[aria-label='Percentage of lagos']", "50"+kb.Enter)
	page.Click("button", "Vary the pen")
	paris.waitForStoredBlend(0.375, 1)
	page.Navigate(paris.URL + "/#/mixes/1")
	page.WaitUntil(formatShareCheck("37.5 50 12.5"))

	studiotest.CallMethod(t, paris.FinishMix, &apiv1.FinishMixRequest{Mix: "coats", WithoutStudios: []string{"lagos"}})
	page.WaitForText(".panel .notice", "saved with lagos")
	page.WaitUntil(formatShareCheck("75 25"))
}

func TestVaryingThePenKeepsAnotherBrowsersBlend(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	studiotest.CallMethod(t, paris.SaveBlend,
		&apiv1.SavedBlend{Mix: 1, Seed: 4, Weights: []*apiv1.StudioWeight{{Studio: "paris", Weight: 0.25}, {Studio: "seoul", Weight: 0.75}}})
	page.Click("button", "Vary the pen")
	paris.waitForStoredBlend(0.25, 5)
	page.WaitUntil(formatShareCheck("25 0 75"))
}

func TestDownloadSettingsSurviveAReload(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	browsertest.Evaluate[any](page, `document.querySelector("[name=format]").value = "svg"`)
	page.Click("label", "Transparent background")
	page.Navigate(paris.URL + "/#/mixes/1")
	page.WaitForText("label:has(:checked)", "Transparent background")
	require.Equal(t, "svg", browsertest.Evaluate[string](page, `document.querySelector("[name=format]").value`))
}

func TestBoardNamesRefusedFilesAndUndoesARemoval(t *testing.T) {
	t.Parallel()
	page, model := browsertest.OpenPage(t), gan.ListTestModels()[0]
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris := enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent()
	enrollTrainingStudio(t, cluster, "lagos", 1, model).startAgent()
	paris.RequestMix("coats", "", "lagos")
	paris.RequireFinalState("coats", apiv1.MixState_MIX_STATE_COMPLETE)
	page.Navigate(paris.getOwnerLink())
	page.Click(".mix-row", "")
	page.WaitForText("button", "Add photos")
	photoPath, textPath := filepath.Join(t.TempDir(), "coat.jpg"), filepath.Join(t.TempDir(), "notes.jpg")
	require.NoError(t, os.WriteFile(photoPath, encodePhoto(t, 0), 0o644))
	require.NoError(t, os.WriteFile(textPath, []byte("text"), 0o644))
	page.ChooseFiles("input[type=file]", photoPath, textPath)
	page.WaitForText(".refused-note", "No sketch for notes.jpg")
	page.WaitForText("h2", "Sketches (1)")
	require.True(t, browsertest.Evaluate[bool](page, `document.querySelector(".board .slider, .board .tile").matches(".slider")`),
		"the sliders precede the tiles in the tab order")

	page.Click("[aria-label='Remove coat.jpg']", "")
	page.WaitForText("#toast", "Removed coat.jpg")
	page.WaitForCount(".tile", "coat.jpg", 0)
	page.CheckLayout("undo")
	page.Click("#toast button", "Undo")
	page.WaitForCount(".tile:has(.sketch:not([hidden]))", "coat.jpg", 1)
}
