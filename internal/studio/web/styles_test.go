package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

// setNetworkFailure makes the page's calls fail as they do without a network, or work again.
func setNetworkFailure(page *browsertest.Page, isFailing bool) {
	browsertest.Evaluate[any](page, fmt.Sprintf(`globalThis.originalFetch ??= fetch,
		globalThis.fetch = %t ? () => Promise.reject(new TypeError("no network")) : originalFetch, null`, isFailing))
}

func TestSharingFormRecoversAndNeverUndoesAnotherOwnersChange(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	cluster := startSyntheticCluster(t)
	paris, lagos := enrollSyntheticStudio(t, cluster, "paris").startAgent(), enrollSyntheticStudio(t, cluster, "lagos").startAgent()
	page.Navigate(paris.getOwnerLink())
	page.WaitForText(".account", "owner")
	setNetworkFailure(page, true)
	page.Click("nav a", "Our styles")
	page.WaitForText("[role=alert]", "This page keeps trying")
	setNetworkFailure(page, false)

	page.Click("label", "Ask me before each mix")
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	page.Click("button", "Save")
	page.WaitForText("[role=alert]", "Someone has changed")
	require.False(t, paris.getStatus().GetSharing().GetIsSharedWithAll())
	page.WaitForText("label:has(:checked)", "No other studio")

	page.Click("label", "Every studio")
	page.Click("label", "Ask me before each mix")
	saveApprovalRequirement(page, paris)
	createSyntheticMix(t, lagos, "first", "paris")
	page.Click(".style-use strong", "#1")
	createSyntheticMix(t, lagos, "second", "paris")
	studiotest.CallMethod(t, lagos.CancelMix, &apiv1.MixSelector{Mix: "first"})
	page.WaitForText(".style-use:only-child", "Cancelled") // The row under the pointer has been updated, and has not moved.
	page.WaitForText(".held-note", "A new mix appears")
	page.Click("h1", "")
	page.WaitForCount(".style-use", "", 2)
}

func TestOwnerSeesDataProblemsSplitsAStyleAndBlendsItsParts(t *testing.T) {
	t.Parallel()
	const size, pairCount = 16, 2 * dataset.MinPairCount
	page, data := browsertest.OpenPage(t), t.TempDir()
	pairs := synthetic.NewStudio(dataSeed, 0).RenderPairs(3*pairCount, size)
	copy(pairs.Sketches, pairs.Photos[:pairCount*size*size]) // A third of the garments are filled with ink.
	require.NoError(t, dataset.WritePairs(data, pairs))
	require.NoError(t, os.WriteFile(filepath.Join(data, dataset.PhotosDirectory, "unpaired.png"), nil, 0o600))
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	paris := &testStudio{t: t, config: studio.Config{Home: home, DataDirectory: data, SlotCount: 1, Models: gan.ListTestModels()}}

	page.Navigate(paris.startAgent().getOwnerLink())
	page.Click("nav a", "Our styles")
	page.WaitForText("details li", "unpaired.png")
	page.TypeInto(".field:last-child [name=group]", "filled")
	page.CheckLayout("split")
	page.Click("button", "Split into styles")
	page.WaitForText("dialog", "sketchmix studio style remove")
	page.Click("dialog button", "Split")
	page.Click(".scopes button", "filled")
	page.WaitForText("label:has(:checked)", "No other studio")
	page.WaitForText("p", "revision")

	page.Navigate(paris.URL + "/#/new")
	page.Click(".partner", "paris/filled")
	page.Click("button", "Start mixing")
	page.WaitForText("h1", "With paris/filled")
	page.WaitForCount(".tile .sketch", "", 6)
	page.CheckLayout("own-blend")
}

// startStudioWithNamedStyle starts a studio with a shared default style and the private style "maria".
func startStudioWithNamedStyle(t *testing.T) *testStudio {
	data := t.TempDir()
	for index, directory := range []string{data, filepath.Join(data, "styles", "maria")} {
		require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(dataSeed, index).RenderPairs(dataset.MinPairCount, 16)))
	}
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	paris := &testStudio{t: t, config: studio.Config{Home: home, DataDirectory: data, SlotCount: 1, Models: gan.ListTestModels()}}
	paris.startAgent()
	coordinatortest.WaitUntil(t, "both styles are listed", func() bool { return len(paris.getStatus().GetStyles()) == 2 })
	return paris
}

func (s *testStudio) removeDefaultStyle() {
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(s.t, os.Rename(filepath.Join(s.config.DataDirectory, side), filepath.Join(s.t.TempDir(), side)))
	}
	coordinatortest.WaitUntil(s.t, "the default style is absent", func() bool { return s.getStatus().GetStyles()[0].GetName() == "maria" })
}

func TestOwnerWithdrawsAnAbsentDefaultStyle(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startStudioWithNamedStyle(t)
	paris.removeDefaultStyle()
	require.Len(t, paris.getStatus().GetStyles(), 2)
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our styles")
	page.Click("fieldset.scopes button:nth-child(2)", "")
	page.Click("label", "No other studio")
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved for")
	require.False(t, paris.getStatus().GetSharing().GetIsSharedWithAll())
	page.Navigate(paris.URL + "/#/new")
	page.WaitForText("button", "Start mixing")
	page.Click("nav a", "Our styles")
	page.WaitForText("fieldset.scopes:not([hidden]) button:only-child", "maria")
}

func TestNewMixKeepsTheAccountsAbsentStyle(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startStudioWithNamedStyle(t)
	token := studiotest.CallMethod(t, paris.AddAccount, &apiv1.Account{Name: "maria", DefaultStyle: "maria"}).GetToken()
	require.NoError(t, os.RemoveAll(filepath.Join(paris.config.DataDirectory, "styles")))
	coordinatortest.WaitUntil(t, "the named style is absent", func() bool { return len(paris.getStatus().GetStyles()) == 1 })
	page.Navigate(web.FormatSignInLink(paris.URL, token))
	page.WaitForText(".account", "maria")
	page.Navigate(paris.URL + "/#/new")
	page.Click(".partner", "paris")
	page.WaitForText("[role=alert]", "no style named")
}

func TestSharingFormKeepsItsStyleWhileThatIsAbsent(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startStudioWithNamedStyle(t)
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our styles")
	page.WaitForText("[aria-pressed=true]", "Default style")
	paris.removeDefaultStyle()
	page.WaitForText("p", "not in the data directory")
	page.Click("label", "Every studio")
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved for “Default style”")
	require.True(t, paris.getStatus().GetSharing().GetIsSharedWithAll())
	require.Empty(t, paris.getStatus().GetSharing().GetStyles())
}

func TestAbsentPrivateDefaultStyleIsTheStartingStyle(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startStudioWithNamedStyle(t)
	studiotest.CallMethod(t, paris.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	paris.removeDefaultStyle()
	page.Navigate(paris.getOwnerLink())
	page.WaitForText(".account", "owner")
	page.Navigate(paris.URL + "/#/new")
	page.WaitForText("button", "Start mixing")
	require.Empty(t, browsertest.Evaluate[string](page, `document.querySelector("form.new-mix select:has([value=maria])").value`))
}

func TestSharingFormFollowsARenameThatChangesOnlyTheCase(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startStudioWithNamedStyle(t)
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our styles")
	page.Click("fieldset.scopes button", "maria")
	page.Click("label", "Every studio")
	directory := filepath.Join(paris.config.DataDirectory, dataset.StylesDirectory)
	require.NoError(t, os.Rename(filepath.Join(directory, "maria"), filepath.Join(directory, "Maria")))
	page.WaitForText("[aria-pressed=true]", "Maria")
	page.Click("button", "Save")
	page.WaitForText("#toast", "Saved for “Maria”")
	require.Equal(t, "all", browsertest.Evaluate[string](page, `document.querySelector("[name=audience]:checked").value`))
}
