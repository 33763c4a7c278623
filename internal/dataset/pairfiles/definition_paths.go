package pairfiles

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// definitionPlan holds the changes of one DefineStyle.
type definitionPlan struct {
	lines      []string
	takenLines Definitions
	// otherDefinitions holds the other styles' definitions without takenLines.
	otherDefinitions []definition
}

func (l *Listing) planDefinition(directory, name string, paths []string, isPrivate func(styleName string) bool) (*definitionPlan, error) {
	if len(paths) == 0 {
		return nil, fmt.Errorf("style %q needs at least one subdirectory", name)
	}
	lines := MakePathsRelative(directory, paths)
	resolved, isMatched := ResolvePaths(lines, l.listPaths())
	if index := slices.Index(isMatched, false); index >= 0 {
		return nil, fmt.Errorf("style %q: %q matches no pair; correct or remove it", name, lines[index])
	}
	// A line that is relative to the data set's directory keeps its meaning when other directories appear.
	for key, indexes := range resolved {
		for _, index := range indexes {
			if path.Dir(key) != path.Dir(normalizePath(lines[index])) {
				lines[index] = dataset.PhotosDirectory + "/" + strings.Trim(lines[index], `"`)
			}
		}
	}
	if index := slices.IndexFunc(lines, func(line string) bool { return strings.ContainsAny(line, "\r\n") }); index >= 0 {
		return nil, fmt.Errorf("path %q contains a line break; rename it", lines[index])
	}
	set, plan := NewPathSet(lines), &definitionPlan{lines: lines, takenLines: Definitions{}}
	extended := l.AddCounterparts(resolved)
	for _, other := range l.definitions {
		if foldName(other.name) == foldName(name) {
			continue
		}
		isTaken := map[string]bool{}
		otherKeys, _ := ResolvePaths(other.prefixes, l.listPaths())
		for key, indexes := range l.AddCounterparts(otherKeys) {
			isPhoto := slices.Contains(decoding.ImageExtensions, path.Ext(key))
			for _, index := range indexes {
				if len(extended[key]) > 0 || (len(extended.FindContaining(key)) > 0 && (isPhoto || !isPrivate(other.name))) {
					isTaken[other.prefixes[index]] = true
				}
			}
		}
		for index := range l.findLinesWithOtherPairs(otherKeys, resolved) {
			delete(isTaken, other.prefixes[index])
		}
		var remaining []string
		for _, line := range other.prefixes {
			if isTaken[line] || set.HasPath(line) {
				plan.takenLines[other.name] = append(plan.takenLines[other.name], line)
			} else {
				remaining = append(remaining, line)
			}
		}
		other.prefixes = remaining
		plan.otherDefinitions = append(plan.otherDefinitions, other)
	}
	return plan, l.checkSharedLines(name, plan, isPrivate)
}

// checkSharedLines fails if a pair of plan.lines would stay in a shared style, through a longer line that also has other pairs.
func (l *Listing) checkSharedLines(name string, plan *definitionPlan, isPrivate func(styleName string) bool) error {
	lines, styleNames := slices.Clone(plan.lines), slices.Repeat([]string{name}, len(plan.lines))
	for _, other := range plan.otherDefinitions {
		lines, styleNames = append(lines, other.prefixes...), append(styleNames, slices.Repeat([]string{other.name}, len(other.prefixes))...)
	}
	set, _ := ResolvePaths(lines, l.listPaths())
	isNewLine := func(index int) bool { return index < len(plan.lines) }
	for pair := range l.listPairs() {
		groups := set.findContainingPair(pair)
		if !slices.ContainsFunc(slices.Concat(groups...), isNewLine) {
			continue
		}
		first, last := groups[0][0], groups[0][len(groups[0])-1]
		if !isNewLine(first) && styleNames[first] == styleNames[last] && !isPrivate(styleNames[first]) {
			return fmt.Errorf("style %q: %q would stay in the shared style %q, whose line %q also has pairs outside the given paths; "+
				"add that line to the paths, or name single photos", name, pair[photoSide].path, styleNames[first], lines[first])
		}
	}
	return nil
}
