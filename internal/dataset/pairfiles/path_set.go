package pairfiles

import (
	"iter"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// normalizePath returns the form in which the paths that a person typed are compared with those of files.
func normalizePath(name string) string {
	return foldName(path.Join(".", strings.ReplaceAll(strings.Trim(name, `"`), `\`, "/")))
}

// listPathKeys returns both meanings of name: relative to the data set's directory, and to its photos directory.
func listPathKeys(name string) []string {
	return []string{normalizePath(name), path.Join(dataset.PhotosDirectory, normalizePath(name))}
}

// listNamedSideKeys returns the keys that a line in a layout without named sides has once its files are in the photos and sketches
// directories.
func listNamedSideKeys(line string) []string {
	isUnnamedSide := func(name string) bool {
		return slices.ContainsFunc(slices.Concat(layouts[1:]...), func(side string) bool { return strings.EqualFold(side, name) })
	}
	var root string
	names := strings.Split(normalizePath(line), "/")
	if len(names) > 2 && names[0] == dataset.StylesDirectory {
		root, names = path.Join(names[:2]...), names[2:]
	}
	var keys []string
	for ; len(names) > 0 && isUnnamedSide(names[0]); names = names[1:] { // The sides can be nested, as in train/A.
		keys = append(keys, path.Join(root, dataset.PhotosDirectory, path.Join(names[1:]...)), path.Join(root, dataset.SketchesDirectory, path.Join(names[1:]...)))
	}
	return keys
}

// PathSet finds which of a list of photos and directories contains a photo.
type PathSet map[string][]int

// NewPathSet takes paths that are relative to the data set's directory or to its photos directory.
func NewPathSet(paths []string) PathSet {
	set := PathSet{}
	for index, name := range paths {
		for _, key := range listPathKeys(name) {
			set[key] = append(set[key], index)
		}
	}
	return set
}

// ResolvePaths is NewPathSet with one meaning for each path, and also returns which paths contain one of filePaths. If both
// meanings do, a path is relative to the photos directory unless it is below that. As in pairing, an image that does not exist
// stands for the one with another extension.
func ResolvePaths(paths []string, filePaths iter.Seq[string]) (set PathSet, isMatched []bool) {
	candidates, hasFile := NewPathSet(paths), map[string]bool{}
	keysByStem := map[string]string{}
	for key := range candidates {
		if hasImageExtension(key) {
			keysByStem[trimExtension(key)] = ""
		}
	}
	for filePath := range filePaths {
		key := normalizePath(filePath)
		if _, isListed := keysByStem[trimExtension(key)]; isListed {
			keysByStem[trimExtension(key)] = key
		}
		for ; key != "."; key = path.Dir(key) {
			if candidates[key] != nil {
				hasFile[key] = true
			}
		}
	}
	hasFile[dataset.StylesDirectory] = false // A path must not capture styles that are created later.
	set, isMatched = PathSet{}, make([]bool, len(paths))
	for index, name := range paths {
		keys := listPathKeys(name)
		if !strings.HasPrefix(keys[0], dataset.PhotosDirectory+"/") {
			slices.Reverse(keys)
		}
		for _, key := range keys {
			if other := keysByStem[trimExtension(key)]; other != "" && hasImageExtension(key) {
				keys, hasFile[other] = append(keys, other), true
			}
		}
		if position := slices.IndexFunc(keys, func(key string) bool { return hasFile[key] }); position >= 0 {
			set[keys[position]], isMatched[index] = append(set[keys[position]], index), true
		}
	}
	return set, isMatched
}

func trimExtension(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// listPairs returns all pairs, including the excluded ones and those of invalidStyles.
func (l *Listing) listPairs() iter.Seq[filePair] {
	return func(yield func(filePair) bool) {
		for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
			for _, pair := range slices.Concat(style.pairs, style.excludedPairs) {
				if !yield(pair) {
					return
				}
			}
		}
	}
}

// listPaths returns the paths of the files of listPairs.
func (l *Listing) listPaths() iter.Seq[string] {
	return func(yield func(string) bool) {
		for pair := range l.listPairs() {
			if !yield(pair[photoSide].path) || !yield(pair[sketchSide].path) {
				return
			}
		}
	}
}

// ListNamedPhotos returns the photos of the pairs of which a file is itself one of paths.
func (l *Listing) ListNamedPhotos(paths PathSet) (photoPaths []string) {
	for pair := range l.listPairs() {
		if paths.HasPath(pair[photoSide].path) || paths.HasPath(pair[sketchSide].path) {
			photoPaths = append(photoPaths, pair[photoSide].path)
		}
	}
	return photoPaths
}

// ListPhotoPaths returns the photos whose paths propose a style.
func (l *Listing) ListPhotoPaths(styleName string) (photoPaths []string) {
	if style := l.FindStyle(styleName); style != nil {
		for _, pair := range slices.Concat(style.pairs, style.excludedPairs) {
			photoPaths = append(photoPaths, pair[photoSide].path)
		}
	}
	return photoPaths
}

// HasPath reports whether name is itself one of the paths.
func (s PathSet) HasPath(name string) bool {
	return slices.ContainsFunc(listPathKeys(name), func(key string) bool { return len(s[key]) > 0 })
}

// ContainsLine reports whether a line of a definition is at or below one of the paths.
func (s PathSet) ContainsLine(line string) bool {
	return slices.ContainsFunc(listPathKeys(line), func(key string) bool { return len(s.FindContaining(key)) > 0 })
}

// FindContaining returns the indexes of the paths that contain the file, grouped by path, the longest first.
func (s PathSet) FindContaining(filePath string) (groups [][]int) {
	for key := normalizePath(filePath); key != "."; key = path.Dir(key) {
		if len(s[key]) > 0 {
			groups = append(groups, s[key])
		}
	}
	return groups
}

func (s PathSet) findContainingPair(pair filePair) [][]int {
	return s.findContainingFiles(pair[photoSide].path, pair[sketchSide].path)
}

// findRelativePath returns name relative to root. If name is not below root, it resolves the symbolic links of root and of the
// shortest sufficient prefix of name. The rest stays, because it may not exist, or be a link that leaves the data set.
func findRelativePath(root, name string) (string, error) {
	relative, err := filepath.Rel(root, name)
	resolvedRoot, resolveErr := filepath.EvalSymlinks(root)
	if (err == nil && filepath.IsLocal(relative)) || resolveErr != nil {
		return relative, err
	}
	for prefix, rest := filepath.Clean(name), ""; prefix != filepath.Dir(prefix); prefix = filepath.Dir(prefix) {
		if resolved, resolveErr := filepath.EvalSymlinks(prefix); resolveErr == nil {
			if inner, innerErr := filepath.Rel(resolvedRoot, resolved); innerErr == nil && filepath.IsLocal(inner) {
				relative, err = filepath.Join(inner, rest), nil
			}
		}
		rest = filepath.Join(filepath.Base(prefix), rest)
	}
	return relative, err
}

// MakePathsRelative returns paths with forward slashes, and with each absolute one made relative to directory.
func MakePathsRelative(directory string, paths []string) (relativePaths []string) {
	root, _ := filepath.Abs(directory) // If it fails, an absolute path matches no pair.
	for _, name := range paths {
		if filepath.IsAbs(name) {
			if relative, err := findRelativePath(root, name); err == nil {
				name = relative
			}
		}
		relativePaths = append(relativePaths, filepath.ToSlash(name))
	}
	return relativePaths
}
