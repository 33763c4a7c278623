package dataset

import (
	"fmt"
	"maps"
	"path"
	"slices"
)

// Definitions holds the lines of style definitions, by style name.
type Definitions map[string][]string

// ListDefinitions returns the definitions that the scan applied, except those with an invalid name.
func (l *Listing) ListDefinitions() Definitions {
	definitions := Definitions{}
	for _, entry := range l.definitions {
		if ValidateStyleName(entry.name) == nil {
			definitions[entry.name] = entry.prefixes
		}
	}
	return definitions
}

// addMissingDefinitions appends each of previous whose file is gone, because its pairs would otherwise take the sharing of the
// enclosing style. It omits the lines that have moved to another definition, as by renaming the file.
func (l *Listing) addMissingDefinitions(definitions []definition, roots []styleRoot, previous Definitions) []definition {
	var lines []string
	hasFile := map[string]bool{}
	for _, entry := range definitions {
		lines, hasFile[foldName(entry.name)] = append(lines, entry.prefixes...), true
	}
	for _, name := range slices.Sorted(maps.Keys(previous)) {
		if hasFile[foldName(name)] {
			continue
		}
		missing := definition{
			name: name, path: path.Join(StylesDirectory, name+definitionExtension),
			prefixes: slices.DeleteFunc(slices.Clone(previous[name]), NewPathSet(lines).hasPath),
			isValid:  !slices.ContainsFunc(roots, func(root styleRoot) bool { return foldName(root.name) == foldName(name) }),
		}
		if len(missing.prefixes) > 0 {
			definitions = append(definitions, missing)
			l.Problems = append(l.Problems, Problem{missing.path, fmt.Sprintf(
				"the file is missing, and its definition stays in force; restore it, or run `sketchmix studio style remove %s`", name)})
		}
	}
	return definitions
}
