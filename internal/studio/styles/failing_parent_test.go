package styles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestFailingImportOfAParentDelaysNoOtherStyle(t *testing.T) {
	for name, breakImport := range map[string]func(*fixture){
		"added pairs after a join": func(f *fixture) {
			published := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: f.GetRevision("")}}}
			f.stopLibrary()
			require.NoError(f.t, StoreExpectedRevisions(f.home, f.getSharing(), published))
			f.writeDirectory(".", "added", "next")
			f.restartLibrary()
		},
		"unreadable directory": func(f *fixture) {
			f.renameFile("server", "unmounted")
			f.advanceToNextScan()
		},
		"unreadable directory at the start": func(f *fixture) {
			f.stopLibrary()
			f.renameFile("server", "unmounted")
			f.restartLibrary()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.writeDirectory(".", "season", "public")
				f.renameFile("photos/season", "server")
				require.NoError(t, os.Symlink(filepath.Join(f.directory, "server"), filepath.Join(f.directory, "photos/season")))
				f.writePairs("styles/anna", pairCount)
				f.restartLibrary()
				inheritedSources := f.FindBase(smallModel, "anna").Sources
				require.Len(t, inheritedSources, 2)

				breakImport(f)
				require.NotEmpty(t, f.ListStyles()[0].Problem)
				require.ErrorIs(t, f.checkSources("anna", inheritedSources), ErrInvalidSources)
				for _, observeState := range []func(){f.advanceToNextScan, f.restartLibrary} {
					observeState()
					require.Equal(t, "base 3", f.getBaseText(smallModel, "anna"))
					require.Empty(t, f.listTasks()[2].GetParentBase())
				}
			})
		})
	}
}
