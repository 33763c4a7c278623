package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// listDrawItems expands directories, and gives each photo its own sketch file below outputDirectory.
// It names the directories' other files on warnings.
func listDrawItems(arguments []string, outputDirectory, extension string, warnings io.Writer) ([]drawItem, error) {
	var items []drawItem
	isListed := map[string]bool{}
	for _, argument := range arguments {
		paths, root, err := listPhotoPaths(filepath.Clean(argument), outputDirectory, warnings)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			info, statErr := os.Stat(path)
			relativePath, relativeErr := filepath.Rel(root, path)
			if err := cmp.Or(statErr, relativeErr); err != nil {
				return nil, err
			}
			if !isListed[path] {
				isListed[path] = true
				item := drawItem{photoPath: path, sketchPath: filepath.Join(outputDirectory, relativePath), sizeBytes: info.Size()}
				if !info.Mode().IsRegular() {
					item.sizeBytes = drawing.MaxPhotoBytes // A pipe has no size in advance.
				}
				items = append(items, item)
			}
		}
	}
	return items, assignSketchPaths(items, extension)
}

// listPhotoPaths returns the photos that argument names, and the directory that their sketches' paths are relative to.
// A directory's listing omits an outputDirectory inside it, which holds the sketches of an earlier run.
func listPhotoPaths(argument, outputDirectory string, warnings io.Writer) (paths []string, root string, err error) {
	info, err := os.Stat(argument)
	if err != nil || !info.IsDir() {
		return []string{argument}, filepath.Dir(argument), err
	}
	paths, problems, err := dataset.ListImages(argument)
	if err != nil {
		return nil, "", err
	}
	for _, problem := range problems {
		fmt.Fprintln(warnings, "ignored", replaceControlCharacters(filepath.Join(argument, problem.Path)+": "+problem.Reason))
	}
	absoluteRoot, rootErr := filepath.Abs(argument)
	absoluteOutput, outputErr := filepath.Abs(outputDirectory)
	inside, err := filepath.Rel(absoluteRoot, absoluteOutput)
	if cmp.Or(rootErr, outputErr, err) == nil && inside != "." && filepath.IsLocal(inside) {
		prefix := filepath.Join(argument, inside) + string(filepath.Separator)
		paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Clean(path), prefix) })
	}
	if len(paths) == 0 {
		return nil, "", fmt.Errorf("directory %s holds no image file", argument)
	}
	return paths, argument, nil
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

// writeSketchFile replaces an existing file only if it is an earlier sketch and is not the photo itself.
func writeSketchFile(item drawItem, contents []byte) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	file, err := os.OpenFile(item.sketchPath, flags, 0o666)
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(filepath.Dir(item.sketchPath), 0o777); err == nil {
			file, err = os.OpenFile(item.sketchPath, flags, 0o666)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		file, err = openEarlierSketch(item)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(contents, 0)
	return errors.Join(err, file.Truncate(int64(len(contents))), file.Close())
}

func openEarlierSketch(item drawItem) (*os.File, error) {
	refusal := fmt.Errorf("%s exists and is not an earlier sketch of it; choose another --output", item.sketchPath)
	sketchInfo, sketchErr := os.Stat(item.sketchPath)
	photoInfo, photoErr := os.Stat(item.photoPath)
	if cmp.Or(sketchErr, photoErr) != nil || !sketchInfo.Mode().IsRegular() || os.SameFile(sketchInfo, photoInfo) {
		return nil, refusal
	}
	file, err := os.OpenFile(item.sketchPath, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	prefix := make([]byte, drawing.SketchPrefixBytes)
	_, readErr := file.Read(prefix)
	if readErr != nil || !drawing.IsSketch(prefix) {
		return nil, errors.Join(refusal, file.Close())
	}
	return file, nil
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
