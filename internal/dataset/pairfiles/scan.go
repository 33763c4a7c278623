package pairfiles

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// DefaultStyle is the name of the style in the data set's own photos and sketches directories.
const DefaultStyle = ""

// Listing is the state of a data set's files at one time. It holds no pixels.
type Listing struct {
	// Styles is sorted by name, so the default style, if there is one, is first.
	Styles []*Style
	// Problems lists the entries of the styles directory that give no style.
	Problems []Problem
	// UnreadablePaths holds the entries of the styles' directories that the file system could not read, each under its own path
	// and under that of its counterpart on the other side.
	UnreadablePaths map[string]Problem
	// IsWatched is set if the scan's Watcher reports every change of an image.
	IsWatched bool
	// visited holds the resolved directories of all images.
	visited                           map[string]string
	directoryStatuses, layoutStatuses directoryStatuses
	definitions                       []definition
	layouts                           []*sourceLayout
	// invalidStyles holds the pairs of the definitions with an invalid name. Each has the name of its file's path. It also
	// holds ConflictStyle, and the directories that could not be read.
	invalidStyles []*Style
}

// Style is the list of one style's pairs.
type Style struct {
	Name string

	directory string
	// root is the directory of the style's layout, relative to directory. It is empty for a definition.
	root     string
	pairs    []filePair
	problems []Problem
	// excludedPairs holds those that SelectPairs has removed.
	excludedPairs []filePair
	// hashedIDs is the result of ListHashedPairs for the style, once it has been identified.
	hashedIDs map[uint64]bool
	// selection is nil until SelectPairs is called.
	selection *selection
	// layouts holds those that the pairs come from, in the order of the pairs. Only a definition has several.
	layouts []*sourceLayout
	// releasedPaths is Sides.ReleasedPaths.
	releasedPaths []string
	// The remaining fields are as in IdentifiedStyle.
	lines, unmatchedInnerStyles []string
	hasUnmatchedLine            bool
	unreadableDirectory         string
}

// styleRoot is a directory with one of the layouts.
type styleRoot struct {
	name, path     string
	subdirectories []string
}

// Scan lists the image files of every style in directory without decoding them.
func Scan(ctx context.Context, directory string) (*Listing, error) {
	return ScanWithDefinitions(ctx, directory, nil, nil)
}

// ScanWithDefinitions is Scan, except that the lines of previous stay in force if no file lists them.
// watcher, if not nil, reports the later changes of what the scan has read.
func ScanWithDefinitions(ctx context.Context, directory string, previous Definitions, watcher *Watcher) (*Listing, error) {
	images := newWalker(directory)
	images.watcher = watcher
	listing := &Listing{
		directoryStatuses: images.directoryStatuses, layoutStatuses: images.layoutStatuses, UnreadablePaths: map[string]Problem{},
	}
	roots, definitions, err := listing.findStyles(directory)
	if err != nil {
		return nil, err
	}
	for _, root := range roots {
		for _, subdirectory := range root.subdirectories {
			images.reserveTree(path.Join(root.path, subdirectory))
		}
	}
	for _, root := range roots {
		style, err := images.scanStyle(ctx, root.name, root.path, root.subdirectories)
		listing.addUnreadablePaths(root, images.unreadable)
		unreadable := slices.DeleteFunc(images.unreadable, func(problem Problem) bool { return hasImageExtension(problem.Path) })
		images.unreadable = nil
		switch {
		case err == nil:
			style.root, style.unreadableDirectory = root.path, append(unreadable, Problem{})[0].Path
			listing.Styles, listing.layouts = append(listing.Styles, style), append(listing.layouts, style.layouts...)
		case root.name == DefaultStyle || ctx.Err() != nil:
			return nil, err
		default:
			listing.Problems, images.files, images.problems = append(listing.Problems, newProblem(root.path, err)), nil, nil
			listing.addUnreadableStyle(root.name, root.path, err)
		}
	}
	definitions = listing.addMissingDefinitions(definitions, roots, previous)
	if err := listing.applyDefinitions(directory, definitions); err != nil {
		return nil, err
	}
	listing.visited, listing.definitions, listing.IsWatched = images.visited, definitions, !images.hasUnwatchedFile
	slices.SortFunc(listing.Styles, func(left, right *Style) int { return strings.Compare(left.Name, right.Name) })
	return listing, nil
}

func (l *Listing) addUnreadableStyle(name, root string, cause error) {
	l.invalidStyles = append(l.invalidStyles, &Style{Name: name, root: root, unreadableDirectory: root})
	l.UnreadablePaths[root] = newProblem(root, cause)
}

func (l *Listing) addUnreadablePaths(root styleRoot, problems []Problem) {
	for _, problem := range problems {
		_, name, _ := strings.Cut(strings.TrimPrefix(problem.Path, root.path+"/"), "/")
		for _, subdirectory := range root.subdirectories {
			l.UnreadablePaths[path.Join(root.path, subdirectory, name)] = problem
		}
	}
}

// findStyles returns an error unless directory has at least one style.
func (l *Listing) findStyles(directory string) (roots []styleRoot, definitions []definition, err error) {
	l.layoutStatuses.recordStatus(directory)
	subdirectories, layoutErr := findLayout(directory)
	if layoutErr == nil {
		roots = append(roots, styleRoot{DefaultStyle, ".", subdirectories})
	} else if !errors.Is(layoutErr, errNoLayout) {
		return nil, nil, layoutErr
	}
	stylesName, entries, err := readStylesDirectory(directory)
	if err != nil {
		return nil, nil, err
	}
	l.layoutStatuses.recordStatus(filepath.Join(directory, stylesName))
	pathsByName := map[string]string{}
	for _, entry := range entries {
		entryPath := path.Join(stylesName, entry.Name())
		name := norm.NFC.String(entry.Name())
		isDefinition := !entry.IsDir() && strings.EqualFold(path.Ext(name), definitionExtension)
		if isDefinition {
			name = strings.TrimSuffix(name, path.Ext(name))
		}
		err := ValidateStyleName(name)
		if !isDefinition && isRetentionEntry(entry) {
			err = errRetentionDirectory
		} else if err == nil && pathsByName[foldName(name)] != "" {
			err = fmt.Errorf("%q has the same style name; rename one of them", pathsByName[foldName(name)])
		}
		pathsByName[foldName(name)] = entryPath
		l.layoutStatuses.recordStatus(filepath.Join(directory, entryPath))
		if isDefinition {
			// Without the definition, a private style's pairs would be part of the style that they were taken from. So an
			// unreadable one fails the scan, and one with an invalid name still removes its pairs.
			prefixes, readErr := readDefinition(filepath.Join(directory, entryPath))
			if readErr != nil {
				return nil, nil, fmt.Errorf("read the style definition %q: %w", entryPath, readErr)
			}
			definitions = append(definitions, definition{name: name, path: entryPath, prefixes: makeLinesRelative(directory, prefixes), isValid: err == nil})
		} else if err == nil {
			if subdirectories, err = findLayout(filepath.Join(directory, entryPath)); err == nil {
				roots = append(roots, styleRoot{name, entryPath, subdirectories})
			} else if importing.IsReadError(err) && !entry.Type().IsRegular() {
				l.addUnreadableStyle(name, entryPath, err)
			}
		}
		if err != nil {
			l.Problems = append(l.Problems, newProblem(entryPath, err))
		}
	}
	if len(roots) == 0 {
		return nil, nil, layoutErr
	}
	return roots, definitions, nil
}

// readStylesDirectory returns the actual name of the styles directory and its entries. It need not exist.
func readStylesDirectory(directory string) (name string, entries []os.DirEntry, err error) {
	if entries, err = os.ReadDir(directory); err == nil {
		name, err = findEntry(entries, dataset.StylesDirectory)
	}
	if err != nil || name == "" {
		return dataset.StylesDirectory, nil, err
	}
	entries, err = os.ReadDir(filepath.Join(directory, name))
	return name, slices.DeleteFunc(entries, isSystemEntry), err
}

// CheckLayout returns an error unless directory has the subdirectories of at least one style. It reads no image.
func CheckLayout(directory string) error {
	_, _, err := (&Listing{layoutStatuses: directoryStatuses{}, UnreadablePaths: map[string]Problem{}}).findStyles(directory)
	return err
}

// FindStyle returns nil if the listing has no style of that name.
func (l *Listing) FindStyle(name string) *Style {
	if index := slices.IndexFunc(l.Styles, func(style *Style) bool { return style.Name == name }); index >= 0 {
		return l.Styles[index]
	}
	return nil
}

// ContainsPath reports whether the existing path is a directory that Scan read, or a file directly in one.
func (l *Listing) ContainsPath(path string) bool {
	resolved, err := resolvePath(path)
	if err != nil {
		return false
	}
	return l.visited[resolved] != "" || l.visited[filepath.Dir(resolved)] != ""
}

// HasChangedDirectory reports whether a file has been added, removed or renamed since the scan. It reads only the status of
// each directory and definition, so it misses an image that was overwritten in place.
func (l *Listing) HasChangedDirectory() bool {
	return l.HasChangedLayout() || l.directoryStatuses.hasChanged()
}

// HasChangedLayout is the part of HasChangedDirectory that a Watcher does not cover: it reports whether a style, a definition or
// the target of a link to a directory has changed.
func (l *Listing) HasChangedLayout() bool { return l.layoutStatuses.hasChanged() }

// ListVersionKeys returns the keys of the files of all pairs.
func (l *Listing) ListVersionKeys() map[importing.VersionKey]bool {
	keys := map[importing.VersionKey]bool{}
	for _, style := range l.Styles {
		for _, pair := range slices.Concat(style.pairs, style.excludedPairs) {
			keys[pair[photoSide].computeVersionKey()], keys[pair[sketchSide].computeVersionKey()] = true, true
		}
	}
	return keys
}

// GetPairCount returns the number of pairs of files, including those that Import will find unusable.
func (s *Style) GetPairCount() int { return len(s.pairs) }

// SelectSample returns a copy of the style with at most count pairs, in their order. It takes those at preferredPaths first.
func (s *Style) SelectSample(preferredPaths []string, count int) *Style {
	indexesByPath, indexes := map[string]int{}, make([]int, 0, count)
	for index, pair := range s.pairs {
		indexesByPath[pair[photoSide].path], indexesByPath[pair[sketchSide].path] = index, index
	}
	for _, name := range preferredPaths {
		if index, isPresent := indexesByPath[name]; isPresent && len(indexes) < count {
			indexes = append(indexes, index)
		}
	}
	for index := 0; index < len(s.pairs) && len(indexes) < count; index++ {
		if !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	sample := *s
	sample.pairs = nil
	for _, index := range slices.Sorted(slices.Values(indexes)) {
		sample.pairs = append(sample.pairs, s.pairs[index])
	}
	return &sample
}

// GetFingerprint returns a string that changes when a pair is added, removed, renamed or rewritten, or a problem or a
// declaration of sides changes.
func (s *Style) GetFingerprint() string {
	digest := sha256.New()
	for _, pair := range s.pairs {
		for _, file := range pair {
			key := file.computeVersionKey()
			digest.Write(key[:])
		}
		if s.selection.isRetained(pair) {
			digest.Write([]byte{0})
		}
	}
	for _, layout := range s.layouts {
		_, _ = fmt.Fprint(digest, layout.isUndeclared)
	}
	_, _ = fmt.Fprint(digest, s.problems, s.releasedPaths)
	return hex.EncodeToString(digest.Sum(nil))
}

// ContainsIndex reports whether every pair of an earlier Import is still in the style, with unchanged files.
func (s *Style) ContainsIndex(index *Index) bool {
	pairs := make(map[filePair]bool, len(s.pairs))
	for _, pair := range s.pairs {
		pairs[pair] = !s.findLayout(pair).isUndeclared
	}
	return !slices.ContainsFunc(index.Entries, func(entry Entry) bool {
		return !pairs[entry.files]
	})
}
