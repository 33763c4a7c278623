package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadablePhotosBecomeItemsThatFailAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("in", 0o700))
	for _, name := range []string{"coat.png", "notes.psd"} {
		require.NoError(t, os.WriteFile(filepath.Join("in", name), []byte("image"), 0o600))
	}
	require.NoError(t, os.Symlink("unmounted", filepath.Join("in", "dress.png")))
	items, err := listDrawItems([]string{"missing.png", "in"}, "out", ".png", io.Discard)
	require.NoError(t, err)
	isReadable := map[string]bool{}
	for _, item := range items {
		_, err := readBoundedFile(item.photoPath, 100)
		isReadable[filepath.ToSlash(item.photoPath)] = err == nil
	}
	require.Equal(t, map[string]bool{"missing.png": false, "in/coat.png": true, "in/dress.png": false}, isReadable)
}

func TestEarlierSketchesAreNotListedAsPhotos(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("coat.jpg", nil, 0o600))
	require.NoError(t, os.WriteFile("coat.png", []byte(earlierSketch), 0o600))
	for _, arguments := range [][]string{{"."}, {"coat.jpg", "coat.png"}} {
		items, err := listDrawItems(arguments, ".", ".png", io.Discard)
		require.NoError(t, err)
		require.Equal(t, []drawItem{{photoPath: "coat.jpg", sketchPath: "coat.png"}}, items)
	}
	items, err := listDrawItems([]string{"coat.png"}, "out", ".png", io.Discard)
	require.NoError(t, err)
	require.Len(t, items, 1)
}

// A power loss damages a file that is written under its final name, and that file's second link shows such a write.
func TestSketchIsNeverWrittenUnderItsFinalName(t *testing.T) {
	directory := t.TempDir()
	item := drawItem{photoPath: filepath.Join(directory, "coat.jpg"), sketchPath: filepath.Join(directory, "out", "coat.png")}
	require.NoError(t, os.WriteFile(item.photoPath, nil, 0o600))
	first, link := []byte(earlierSketch+"first"), filepath.Join(directory, "link")
	require.NoError(t, writeSketchFile(item, first))
	require.NoError(t, os.Link(item.sketchPath, link))
	require.NoError(t, os.Chmod(item.sketchPath, 0o660))
	require.NoError(t, writeSketchFile(item, []byte(earlierSketch+"second")))
	require.Equal(t, first, readTestFile(t, link))
	require.Equal(t, earlierSketch+"second", string(readTestFile(t, item.sketchPath)))
	entries, err := os.ReadDir(filepath.Dir(item.sketchPath))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.EqualValues(t, 0o660, info.Mode().Perm())
}

const earlierSketch = "<svg sketchmix_mix_id "
