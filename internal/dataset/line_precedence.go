package dataset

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
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		for _, pair := range style.pairs {
			first, second := normalizePath(pair[photoSide].path), normalizePath(pair[sketchSide].path)
			addKeys(first, second)
			firstNames, secondNames := strings.Split(first, "/"), strings.Split(second, "/")
			for depth := 1; depth < min(len(firstNames), len(secondNames)); depth++ {
				addKeys(path.Join(firstNames[:depth]...), path.Join(secondNames[:depth]...))
			}
		}
	}
	return extended
}

// findLinesWithOtherPairs returns the set of the indexes in lines that contain a pair outside covering. Corresponding directories of
// the two sides can have different pairs.
func (l *Listing) findLinesWithOtherPairs(lines, covering PathSet) map[int]bool {
	indexes := map[int]bool{}
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		for _, pair := range style.pairs {
			if groups := lines.findContainingPair(pair); len(groups) > 0 && len(covering.findContainingPair(pair)) == 0 {
				for _, index := range slices.Concat(groups...) {
					indexes[index] = true
				}
			}
		}
	}
	return indexes
}

// NewDefinitionFinder returns a function that lists the definitions with the longest line that contains photoPath, whether or not
// that file exists. A path or a line in a layout without named sides equals the same one below the photos directory.
func (l *Listing) NewDefinitionFinder() func(photoPath string) (styleNames []string) {
	set := PathSet{}
	for index, entry := range l.definitions {
		for _, line := range entry.prefixes {
			for _, key := range append(listPathKeys(line), listNamedSideKeys(line)...) {
				set[key] = append(set[key], index)
			}
		}
	}
	return func(photoPath string) (styleNames []string) {
		key := "/" + normalizePath(photoPath)
		keys := append([]string{key, strings.Replace(key, "/"+PhotosDirectory+"/", "/"+SketchesDirectory+"/", 1)}, listNamedSideKeys(photoPath)...)
		groups := set.findContainingFiles(keys[len(keys)-sideCount:]...)
		if len(groups) == 0 {
			return nil
		}
		for _, index := range groups[0] {
			if entry := l.definitions[index]; entry.isValid {
				styleNames = append(styleNames, entry.name)
			} else {
				styleNames = append(styleNames, ConflictStyle)
			}
		}
		return styleNames
	}
}
