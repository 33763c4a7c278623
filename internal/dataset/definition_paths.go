package dataset

import (
	"fmt"
	"slices"
)

// CheckDefinitionPaths fails unless each of paths, which are as in DefineStyle, matches a pair in the listing of directory.
func (l *Listing) CheckDefinitionPaths(directory, name string, paths []string) error {
	if len(paths) == 0 {
		return fmt.Errorf("style %q needs at least one subdirectory", name)
	}
	lines := MakePathsRelative(directory, paths)
	_, isMatched := ResolvePaths(lines, l.listPaths())
	if index := slices.Index(isMatched, false); index >= 0 {
		return fmt.Errorf("style %q: %q matches no pair; correct or remove it", name, lines[index])
	}
	return nil
}
