package pairfiles

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/shell"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

// UnlistedStylePrefix and a number form the name of a private style that keeps the lines of another definition in force.
const UnlistedStylePrefix = "unlisted-"

// Definitions holds the lines of style definitions, by style name.
type Definitions map[string][]string

// ListDefinitionFiles returns the definitions that have a file, except those with an invalid name.
func (l *Listing) ListDefinitionFiles() Definitions {
	definitions := Definitions{}
	for _, entry := range l.definitions {
		if ValidateStyleName(entry.name) == nil && !entry.isMissing {
			definitions[entry.name] = entry.prefixes
		}
	}
	return definitions
}

// addMissingDefinitions keeps the lines of previous that no file lists any more, because their pairs would otherwise take the
// sharing of the enclosing style. A definition whose file is gone stays as it was. The lines that were removed from a file form a
// new, and therefore private, style.
func (l *Listing) addMissingDefinitions(definitions []definition, roots []styleRoot, previous Definitions) []definition {
	var lines []string
	linesByName := map[string][]string{}
	for _, entry := range definitions {
		// A definition with an invalid name is not stored, so it cannot take over a line.
		if ValidateStyleName(entry.name) == nil {
			lines = append(lines, entry.prefixes...)
		}
		linesByName[foldName(entry.name)] = entry.prefixes
	}
	listed := NewPathSet(lines)
	hasDirectory := func(name string) bool {
		return slices.ContainsFunc(roots, func(root styleRoot) bool { return foldName(root.name) == foldName(name) })
	}
	for _, name := range slices.Sorted(maps.Keys(previous)) {
		unlisted := slices.DeleteFunc(slices.Clone(previous[name]), listed.HasPath)
		if path.Dir(name) != "." { // Another style has had the definition's name, so it was listed under its path.
			name = strings.TrimSuffix(path.Base(name), path.Ext(name))
		}
		if remaining := linesByName[foldName(name)]; remaining != nil && len(unlisted) > 0 {
			unlisted = l.selectEffectiveLines(unlisted, remaining, lines)
			for number := 1; previous[name] != nil || linesByName[name] != nil || hasDirectory(name); number++ {
				name = fmt.Sprint(UnlistedStylePrefix, number)
			}
		}
		if len(unlisted) == 0 {
			continue
		}
		missing := definition{name, path.Join(dataset.StylesDirectory, name+definitionExtension), unlisted, !hasDirectory(name), true}
		definitions, linesByName[name] = append(definitions, missing), unlisted
		l.Problems = append(l.Problems, Problem{missing.path, fmt.Sprintf("no file lists %q any more, so it is kept in the style %s; "+
			"list it again, or release it with `sketchmix studio style remove %s`", unlisted[0], name, shell.QuoteArgument(name))})
	}
	return definitions
}

// selectEffectiveLines returns the removed lines of a definition without which a pair would leave it. remaining holds its other
// lines, and listed those of all definitions.
func (l *Listing) selectEffectiveLines(removed, remaining, listed []string) (selected []string) {
	set, _ := ResolvePaths(slices.Concat(removed, remaining, listed), l.listPaths())
	isSelected := make([]bool, len(removed))
	for _, style := range l.Styles {
		for _, pair := range style.pairs {
			// The indexes are in order of precedence, so the first other line takes the pair from the removed ones before it.
			indexes := slices.Concat(set.findContainingPair(pair)...)
			isRemaining := func(index int) bool { return index >= len(removed) && index < len(removed)+len(remaining) }
			if position := slices.IndexFunc(indexes, isRemaining); position >= 0 {
				if successor := slices.IndexFunc(indexes, func(index int) bool { return index >= len(removed) }); successor < position {
					indexes = indexes[:successor]
				} else {
					continue
				}
			}
			for _, index := range indexes {
				if index < len(removed) && !isSelected[index] {
					selected, isSelected[index] = append(selected, removed[index]), true
				}
			}
		}
	}
	return selected
}
