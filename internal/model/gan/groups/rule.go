package groups

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// photoColor is the median of each channel in the middle of a photo, where its garment is.
type photoColor [dataset.ColorChannelCount]float64

func measurePhotoColor(photo []uint8, size int) (color photoColor) {
	const gridSize = 24
	for index, channel := range plane.DecodeBytes(photo, size) {
		middle := plane.Generate(gridSize, gridSize, func(x, y int) float32 {
			return channel.GetPixel(size*(gridSize+x)/(3*gridSize), size*(gridSize+y)/(3*gridSize))
		})
		color[index] = float64(plane.ComputeQuantile(middle.Values, 0.5))
	}
	return color
}

// measureColorAccuracy returns the lower of the two shares of colors that are nearer to the mean of their own group.
func measureColorAccuracy(first, second []photoColor) float64 {
	groups, accuracy := [2][]photoColor{first, second}, 1.0
	var means [2]photoColor
	for index, group := range groups {
		for _, color := range group {
			for channel, value := range color {
				means[index][channel] += value / float64(len(group))
			}
		}
	}
	computeDistance := func(color, mean photoColor) float64 {
		return math.Hypot(math.Hypot(color[0]-mean[0], color[1]-mean[1]), color[2]-mean[2])
	}
	for index, group := range groups {
		correctCount := 0
		for _, color := range group {
			if computeDistance(color, means[index]) < computeDistance(color, means[1-index]) {
				correctCount++
			}
		}
		accuracy = min(accuracy, float64(correctCount)/float64(len(group)))
	}
	return accuracy
}

// SelectRuleGroups returns the pairs that may be one hand with a rule, such as a fill for dark garments, without the other hands: the
// largest group, and each further one whose garments differ in color from those of all selected groups. It returns nil if that
// is one group, all groups, or fewer than dataset.MinPairCount distinct sketches. journal/style-groups.md has the measurements.
func SelectRuleGroups(pairs *dataset.Pairs) *dataset.Pairs {
	const minAccuracy = 0.75
	d := describer{pairs, map[int]descriptor{}}
	groups := d.findGroups()
	if len(groups) < 3 {
		return nil
	}
	var selected []int
	var selectedColors [][]photoColor
	for _, group := range groups {
		var colors []photoColor
		for _, index := range group {
			colors = append(colors, measurePhotoColor(pairs.GetPhoto(index), pairs.Size))
		}
		if !slices.ContainsFunc(selectedColors, func(other []photoColor) bool { return measureColorAccuracy(colors, other) < minAccuracy }) {
			selected, selectedColors = append(selected, group...), append(selectedColors, colors)
		}
	}
	distinct := map[descriptor]bool{}
	for _, index := range selected {
		distinct[d.cache[index]] = true
	}
	if len(selectedColors) == 1 || len(selectedColors) == len(groups) || len(distinct) < dataset.MinPairCount {
		return nil
	}
	slices.Sort(selected)
	return pairs.SelectPairs(selected)
}
