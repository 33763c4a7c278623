package web_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
)

// openSplitOffer shows a shared style of two groups, and names the smaller one.
func openSplitOffer(t *testing.T, largerCount, smallerCount int) (*browsertest.Page, *testStudio) {
	const size = 16
	page, data := browsertest.OpenPage(t), t.TempDir()
	pairs := synthetic.NewStudio(dataSeed, 0).RenderPairs(largerCount+smallerCount, size)
	copy(pairs.Sketches, pairs.Photos[:smallerCount*size*size]) // These garments are filled with ink.
	require.NoError(t, dataset.WritePairs(data, pairs))
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	paris := &testStudio{t: t, config: studio.Config{Home: home, DataDirectory: data, SlotCount: 1, Models: gan.ListTestModels()}}
	page.Navigate(paris.startAgent().getOwnerLink())
	page.Click("nav a", "Our styles")
	page.TypeInto(".field:last-child [name=group]", "dark")
	return page, paris
}

func TestSplitThatLeavesNoTrainableStyleIsRefused(t *testing.T) {
	t.Parallel()
	page, paris := openSplitOffer(t, 50, 30)
	_, err := paris.SplitStyle(t.Context(), connect.NewRequest(&apiv1.SplitStyleRequest{GroupNames: []string{"", "dark"}}))
	require.ErrorContains(t, err, "a style needs 64 pairs")
	page.Click("button", "Split into styles")
	page.WaitForText("[role=alert]", "none could train")
	require.Len(t, paris.getStatus().GetStyles(), 1)
}

func TestSplitAsksBeforePartnersLoseTheStyle(t *testing.T) {
	t.Parallel()
	page, paris := openSplitOffer(t, 100, 40)
	page.TypeInto(".field:first-child [name=group]", "light")
	page.Click("button", "Split into styles")
	page.WaitForText("dialog", "this style and “dark” cannot train. Your partners can then no longer mix this style.")
	page.CheckLayout("split-question")
	require.Len(t, paris.getStatus().GetStyles(), 1)
}
