package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestOwnerControlsWhichPairsEnterASharedStyle(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	owner, data, outside := testHome{t, cluster.EnrollStudio("a").Home}, t.TempDir(), t.TempDir()
	pairs, annaPath := synthetic.NewStudio(2, 0).RenderPairs(5, 16), filepath.Join(data, dataset.StylesDirectory, "anna")
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(2*dataset.MinPairCount, 16)))
	require.NoError(t, dataset.WritePairs(annaPath, pairs.SelectPairs([]int{0, 1, 2})))
	require.NoError(t, dataset.WritePairs(filepath.Join(outside, "other"), pairs.SelectPairs([]int{3, 4})))
	waitForList := func(pattern string) {
		t.Helper()
		coordinatortest.WaitUntil(t, "the list of styles matches "+pattern, func() bool {
			return regexp.MustCompile(pattern).MatchString(owner.requireSuccess("studio", "style", "list"))
		})
	}
	owner.startQuickAgent(data)
	owner.requireSuccess("studio", "share", "none")
	owner.requireSuccess("studio", "style", "add", "client", "styles/anna/photos/000000.png")
	owner.requireSuccess("studio", "share", "all", "--style", "anna")

	for _, side := range []string{dataset.PhotosDirectory, dataset.SketchesDirectory} {
		require.NoError(t, os.Link(filepath.Join(data, side, "000000.png"), filepath.Join(annaPath, side, "copy.png")))
	}
	waitForList(`(?s)\nanna +2 .*styles/anna/photos/copy.png: 1 pair is from style \(default\) and held back from style anna`)
	owner.requireFailure("further pairs are held back", "mix", "create", "--with", "a/anna")
	owner.requireFailure("is held back", "studio", "style", "release", "photos")
	owner.requireSuccess("studio", "style", "release", "styles/anna/photos/copy.png")
	waitForList(`\nanna +3 +- +all `)

	require.NoError(t, os.Rename(annaPath, filepath.Join(outside, "anna")))
	waitForList("it is not in the data directory")
	owner.requireFailure("add --allow-wider-sharing", "studio", "style", "remove", "client")
	owner.requireSuccess("studio", "style", "remove", "client", "--allow-wider-sharing")
	require.Contains(t, owner.requireSuccess("studio", "status"), "style anna: it is shared, but not in the data directory")

	require.NoError(t, os.Rename(filepath.Join(outside, "other"), annaPath))
	waitForList(`\nanna +\d +- +none `)
}
