package styles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestFailingImportOfAParentDelaysNoOtherStyle(t *testing.T) {
	t.Parallel()
	for name, breakImport := range map[string]func(*fixture){
		"unreadable directory": func(f *fixture) {
			f.renameFile("server", "unmounted")
			f.advanceToNextScan()
		},
		"unreadable directory at the start": func(f *fixture) {
			f.stopLibrary()
			f.renameFile("server", "unmounted")
			f.restartLibrary()
		},
		"added pairs in a new home": func(f *fixture) {
			f.openHome(records.NewInMemory())
			f.writeDirectory(".", "added", "next")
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
				expectedTaskCount := 3
				if f.FindBase(smallModel, "") != nil {
					expectedTaskCount++ // A new home trains its unconfirmed pairs for its own mixes.
				}
				require.NotEmpty(t, f.ListStyles()[0].Problem)
				require.ErrorIs(t, f.checkSources("anna", inheritedSources), ErrInvalidSources)
				for _, observeState := range []func(){f.advanceToNextScan, f.restartLibrary} {
					observeState()
					require.Len(t, f.FindBase(smallModel, "anna").Sources, 1)
					require.Len(t, f.listTasks(), expectedTaskCount)
					require.Empty(t, f.listTasks()[expectedTaskCount-1].GetParentBase())
				}
			})
		})
	}
}
