package pairfiles

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

const (
	definitionExtension = ".txt"
	byteOrderMark       = "\ufeff"
	// maxDefinitionBytes admits 200,000 paths of 160 bytes.
	maxDefinitionBytes = 32 << 20
	// ConflictStyle is the name under which IdentifyPairs lists the pairs of equal lines in two definitions. No style can have it.
	ConflictStyle = "(in two definitions)"
)

// foreignPathPattern matches a path that is absolute on any system, or leaves the data set's directory.
var foreignPathPattern = regexp.MustCompile(`^"?([/\\]|[A-Za-z]:[/\\]|\.\.[/\\])`)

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
		if line = strings.TrimSpace(strings.TrimLeft(line, byteOrderMark)); line != "" { // Concatenated files have several marks.
			prefixes = append(prefixes, line)
		}
	}
	if err == nil && len(prefixes) == 0 {
		err = errors.New("it lists no path; complete or remove it") // An editor truncates a file before it writes it.
	}
	return prefixes, err
}

// applyDefinitions moves each pair to the definition with the longest line that contains it. It fails if a file is not valid text,
// because the pairs that it was meant to list would stay in the enclosing style.
func (l *Listing) applyDefinitions(directory string, definitions []definition) error {
	if len(definitions) == 0 {
		return nil
	}
	var lines []string
	var owners []int // the definition of each line
	defined := make([]*Style, len(definitions))
	for index, entry := range definitions {
		defined[index] = &Style{Name: entry.name, directory: directory}
		if !entry.isValid {
			defined[index].Name = entry.path
		}
		lines, owners = append(lines, entry.prefixes...), append(owners, slices.Repeat([]int{index}, len(entry.prefixes))...)
	}
	set, isMatched := ResolvePaths(lines, l.listPaths())
	for index, line := range lines {
		// A line that matches may have the bytes of a file name that is not UTF-8.
		if entry := definitions[owners[index]]; !isMatched[index] && !entry.isMissing && (!utf8.ValidString(line) || strings.Contains(line, "\x00")) {
			return fmt.Errorf("read the style definition %q: line %.80q is not valid UTF-8 text; save the file as UTF-8", entry.path, line)
		}
	}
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
			if hasImageExtension(normalizePath(lines[line])) && !foreignPathPattern.MatchString(lines[line]) {
				continue
			}
			enclosing := []*Style{l.findEnclosingStyle(lines[line])}
			for _, key := range append(listPathKeys(lines[line]), listNamedSideKeys(lines[line])...) {
				for _, enclosingLine := range slices.Concat(unresolved.FindContaining(key)...) {
					enclosing = append(enclosing, defined[owners[enclosingLine]])
				}
			}
			for _, style := range enclosing {
				if name := defined[owner].Name; style != nil && !slices.Contains(style.unmatchedInnerStyles, name) {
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
			l.invalidStyles = append(l.invalidStyles, defined[index])
		}
	}
	return nil
}

// makeLinesRelative converts the lines that are absolute paths below directory. Any other line may start with a slash and be relative.
func makeLinesRelative(directory string, lines []string) []string {
	for index, line := range lines {
		if name := strings.Trim(line, `"`); filepath.IsAbs(name) {
			if relative := MakePathsRelative(directory, []string{name})[0]; filepath.IsLocal(relative) {
				lines[index] = relative
			}
		}
	}
	return lines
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
// l is the listing of directory. It takes the lines at and below paths from the other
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
