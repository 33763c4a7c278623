package pairfiles

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// The two sides of a pair, as array indices.
const (
	photoSide = iota
	sketchSide
	sideCount
)

var sideNames = [sideCount]string{"photo", "sketch"}

type filePair [sideCount]imageFile

// fileGroup holds each side's files that have one key.
type fileGroup [sideCount][]imageFile

func getName(file imageFile) string { return file.name }

func getStem(file imageFile) string { return strings.TrimSuffix(getName(file), path.Ext(file.path)) }

// getKey returns the name without its extension, case and Unicode normalization form.
func getKey(file imageFile) string { return foldName(getStem(file)) }

func foldName(name string) string { return dataset.FoldName(name) }

func groupFiles(files fileGroup, computeKey func(imageFile) string) map[string]*fileGroup {
	groups := make(map[string]*fileGroup, len(files[photoSide]))
	for side := range files {
		for _, file := range files[side] {
			key := computeKey(file)
			if groups[key] == nil {
				groups[key] = &fileGroup{}
			}
			groups[key][side] = append(groups[key][side], file)
		}
	}
	return groups
}

func (g *fileGroup) isPair() bool { return len(g[photoSide]) == 1 && len(g[sketchSide]) == 1 }

func (g *fileGroup) getPair() filePair { return filePair{g[photoSide][0], g[sketchSide][0]} }

// matchFiles pairs photos with sketches, in the order of the photos' keys. Every file is in a pair or in a problem.
func matchFiles(files fileGroup) (pairs []filePair, problems []Problem) {
	groups := groupFiles(files, getKey)
	pairs = slices.Grow(pairs, len(groups))
	var groupsByBase map[string]*fileGroup // built only if a file has no partner in its own subdirectory
	getBaseKey := func(file imageFile) string { return path.Base(getKey(file)) }
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		group := groups[key]
		switch {
		case group.isPair():
			pairs = append(pairs, group.getPair())
		case len(group[photoSide]) > 0 && len(group[sketchSide]) > 0:
			exactPairs, ambiguities := matchExactNames(group)
			pairs, problems = append(pairs, exactPairs...), append(problems, ambiguities...)
		default:
			if groupsByBase == nil {
				groupsByBase = groupFiles(files, getBaseKey)
			}
			sameNameGroup := groupsByBase[path.Base(key)]
			if !sameNameGroup.isPair() || !isNested(sameNameGroup.getPair()) {
				problems = append(problems, describeUnpaired(group, sameNameGroup)...)
			} else if len(group[photoSide]) > 0 {
				pairs = append(pairs, sameNameGroup.getPair())
			}
		}
	}
	return pairs, problems
}

// isNested reports whether one file's subdirectory contains the other's, as when only the photos are sorted into
// subdirectories. Equal names in sibling subdirectories (spring/001 and fall/001) are different garments.
func isNested(pair filePair) bool {
	photoDirectory, _ := path.Split(getKey(pair[photoSide]))
	sketchDirectory, _ := path.Split(getKey(pair[sketchSide]))
	return strings.HasPrefix(photoDirectory, sketchDirectory) || strings.HasPrefix(sketchDirectory, photoDirectory)
}

// matchExactNames resolves a group with several files on one side, if exact names or exact stems pair all of them.
func matchExactNames(group *fileGroup) (pairs []filePair, problems []Problem) {
	for _, computeKey := range []func(imageFile) string{getName, getStem} {
		exactGroups := groupFiles(*group, computeKey)
		pairs = nil
		for _, key := range slices.Sorted(maps.Keys(exactGroups)) {
			if exactGroups[key].isPair() {
				pairs = append(pairs, exactGroups[key].getPair())
			}
		}
		if len(pairs) == len(exactGroups) {
			return pairs, nil
		}
	}
	files := slices.Concat(group[photoSide], group[sketchSide])
	reason := "ambiguous pair: " + formatPaths(files) +
		" differ only in case, accents' encoding or extension; keep one photo and one sketch"
	for _, file := range files {
		problems = append(problems, Problem{file.path, reason})
	}
	return nil, problems
}

func describeUnpaired(group, sameNameGroup *fileGroup) (problems []Problem) {
	for side := range group {
		otherSide := sideCount - 1 - side
		for _, file := range group[side] {
			reason := fmt.Sprintf("unpaired: no %s is named %q", sideNames[otherSide], getStem(file))
			if len(sameNameGroup[otherSide]) > 0 {
				reason += "; the same file name in another subdirectory is ambiguous: " + formatPaths(sameNameGroup[otherSide])
			}
			problems = append(problems, Problem{file.path, reason})
		}
	}
	return problems
}

func formatPaths(files []imageFile) string {
	const maxPathCount = 4
	var quoted []string
	for _, file := range files[:min(len(files), maxPathCount)] {
		quoted = append(quoted, fmt.Sprintf("%q", file.path))
	}
	if len(files) > maxPathCount {
		quoted = append(quoted, fmt.Sprintf("%d more", len(files)-maxPathCount))
	}
	return strings.Join(quoted, ", ")
}
