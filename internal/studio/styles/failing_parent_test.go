package styles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailingImportOfAParentDelaysNoOtherStyle(t *testing.T) {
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
