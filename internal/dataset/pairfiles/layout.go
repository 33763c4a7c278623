package pairfiles

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// layouts lists the directories that can hold a style's two sides, in order of preference. All but the first are those of
// pix2pix and CycleGAN, which do not say which side is the photo. A single directory holds side-by-side files, or files
// whose names end in _A and _B.
var layouts = [][]string{
	{dataset.PhotosDirectory, dataset.SketchesDirectory}, {"trainA", "trainB"}, {"train_A", "train_B"}, {"A", "B"}, {"train"},
}

var sideSuffixes = [sideCount]string{"_a", "_b"}

var errNoLayout = fmt.Errorf("the expected layout is %s/NAME.png and %s/NAME.png", dataset.PhotosDirectory, dataset.SketchesDirectory)

// findEntry returns the actual name of the entry that equals expected in any case, or "".
func findEntry(entries []os.DirEntry, expected string) (name string, err error) {
	for _, entry := range entries {
		if strings.EqualFold(entry.Name(), expected) {
			if name != "" {
				return "", fmt.Errorf("both %q and %q exist; merge them into one directory", name, entry.Name())
			}
			name = entry.Name()
		}
	}
	return name, nil
}

// findLayout returns the names of the subdirectories that hold the pairs of directory.
func findLayout(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("read the data set directory: %w", err)
	}
	missingName := dataset.PhotosDirectory
	for index, layout := range layouts {
		names := make([]string, len(layout))
		for side, expected := range layout {
			if names[side], err = findEntry(entries, expected); err != nil {
				return nil, fmt.Errorf("data set %q: %w", directory, err)
			}
		}
		if !slices.Contains(names, "") {
			if len(names) == 1 {
				return findNestedLayout(directory, names[0]), nil
			}
			return names, nil
		}
		if index == 0 && names[photoSide] != "" {
			missingName = dataset.SketchesDirectory
		}
	}
	return nil, fmt.Errorf("data set %q has no %q subdirectory; %w", directory, missingName, errNoLayout)
}

// findNestedLayout returns the two sides' directories in the subdirectory name, such as train/A and train/B, or else name alone.
func findNestedLayout(directory, name string) []string {
	nested, _ := findLayout(filepath.Join(directory, name)) // The walk reports an unreadable directory.
	if len(nested) != sideCount {
		return []string{name}
	}
	return []string{path.Join(name, nested[0]), path.Join(name, nested[1])}
}

// scanStyle lists the pairs below root, which is relative to the data set's directory.
func (w *walker) scanStyle(ctx context.Context, name, root string, subdirectories []string) (*Style, error) {
	layout := &sourceLayout{styleName: name, directory: path.Join(root, subdirectories[0])}
	if !strings.EqualFold(path.Base(subdirectories[0]), dataset.PhotosDirectory) {
		layout.sideNames, layout.isUndeclared = letteredSides, true
	}
	style := &Style{Name: name, directory: w.root, layouts: []*sourceLayout{layout}}
	var files fileGroup
	for side, subdirectory := range subdirectories {
		subdirectory = path.Join(root, subdirectory)
		if err := w.walkTree(ctx, subdirectory); err != nil {
			return nil, fmt.Errorf("read subdirectory %q of data set %q: %w", subdirectory, w.root, err)
		}
		for index := range w.files {
			w.files[index].name = strings.TrimPrefix(w.files[index].path, subdirectory+"/")
		}
		files[side], w.files = w.files, nil
	}
	if len(subdirectories) == sideCount {
		removeSideSuffixes(&files)
		style.pairs, style.problems = matchOriginalFiles(w.root, files)
	} else if bySuffix := groupBySuffix(files[0]); 2*(len(bySuffix[0])+len(bySuffix[1])) > len(files[0]) {
		style.pairs, style.problems = matchOriginalFiles(w.root, fileGroup(bySuffix[:sideCount]))
		for _, file := range bySuffix[sideCount] {
			style.problems = append(style.problems, Problem{file.path, "unpaired: the name ends in neither _A nor _B"})
		}
	} else {
		layout.sideNames = [...]Side{SideLeft, SideRight}
		for _, file := range files[0] {
			pair := filePair{file, file}
			pair[0].part, pair[1].part = decoding.LeftHalf, decoding.RightHalf
			style.pairs = append(style.pairs, pair)
		}
	}
	style.problems, w.problems = append(style.problems, w.problems...), nil
	return style, nil
}

// groupBySuffix returns the files whose stems end in _A and in _B, without that suffix in their names, and the others.
func groupBySuffix(files []imageFile) (groups [sideCount + 1][]imageFile) {
	groups[sideCount] = make([]imageFile, 0, len(files))
	for _, file := range files {
		stem, group := getStem(file), sideCount
		for side, suffix := range sideSuffixes {
			if length := len(stem) - len(suffix); length > 0 && strings.EqualFold(stem[length:], suffix) {
				file.name, group = stem[:length]+path.Ext(file.path), side
			}
		}
		groups[group] = append(groups[group], file)
	}
	return groups
}

// removeSideSuffixes removes the suffixes if one side uses only _A and the other only _B. If a side has both, they are
// parts of garments' names.
func removeSideSuffixes(files *fileGroup) {
	first, second := groupBySuffix(files[0]), groupBySuffix(files[1])
	for suffix := range sideCount {
		other := sideCount - 1 - suffix
		if len(first[suffix]) > 0 && len(second[other]) > 0 && len(first[other])+len(second[suffix]) == 0 {
			files[0], files[1] = slices.Concat(first[:]...), slices.Concat(second[:]...)
		}
	}
}
