package web_test

import (
	"image/png"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

func TestPickerTriesAStyleOnTheDesignersPhoto(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	_, paris, lagos := startTwoDepositors(t)
	lagos.shareUnder(true, &apiv1.Terms{MaxSharePercent: 40})
	page.Navigate(web.FormatSignInLink(paris.URL, paris.addDesigner("alice")))
	page.Click("a", "New mix")
	page.Click(".partner button", "Try")
	page.WaitForText(".trial-note", "Shown at 40%")
	page.WaitForCount(".partner :checked", "", 0)
	browsertest.Evaluate[string](page, `globalThis.sample = document.querySelector(".partner img").src`)

	file, err := os.Create(filepath.Join(t.TempDir(), "coat.png"))
	require.NoError(t, err)
	require.NoError(t, png.Encode(file, phototest.DrawWornShirt(200)))
	require.NoError(t, file.Close())
	page.ChooseFiles(".trial-hint input", file.Name())
	page.WaitUntil(`document.querySelector(".partner img").src !== sample`)
	page.CheckLayout("trial")
	mixes := studiotest.CallMethod(t, paris.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes()
	require.Len(t, mixes, 1)
	require.Equal(t, "Trial of lagos", mixes[0].GetName())
}
