package styles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestRenamedDirectoryOfAPrivateStyleDoesNotJoinTheEnclosingStyle(t *testing.T) {
	for _, enclosingStyle := range []string{dataset.DefaultStyle, "archive"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("incoming", pairCount+1)
			for _, side := range []string{"photos", "sketches"} {
				f.renameFile(side, "archive")
				require.NoError(t, os.Mkdir(filepath.Join(f.directory, side), 0o700))
				f.renameFile("archive", side+"/archive")
				f.renameFile("incoming/"+side, side+"/archive/client")
			}
			require.NoError(t, dataset.DefineStyle(t.Context(), f.directory, "client", []string{"archive/client"}))
			if enclosingStyle != dataset.DefaultStyle {
				require.NoError(t, dataset.DefineStyle(t.Context(), f.directory, enclosingStyle, []string{"archive"}))
			}
			f.restartLibrary()
			revision := f.GetRevision(enclosingStyle)
			for _, side := range []string{"photos", "sketches"} {
				f.renameFile(side+"/archive/client", side+"/archive/client-2026")
			}
			for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
				observeChange()
				require.Equal(t, revision, f.GetRevision(enclosingStyle))
				page, err := f.ReadPage(t.Context(), enclosingStyle, 16, 1, 0, 1)
				require.NoError(t, err)
				require.Equal(t, pairCount, page.TotalCount)
			}

			require.NoError(t, f.RemoveStyle(t.Context(), "client"))
			f.advanceToNextScan()
			page, err := f.ReadPage(t.Context(), enclosingStyle, 16, 1, 0, 1)
			require.NoError(t, err)
			require.Equal(t, 2*pairCount+1, page.TotalCount)
		})
	}
}

func TestUploadCheckSeesADeletionBeforeThePeriodicScan(t *testing.T) {
	for _, deletedPath := range []string{"styles/anna/photos/000003.png", "styles/anna", "sketches/000003.png"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", pairCount)
			f.restartLibrary()
			sources := f.FindBase(smallModel, "anna").Sources
			require.NoError(t, f.CheckSourcesOnDisk(t.Context(), "anna", sources))
			require.NoError(t, os.RemoveAll(filepath.Join(f.directory, deletedPath)))
			require.ErrorIs(t, f.CheckSourcesOnDisk(t.Context(), "anna", sources), ErrInvalidSources, deletedPath)
		})
	}
}
