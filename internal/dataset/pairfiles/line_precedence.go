package pairfiles

import (
	"maps"
	"math"
	"path"
	"slices"
	"strings"
)

// findContainingFiles is FindContaining for the files of one pair. Paths of equal depth form one group, whatever their side, and so
// do the files' own paths, which come first. Each group is sorted.
func (s PathSet) findContainingFiles(filePaths ...string) (groups [][]int) {
	indexesByDepth := map[int][]int{}
	for _, filePath := range filePaths {
		for key, depth := normalizePath(filePath), math.MaxInt; key != "."; key, depth = path.Dir(key), strings.Count(key, "/") {
			if len(s[key]) > 0 {
				indexesByDepth[depth] = append(indexesByDepth[depth], s[key]...)
			}
		}
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(indexesByDepth))) {
		slices.Sort(indexesByDepth[depth])
		groups = append(groups, slices.Compact(indexesByDepth[depth]))
	}
	return groups
}

// AddCounterparts returns a set in which each file or directory of one side also stands for the corresponding one of the other side.
func (l *Listing) AddCounterparts(set PathSet) PathSet {
	extended, isVisited := maps.Clone(set), map[[sideCount]string]bool{}
	addKeys := func(first, second string) {
		if keys := [sideCount]string{first, second}; first != second && len(set[first])+len(set[second]) > 0 && !isVisited[keys] {
			isVisited[keys] = true
			extended[first], extended[second] = slices.Concat(extended[first], set[second]), slices.Concat(extended[second], set[first])
		}
	}
	for pair := range l.listPairs() {
		first, second := normalizePath(pair[photoSide].path), normalizePath(pair[sketchSide].path)
		addKeys(first, second)
		firstNames, secondNames := strings.Split(first, "/"), strings.Split(second, "/")
		for depth := 1; depth < min(len(firstNames), len(secondNames)); depth++ {
			addKeys(path.Join(firstNames[:depth]...), path.Join(secondNames[:depth]...))
		}
	}
	return extended
}

// findLinesWithOtherPairs returns the set of the indexes in lines that contain a pair outside covering. Corresponding directories of
// the two sides can have different pairs.
func (l *Listing) findLinesWithOtherPairs(lines, covering PathSet) map[int]bool {
	indexes := map[int]bool{}
	for pair := range l.listPairs() {
		if groups := lines.findContainingPair(pair); len(groups) > 0 && len(covering.findContainingPair(pair)) == 0 {
			for _, index := range slices.Concat(groups...) {
				indexes[index] = true
			}
		}
	}
	return indexes
}
