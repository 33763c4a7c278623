package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/drawing"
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

func TestDrawOmitsNoNamedSketchAndNoPhotoOfTheOutputDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	for path, content := range map[string]string{
		"in/coat.jpg": "", "in/out/dress.jpg": "", "in/old.png": earlierSketch, "in/out/coat.png": earlierSketch,
		"in/out/dress.svg": earlierSketch, "in/out/dress.jpg.png": earlierSketch,
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	for name, test := range map[string]struct {
		arguments       []string
		outputDirectory string
		expectedPaths   []string
	}{
		"named sketch":               {[]string{"in/coat.jpg", "./in/old.png"}, "new", []string{"new/coat.png", "new/old.png"}},
		"named and listed sketch":    {[]string{"in", "in/old.png"}, "new", []string{"new/coat.png", "new/old.png", "new/out/dress.png"}},
		"sketch with a photo's stem": {[]string{"in/coat.jpg", "in/out/coat.png"}, "new", []string{"new/coat.jpg.png", "new/coat.png.png"}},
		"outputs of a named photo":   {[]string{"in/out/dress.jpg", "in/out/dress.jpg.png", "in/out/dress.svg"}, "in/out", []string{"in/out/dress.png"}},
		"photo in output directory":  {[]string{"in"}, "in/out", []string{"in/out/coat.png", "in/out/out/dress.png"}},
	} {
		t.Run(name, func(t *testing.T) {
			items, err := listDrawItems(test.arguments, test.outputDirectory, ".png", io.Discard)
			require.NoError(t, err)
			var paths []string
			for _, item := range items {
				paths = append(paths, filepath.ToSlash(item.sketchPath))
			}
			require.Equal(t, test.expectedPaths, paths)
		})
	}
}

// A power loss damages a file that is written under its final name, and that file's second link shows such a write.
func TestSketchIsNeverWrittenUnderItsFinalName(t *testing.T) {
	directory := t.TempDir()
	item := drawItem{photoPath: filepath.Join(directory, "coat.jpg"), sketchPath: filepath.Join(directory, "out", "coat.png")}
	require.NoError(t, os.WriteFile(item.photoPath, nil, 0o600))
	first, link := buildSVGSketch("first"), filepath.Join(directory, "link")
	requireSketchWritten(t, item, first)
	require.NoError(t, os.Link(item.sketchPath, link))
	require.NoError(t, os.Chmod(item.sketchPath, 0o660))
	requireSketchWritten(t, item, buildSVGSketch("second"))
	require.Equal(t, first, readTestFile(t, link))
	require.Equal(t, buildSVGSketch("second"), readTestFile(t, item.sketchPath))
	entries, err := os.ReadDir(filepath.Dir(item.sketchPath))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.EqualValues(t, 0o660, info.Mode().Perm())
}

const earlierSketch = "<svg sketchmix_mix_id "

func TestOutputBelowTheInputFailsNothingAndOverridesNoArgument(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("in/out", 0o700))
	for _, path := range []string{"in/coat.jpg", "in/out/hat.jpg"} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	var warnings strings.Builder
	listSketchPaths := func(arguments ...string) (paths []string) {
		items, err := listDrawItems(arguments, "in/out", ".png", &warnings)
		require.NoError(t, err)
		for _, item := range items {
			paths = append(paths, filepath.ToSlash(item.sketchPath))
		}
		return paths
	}
	for _, arguments := range [][]string{{"in", "in/out/hat.jpg"}, {"in", "in/out"}, {"in/out", "in"}} {
		require.ElementsMatch(t, []string{"in/out/coat.png", "in/out/hat.png"}, listSketchPaths(arguments...), arguments)
	}
	require.NoError(t, os.Symlink("deleted.png", "in/out/link.png"))
	require.Equal(t, []string{"in/out/coat.png", "in/out/out/hat.png"}, listSketchPaths("in"))
	require.Contains(t, warnings.String(), "link.png")
	require.Contains(t, listSketchPaths("in", "in/out/link.png"), "in/out/link.png")
}

func TestNamedSketchOfADeletedPhotoIsIgnoredAndNotReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("other", 0o700))
	require.NoError(t, os.WriteFile("coat.jpg", nil, 0o600))
	for _, path := range []string{"hat.png", "hat.svg", "hat.pdf", "other/hat.png"} {
		require.NoError(t, os.WriteFile(path, []byte(earlierSketch), 0o600))
	}
	for _, test := range []struct{ arguments, extension, expectedPaths string }{
		{"coat.jpg hat.png", ".png", "coat.png"},
		{"coat.jpg hat.svg", ".png", "coat.png"},
		{"coat.jpg hat.pdf", ".png", "coat.png"},
		{"coat.jpg hat.png hat.svg", ".png", "coat.png"},
		{"coat.jpg hat.png hat.svg", ".svg", "coat.svg"},
		{"coat.jpg hat.png", ".svg", "coat.svg hat.svg"},
		{"coat.jpg hat.svg other/hat.png", ".svg", "coat.svg hat.svg.svg hat.png.svg"},
	} {
		items, err := listDrawItems(strings.Fields(test.arguments), ".", test.extension, io.Discard)
		require.NoError(t, err)
		var paths []string
		for _, item := range items {
			paths = append(paths, item.sketchPath)
		}
		require.Equal(t, strings.Fields(test.expectedPaths), paths, test)
	}
	_, err := listDrawItems([]string{"coat.jpg", "hat.png", "other/hat.png"}, ".", ".png", io.Discard)
	require.ErrorContains(t, err, "would both be drawn")
}

func buildSVGSketch(content string) []byte {
	return drawing.AddDigest([]byte(earlierSketch + content + "</svg>\n"))
}

func TestEditedSketchIsNotReplaced(t *testing.T) {
	directory := t.TempDir()
	item := drawItem{photoPath: filepath.Join(directory, "coat.jpg"), sketchPath: filepath.Join(directory, "coat.svg")}
	require.NoError(t, os.WriteFile(item.photoPath, nil, 0o600))
	withDigest := buildSVGSketch("first")
	withDigest[len(earlierSketch)]++
	for _, edited := range [][]byte{withDigest, []byte(earlierSketch + "first<circle/></svg>\n")} {
		require.NoError(t, os.WriteFile(item.sketchPath, edited, 0o600))
		_, err := writeSketchFile(item, buildSVGSketch("first"), nil)
		require.ErrorContains(t, err, "may have been edited")
		require.Equal(t, edited, readTestFile(t, item.sketchPath))
	}
}
