package pairfiles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsolutePathMayReachTheDataSetThroughASymbolicLink(t *testing.T) {
	parent := t.TempDir()
	getPath := func(name string) string { return filepath.Join(parent, name) }
	require.NoError(t, os.MkdirAll(getPath("data/photos"), 0o700))
	for link, target := range map[string]string{"link": "data", "photo-link": "data/photos", "data/photos/external": "."} {
		require.NoError(t, os.Symlink(getPath(target), getPath(link)))
	}
	for _, root := range []string{"data", "link"} {
		for name, expected := range map[string]string{
			"data/photos": "photos", "link/photos": "photos", "link/photos/deleted/a.png": "photos/deleted/a.png",
			"photo-link/a.png": "photos/a.png", "link/photos/external/a.png": "photos/external/a.png", "other": "../other",
		} {
			require.Equal(t, []string{expected}, MakePathsRelative(getPath(root), []string{getPath(name)}), "%s in %s", name, root)
		}
	}
}
