package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

func TestInvisibleNameGivesTheDefaultTitle(t *testing.T) {
	t.Parallel()
	page, paris := openMixOfThreeStudios(t)
	for _, names := range [][2]string{{"Coats", "Coats"}, {"\u200b", "With lagos and seoul"}, {"Ha\u202ets", "Hats"}} {
		studiotest.CallMethod(t, paris.RenameMix, &apiv1.RenameMixRequest{Mix: "#1", Name: names[0]})
		page.WaitForText("h1", names[1])
	}
}

func TestTileFitsANarrowPhoneAndItsKeptSketchNamesTheMix(t *testing.T) {
	t.Parallel()
	page, _ := openBoardWithPhoto(t, encodePhoto(t, 0))
	page.SetWidth(320)
	page.WaitUntil("innerWidth === 320")
	require.Equal(t, 1, browsertest.Evaluate[int](page,
		`new Set([...document.querySelectorAll(".tile .icon")].map((icon) => icon.offsetTop)).size`), "rows of icons")
	page.Click(".tile .keep", "")
	page.Click("nav a", "Kept sketches")
	page.WaitForText(".kept .tile", "With lagos")
	page.CheckLayout("kept-mix")
}

func TestRemovedDesignerIsToldWhyTheSessionEnded(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), enrollSyntheticStudio(t, startSyntheticCluster(t), "paris").startAgent()
	page.Navigate(web.FormatSignInLink(paris.URL, paris.addDesigner("maria")))
	page.WaitForText(".account", "maria")
	studiotest.CallMethod(t, paris.RemoveAccount, &apiv1.Account{Name: "maria"})
	page.WaitForText(".sign-in [role=alert]", "your account was removed")
}
