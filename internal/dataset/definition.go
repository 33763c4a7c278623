package dataset

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
)

const (
	definitionExtension = ".txt"
	// maxDefinitionBytes admits 200,000 paths of 160 bytes.
	maxDefinitionBytes = 32 << 20
	// ConflictStyle is the name under which IdentifyPairs lists the pairs of equal lines in two definitions. No style can have it.
	ConflictStyle = "(in two definitions)"
)

// syncDirectory is a variable for tests.
var syncDirectory = atomicfile.SyncDirectory

// definition is the file styles/NAME.txt. Each line is the path of a photo or of a directory of photos, relative to the data
// set's directory or to its photos directory. Those pairs leave their style and form the style NAME.
type definition struct {
	name, path string
	prefixes   []string
	isValid    bool
	// isMissing is set if no file lists the lines.
	isMissing bool
}

// ValidateStyleName returns an error unless name can be that of a named style.
func ValidateStyleName(name string) error { return apiv1.CheckStyleName(name) }

// IsSameStyleName reports whether two names select the same definition file.
func IsSameStyleName(first, second string) bool { return foldName(first) == foldName(second) }

func readDefinition(path string) (prefixes []string, err error) {
	if status, err := readFileStatus(path); err == nil && (!status.isRegular || status.sizeBytes > maxDefinitionBytes) {
		return nil, fmt.Errorf("expected a regular file of at most %d bytes", maxDefinitionBytes)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for line := range strings.FieldsFuncSeq(string(text), func(character rune) bool {
		return character == '\n' || character == '\r'
	}) {
		if line = strings.TrimSpace(line); line != "" {
			prefixes = append(prefixes, line)
		}
	}
	if err == nil && len(prefixes) == 0 {
		err = errors.New("it lists no path; complete or remove it") // An editor truncates a file before it writes it.
	}
	return prefixes, err
}

// normalizePath returns the form in which the paths that a person typed are compared with those of files.
func normalizePath(name string) string {
	return foldName(path.Join(".", strings.ReplaceAll(strings.Trim(name, `"`), `\`, "/")))
}

// listPathKeys returns both meanings of name: relative to the data set's directory, and to its photos directory.
func listPathKeys(name string) []string {
	return []string{normalizePath(name), path.Join(PhotosDirectory, normalizePath(name))}
}

// listNamedSideKeys returns the keys that a line in a layout without named sides has once its files are in the photos and sketches
// directories.
func listNamedSideKeys(line string) []string {
	isUnnamedSide := func(name string) bool {
		return slices.ContainsFunc(slices.Concat(layouts[1:]...), func(side string) bool { return strings.EqualFold(side, name) })
	}
	var root string
	names := strings.Split(normalizePath(line), "/")
	if len(names) > 2 && names[0] == StylesDirectory {
		root, names = path.Join(names[:2]...), names[2:]
	}
	var keys []string
	for ; len(names) > 0 && isUnnamedSide(names[0]); names = names[1:] { // The sides can be nested, as in train/A.
		keys = append(keys, path.Join(root, PhotosDirectory, path.Join(names[1:]...)), path.Join(root, SketchesDirectory, path.Join(names[1:]...)))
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
// meanings do, a path is relative to the photos directory unless it is below that.
func ResolvePaths(paths []string, filePaths iter.Seq[string]) (set PathSet, isMatched []bool) {
	candidates, hasFile := NewPathSet(paths), map[string]bool{}
	for filePath := range filePaths {
		for key := normalizePath(filePath); key != "."; key = path.Dir(key) {
			if candidates[key] != nil {
				hasFile[key] = true
			}
		}
	}
	hasFile[StylesDirectory] = false // A path must not capture styles that are created later.
	set, isMatched = PathSet{}, make([]bool, len(paths))
	for index, name := range paths {
		keys := listPathKeys(name)
		if !strings.HasPrefix(keys[0], PhotosDirectory+"/") {
			slices.Reverse(keys)
		}
		if position := slices.IndexFunc(keys, func(key string) bool { return hasFile[key] }); position >= 0 {
			set[keys[position]], isMatched[index] = append(set[keys[position]], index), true
		}
	}
	return set, isMatched
}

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

// applyDefinitions moves each pair to the definition with the longest line that contains it.
func (l *Listing) applyDefinitions(directory string, definitions []definition) {
	if len(definitions) == 0 {
		return
	}
	var lines []string
	var owners []int // the definition of each line
	defined := make([]*Style, len(definitions))
	for index, entry := range definitions {
		defined[index] = &Style{Name: entry.name, directory: directory}
		lines, owners = append(lines, entry.prefixes...), append(owners, slices.Repeat([]int{index}, len(entry.prefixes))...)
	}
	set, isMatched := ResolvePaths(lines, l.listPaths())
	var unresolved PathSet
	if slices.Contains(isMatched, false) {
		unresolved = l.AddCounterparts(NewPathSet(lines))
	}
	conflicts := &Style{Name: ConflictStyle, directory: directory}
	for _, source := range l.Styles {
		source.pairs = slices.DeleteFunc(source.pairs, func(pair filePair) bool {
			groups := set.findContainingPair(pair)
			if len(groups) == 0 {
				return false
			}
			first, last := owners[groups[0][0]], owners[groups[0][len(groups[0])-1]]
			if target := defined[first]; first == last {
				target.addPair(pair, source.findLayout(pair))
			} else {
				conflicts.addPair(pair, source.findLayout(pair))
				target.problems = append(target.problems, Problem{pair[photoSide].path,
					fmt.Sprintf("the pair is in both %q and %q; remove it from one",
						definitions[first].path, definitions[last].path)})
			}
			return true
		})
	}
	if len(conflicts.pairs) > 0 {
		l.invalidStyles = append(l.invalidStyles, conflicts)
	}
	for line, owner := range owners {
		if !isMatched[line] {
			problem := Problem{definitions[owner].path, fmt.Sprintf("line %q matches no pair; correct or remove it", lines[line])}
			defined[owner].problems, defined[owner].hasUnmatchedLine = append(defined[owner].problems, problem), true
			if hasImageExtension(normalizePath(lines[line])) {
				continue
			}
			enclosing := []*Style{l.findEnclosingStyle(lines[line])}
			for _, key := range append(listPathKeys(lines[line]), listNamedSideKeys(lines[line])...) {
				for _, enclosingLine := range slices.Concat(unresolved.FindContaining(key)...) {
					enclosing = append(enclosing, defined[owners[enclosingLine]])
				}
			}
			for _, style := range enclosing {
				if name := definitions[owner].name; style != nil && !slices.Contains(style.unmatchedInnerStyles, name) {
					style.unmatchedInnerStyles = append(style.unmatchedInnerStyles, name)
				}
			}
		}
	}
	for index, entry := range definitions {
		if ValidateStyleName(entry.name) == nil {
			defined[index].lines = entry.prefixes
		}
		if entry.isValid {
			l.Styles = append(l.Styles, defined[index])
		} else {
			defined[index].Name, l.invalidStyles = entry.path, append(l.invalidStyles, defined[index])
		}
	}
}

// findEnclosingStyle returns the style in whose directories a definition's line is, or nil.
func (l *Listing) findEnclosingStyle(line string) *Style {
	for _, style := range l.Styles {
		if strings.HasPrefix(normalizePath(line), normalizePath(style.root)+"/") {
			return style
		}
	}
	return l.FindStyle(DefaultStyle)
}

// DefineStyle writes or replaces the definition that makes the pairs at paths a style, without moving them. Each path is that
// of a photo or a directory of photos. It is absolute, or relative to directory or to its photos directory.
// It counts every other style as private.
func DefineStyle(ctx context.Context, directory, name string, paths []string) error {
	listing, err := Scan(ctx, directory)
	if err == nil {
		_, err = listing.DefineStyle(directory, name, paths, func(string) bool { return true })
	}
	return err
}

// DefineStyle is the function DefineStyle for this listing of directory. It takes the lines at and below paths from the other
// definitions and returns them, except that a directory below paths stays in a style that isPrivate.
func (l *Listing) DefineStyle(directory, name string, paths []string, isPrivate func(styleName string) bool) (taken Definitions, err error) {
	if err := ValidateStyleName(name); err != nil {
		return nil, err
	}
	plan, err := l.planDefinition(directory, name, paths, isPrivate)
	if err != nil {
		return nil, err
	}
	if err := WriteStyleDefinition(directory, name, plan.lines); err != nil {
		return nil, err
	}
	// After a crash at this point, the pairs of equal lines are in two definitions and therefore in no style.
	for _, other := range plan.otherDefinitions {
		if len(plan.takenLines[other.name]) > 0 && !other.isMissing {
			err = errors.Join(err, writeDefinition(filepath.Join(directory, other.path), other.prefixes))
		}
	}
	return plan.takenLines, err
}

// WriteStyleDefinition writes or replaces a definition without checking its lines.
func WriteStyleDefinition(directory, name string, lines []string) error {
	if err := ValidateStyleName(name); err != nil {
		return err
	}
	definitionPath, err := getDefinitionPath(directory, name)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(definitionPath), 0o750); err != nil {
		return err
	}
	return errors.Join(syncDirectory(directory), writeDefinition(definitionPath, lines))
}

func writeDefinition(path string, lines []string) error {
	if len(lines) == 0 {
		return removeDefinition(path) // An empty definition would fail every scan.
	}
	var text []byte
	for _, line := range lines {
		if line != strings.TrimSpace(line) {
			line = `"` + line + `"` // readDefinition trims the spaces outside quotes.
		}
		text = fmt.Appendln(text, line)
	}
	return atomicfile.WriteFile(path, text)
}

func removeDefinition(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// RemoveStyleDefinition reverts DefineStyle. The pairs return to the style in whose directories they are.
func RemoveStyleDefinition(directory, name string) error {
	if err := ValidateStyleName(name); err != nil {
		return err
	}
	definitionPath, err := getDefinitionPath(directory, name)
	if err != nil {
		return err
	}
	return removeDefinition(definitionPath)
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

func getDefinitionPath(directory, name string) (string, error) {
	stylesName, entries, err := readStylesDirectory(directory)
	if err != nil {
		return "", err
	}
	if existing, _ := findEntry(entries, name); existing != "" {
		return "", fmt.Errorf("style %q is the directory %q; move its files to change it", name, path.Join(stylesName, existing))
	}
	fileName, err := findEntry(entries, name+definitionExtension)
	if fileName == "" {
		fileName = name + definitionExtension
	}
	return filepath.Join(directory, stylesName, fileName), err
}
