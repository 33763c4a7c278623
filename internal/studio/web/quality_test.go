package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
)

func TestOwnerSeesThatAStyleWasLearnedPoorly(t *testing.T) {
	t.Parallel()
	page, data := browsertest.OpenPage(t), t.TempDir()
	// Each sketch is a single dot at a position that does not depend on its photo.
	pairs := synthetic.NewStudio(dataSeed, 0).RenderPairs(2*dataset.MinPairCount, 16)
	clear(pairs.Sketches)
	for index := range pairs.GetCount() {
		pairs.GetSketch(index)[(2+index/12)*pairs.Size+2+index%12] = 255
	}
	require.NoError(t, dataset.WritePairs(data, pairs))
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	paris := &testStudio{t: t, config: studio.Config{Home: home, DataDirectory: data, SlotCount: 1, Models: gan.ListTestModels()}}

	page.Navigate(paris.startAgent().getOwnerLink())
	page.Click("nav a", "Our styles")
	page.WaitForText("[data-part=quality]", "learned poorly")
}
