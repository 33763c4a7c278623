package groups

import "github.com/sketchmix/sketchmix/internal/dataset"

// Finder is FindGroups for pairs that are read in parts. It keeps none of their pixels. The zero value has no pairs.
type Finder struct {
	descriptors map[int]descriptor
}

// AddPairs gives pairs the next indices.
func (f *Finder) AddPairs(pairs *dataset.Pairs) {
	if f.descriptors == nil {
		f.descriptors = map[int]descriptor{}
	}
	part := describer{pairs, map[int]descriptor{}}
	for index := range pairs.GetCount() {
		f.descriptors[len(f.descriptors)] = part.describePairs(index)[0]
	}
}

// FindGroups returns the groups of all added pairs.
func (f *Finder) FindGroups() [][]int {
	return describer{cache: f.descriptors}.findGroupsAmong(len(f.descriptors))
}
