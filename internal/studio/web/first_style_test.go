package web_test

import (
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
)

func readStartingStyle(page *browsertest.Page, host *testStudio) string {
	page.Navigate(host.getOwnerLink())
	page.Click("a", "New mix")
	page.WaitForText("button", "Start mixing")
	return browsertest.Evaluate[string](page, `document.querySelector("form.new-mix select:has([value=maria])").value`)
}

func (s *testStudio) waitForEmptyDefaultStyle() {
	coordinatortest.WaitUntil(s.t, "the default style has no pairs, and another has", func() bool {
		styles := s.getStatus().GetStyles()
		return len(styles) > 1 && styles[0].GetName() == "" && styles[0].GetPairCount() == 0 && styles[0].GetProblem() != "" &&
			styles[1].GetPairCount() > 0
	})
}

func TestFormsSkipTheDefaultStyleAfterItsSplit(t *testing.T) {
	t.Parallel()
	const size, pairCount = 16, 2 * dataset.MinPairCount
	page, data := browsertest.OpenPage(t), t.TempDir()
	pairs := synthetic.NewStudio(dataSeed, 0).RenderPairs(3*pairCount, size)
	copy(pairs.Sketches, pairs.Photos[:pairCount*size*size]) // A third of the garments are filled with ink.
	require.NoError(t, dataset.WritePairs(data, pairs))
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	paris := &testStudio{t: t, config: studio.Config{Home: home, DataDirectory: data, SlotCount: 1, Models: gan.ListTestModels()}}
	paris.startAgent()
	coordinatortest.WaitUntil(t, "the groups are listed", func() bool {
		return len(studiotest.CallMethod(t, paris.ListStyles, &apiv1.ListStylesRequest{}).GetStyles()[0].GetGroups()) == 2
	})
	studiotest.CallMethod(t, paris.SplitStyle, &apiv1.SplitStyleRequest{GroupNames: []string{"maria", "nadia"}})
	paris.waitForEmptyDefaultStyle()

	require.Equal(t, "maria", readStartingStyle(page, paris))
	page.Click("nav a", "Our styles")
	page.WaitForText(".scopes [aria-pressed=true]", "maria")
	page.WaitForText(".scopes [aria-pressed=false]", "Default style")
}

func TestNewMixKeepsADefaultStyleWhoseFilesAreAbsent(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startStudioWithNamedStyle(t)
	coordinatortest.WaitUntil(t, "the default style is imported", func() bool { return paris.getStatus().GetStyles()[0].GetPairCount() > 0 })
	paths, err := filepath.Glob(filepath.Join(paris.config.DataDirectory, "*", "*.png"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	paris.waitForEmptyDefaultStyle()
	require.Empty(t, readStartingStyle(page, paris))
}
