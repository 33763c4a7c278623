package styles

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// Both backups are from a time at which the default style shared the pairs, so the home's history confirms the restored catalogue.
func TestKnownBugRestoringHomeAndClusterToBeforeAHoldReleasesHeldPairs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "main", "public")
		f.writeDirectory(".", "client", "secret")
		f.restartLibrary()
		restoredCatalogue := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: f.GetRevision("")}}, PredatesRestore: true}
		restoredHome := t.TempDir()
		f.copyIdentityDirectory(pki.GetIdentityDirectory(restoredHome))
		require.NoError(t, os.MkdirAll(filepath.Join(f.directory, "styles/anna"), 0o700))
		// The pairs move to a private style and back, after which the default style holds them.
		for _, move := range [][2]string{{"%s/client", "styles/anna/%s"}, {"styles/anna/%s", "%s/client"}} {
			f.stopLibrary()
			for _, side := range []string{"photos", "sketches"} {
				f.renameFile(fmt.Sprintf(move[0], side), fmt.Sprintf(move[1], side))
			}
			f.restartLibrary()
			f.requireSeeds("", "public")
		}

		f.stopLibrary()
		f.home = restoredHome
		require.NoError(t, StoreExpectedRevisions(f.home, f.getSharing(), restoredCatalogue))
		f.restartLibrary()
		var violation error
		if f.GetRevision("") != 0 && slices.Contains(f.listSeeds(""), "secret") {
			violation = errors.New("the shared default style uses the held pairs")
		}
		knownbug.ExpectFailure(t, "lost-holds", violation)
	})
}
