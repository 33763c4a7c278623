package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

// listDrawItems expands directories, and gives each photo its own sketch file below outputDirectory.
// It names the directories' other files on warnings.
func listDrawItems(arguments []string, outputDirectory, extension string, warnings io.Writer) ([]drawItem, error) {
	var items []drawItem
	var nestedItems []drawItem // Those in an outputDirectory below their argument. Any other argument takes precedence.
	for _, argument := range arguments {
		isNestedOutput := buildNestedOutputCheck(argument, outputDirectory)
		paths, root, err := listPhotoPaths(filepath.Clean(argument), isNestedOutput, warnings)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			relativePath, err := filepath.Rel(root, path)
			if err != nil {
				return nil, err
			}
			item := drawItem{photoPath: path, sketchPath: filepath.Join(outputDirectory, relativePath)}
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				item.sizeBytes = info.Size()
			} else if err == nil { // Otherwise the item fails when it is read.
				item.sizeBytes = drawing.MaxPhotoBytes // A pipe has no size in advance.
			}
			if isNestedOutput(path) {
				nestedItems = append(nestedItems, item)
			} else {
				items = append(items, item)
			}
		}
	}
	isListed := map[string]bool{}
	items = slices.DeleteFunc(append(items, nestedItems...), func(item drawItem) bool {
		isDuplicate := isListed[item.photoPath]
		isListed[item.photoPath] = true
		return isDuplicate
	})
	items = removeEarlierSketches(items, arguments, extension, warnings)
	return items, assignSketchPaths(items, extension)
}

// removeEarlierSketches omits the files that an earlier run wrote among the photos, and names them on warnings. If items has only
// such files, they are the intended input. So is a file in arguments, unless it is the output of one of the photos or findOrphanedSketches
// returns it, as in a shell's expansion of shoot/*.
func removeEarlierSketches(items []drawItem, arguments []string, extension string, warnings io.Writer) []drawItem {
	isArgument, isSketch, isOutputStem := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, argument := range arguments {
		isArgument[filepath.Clean(argument)] = true
	}
	for _, item := range items {
		if isSketch[item.photoPath] = isSketchFile(item.photoPath); !isSketch[item.photoPath] {
			isOutputStem[item.sketchPath], isOutputStem[removeExtension(item.sketchPath)] = true, true
		}
	}
	if len(isOutputStem) == 0 {
		return items
	}
	removeItems := func(isIgnored func(drawItem) bool) {
		items = slices.DeleteFunc(items, func(item drawItem) bool {
			if !isIgnored(item) {
				return false
			}
			fmt.Fprintln(warnings, "ignored", replaceControlCharacters(item.photoPath+": it is a sketch that sketchmix drew"))
			return true
		})
	}
	removeItems(func(item drawItem) bool {
		return isSketch[item.photoPath] &&
			(!isArgument[item.photoPath] || (isOutputStem[removeExtension(item.sketchPath)] && isAtSketchPath(item)))
	})
	isOrphaned := findOrphanedSketches(items, isSketch, extension)
	removeItems(func(item drawItem) bool { return isOrphaned[item.photoPath] })
	return items
}

// findOrphanedSketches returns the set of the sketches in the output directory that cannot be drawn: vector files, and those whose output
// with extension is one of these sketches. It excludes one whose name another item has, because that item's output would replace it.
func findOrphanedSketches(items []drawItem, isSketch map[string]bool, extension string) map[string]bool {
	isEarlierOutput, isDrawnStem, isOrphaned := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, item := range items {
		if isSketch[item.photoPath] && isAtSketchPath(item) {
			isEarlierOutput[item.sketchPath], isOrphaned[item.photoPath] = true, true
		}
	}
	for _, item := range items {
		stem := removeExtension(item.sketchPath)
		if !isOrphaned[item.photoPath] || (!isVectorPath(item.photoPath) && !isEarlierOutput[stem+extension]) {
			isDrawnStem[strings.ToLower(stem)], isDrawnStem[strings.ToLower(item.sketchPath)] = true, true
		}
	}
	for _, item := range items {
		if isDrawnStem[strings.ToLower(removeExtension(item.sketchPath))] {
			delete(isOrphaned, item.photoPath)
		}
	}
	return isOrphaned
}

func isVectorPath(path string) bool {
	return filepath.Ext(path) == ".svg" || filepath.Ext(path) == ".pdf"
}

func isAtSketchPath(item drawItem) bool { return isSameFile(item.photoPath, item.sketchPath) }

func isSketchFile(path string) bool { return drawing.IsSketch(outputfile.ReadPrefix(path)) }

// buildNestedOutputCheck returns a function that reports whether a path of argument's listing is in an outputDirectory below argument.
func buildNestedOutputCheck(argument, outputDirectory string) func(path string) bool {
	absoluteRoot, rootErr := filepath.Abs(argument)
	absoluteOutput, outputErr := filepath.Abs(outputDirectory)
	relativePath, err := filepath.Rel(absoluteRoot, absoluteOutput)
	isNested := cmp.Or(rootErr, outputErr, err) == nil && relativePath != "." && filepath.IsLocal(relativePath)
	prefix := filepath.Join(argument, relativePath) + string(filepath.Separator)
	return func(path string) bool { return isNested && strings.HasPrefix(filepath.Clean(path), prefix) }
}

// listPhotoPaths returns the photos that argument names, and the directory that their sketches' paths are relative to.
// A directory's listing omits the sketches of an earlier run in an output directory inside it, and the unreadable files there, which
// may be such sketches.
func listPhotoPaths(argument string, isNestedOutput func(string) bool, warnings io.Writer) (paths []string, root string, err error) {
	info, err := os.Stat(argument)
	if err != nil || !info.IsDir() {
		return []string{argument}, filepath.Dir(argument), nil
	}
	paths, problems, err := pairfiles.ListImages(argument)
	if err != nil {
		return nil, "", err
	}
	for _, problem := range problems {
		if path := filepath.Join(argument, problem.Path); isUnreadable(path) && !pairfiles.IsRetentionDirectory(filepath.Base(path)) {
			paths = append(paths, path)
		} else {
			fmt.Fprintln(warnings, "ignored", replaceControlCharacters(path+": "+problem.Reason))
		}
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		if !isNestedOutput(path) {
			return false
		}
		if isUnreadable(path) || isUnreadableFile(path) {
			fmt.Fprintln(warnings, "ignored", replaceControlCharacters(path+": it is in the output directory and cannot be read"))
			return true
		}
		return isSketchFile(path)
	})
	if len(paths) == 0 {
		return nil, "", fmt.Errorf("directory %s holds no image file", argument)
	}
	return paths, argument, nil
}

// isUnreadable reports a broken link or a directory that cannot be listed, either of which may stand for photos.
func isUnreadable(path string) bool {
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		_, err = os.ReadDir(path)
	}
	return err != nil
}

// isUnreadableFile reports a regular file that cannot be opened.
func isUnreadableFile(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	return err != nil || file.Close() != nil
}

// assignSketchPaths replaces each extension. Photos that differ only in their extension keep it: coat.jpg.png.
// Names are compared without case, as some file systems do.
func assignSketchPaths(items []drawItem, extension string) error {
	stemCounts := map[string]int{}
	for _, item := range items {
		stemCounts[strings.ToLower(removeExtension(item.sketchPath))]++
	}
	photoBySketch := map[string]string{}
	for i := range items {
		item := &items[i]
		if stem := removeExtension(item.sketchPath); stemCounts[strings.ToLower(stem)] == 1 {
			item.sketchPath = stem
		}
		item.sketchPath += extension
		if other, isTaken := photoBySketch[strings.ToLower(item.sketchPath)]; isTaken {
			return fmt.Errorf("%s and %s would both be drawn to %s; draw them with different --output directories",
				other, item.photoPath, item.sketchPath)
		}
		photoBySketch[strings.ToLower(item.sketchPath)] = item.photoPath
	}
	return nil
}

func removeExtension(path string) string { return strings.TrimSuffix(path, filepath.Ext(path)) }

// readBoundedFile reads a regular file or a pipe. It refuses a device or a larger file before reading it.
func readBoundedFile(path string, maxBytes int64) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode()&fs.ModeDevice != 0 {
		return nil, fmt.Errorf("%s is a device, expected a file", path)
	}
	sizeErr := fmt.Errorf("%s exceeds the limit of %d bytes", path, maxBytes)
	if info.Size() > maxBytes {
		return nil, sizeErr
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	if sizeBytes, err := content.ReadFrom(io.LimitReader(file, maxBytes+1)); err != nil || sizeBytes > maxBytes {
		return nil, cmp.Or(err, sizeErr)
	}
	return content.Bytes(), nil
}
