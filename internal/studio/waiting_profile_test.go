package studio

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// listProfileRevisions returns, by style, the revisions that a join would expect after the agent's next publication.
func (s *testStudio) listProfileRevisions() map[string]uint64 {
	coordinatortest.WaitUntil(s.t, "the first scan has ended", func() bool { return !s.agent.compute.Styles.IsRestarting() })
	revisions := map[string]uint64{}
	for _, style := range s.agent.buildProfile().GetStyles() {
		revisions[style.GetStyle()] = cmp.Or(style.GetRevision(), style.GetUndersizedRevision())
	}
	return revisions
}

func TestNewHomePublishesTheEarlierRevisionsBeforeItsFirstImport(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	studio.config.Data = styles.DirectorySource(filepath.Join(t.TempDir(), "unmounted"))
	published := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: 7}, {Style: "anna", Revision: 8}}}
	require.NoError(t, styles.StoreExpectedRevisions(studio.config.Home, &apiv1.Sharing{}, published))
	studio.startAgent()
	require.Equal(t, map[string]uint64{"": 7, "anna": 8}, studio.listProfileRevisions())
}

func TestImagePublishesNoRevisionThatTheCheckForHeldPairsRefuses(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	directory := studio.useDefaultAndNamedStyle()
	studio.startAgent()
	coordinatortest.WaitUntil(t, "the styles are ready", func() bool { return studio.getStatus().GetIsReady() })
	importedRevision := studio.listProfileRevisions()[""]
	joinAgain := func(publishedRevision uint64) {
		studio.stopAgent()
		published := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: publishedRevision}}}
		require.NoError(t, styles.StoreExpectedRevisions(studio.config.Home, &apiv1.Sharing{}, published))
		studio.startAgent()
	}
	for _, publishedRevision := range []uint64{7, 0, importedRevision} {
		joinAgain(publishedRevision)
		require.Equal(t, publishedRevision, studio.listProfileRevisions()[""])
	}
	photoPaths, err := filepath.Glob(filepath.Join(directory, "photos", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(photoPaths[0]))
	coordinatortest.WaitUntil(t, "the profile has the revision of the remaining pairs", func() bool {
		revision := studio.listProfileRevisions()[""]
		return revision != 0 && revision != importedRevision
	})
}
