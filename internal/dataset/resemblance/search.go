package resemblance

import (
	"math/bits"
	"slices"
)

// Distances are in differing bits of a simHash.
const (
	// maxCopyDistance is a correlation of 0.98 between two sheets.
	maxCopyDistance = 65
	// copyNeighborhoodFactor times the distance of a copy is the radius within which its neighbors are counted.
	copyNeighborhoodFactor = 3
	// maxEditDistance is a correlation of 0.6 between two drawings, and editNeighborhoodDistance one of 0.45.
	maxEditDistance, editNeighborhoodDistance = 302, 360
	// A collection lowers maxEditDistance to chanceDistanceFactor times the median distance from one of its sketches to the nearest other.
	// minEditDistance, a correlation of 0.74, is the limit, because those may be versions of one drawing.
	chanceDistanceFactor, minEditDistance = 0.68, 240
	// maxCropDistance is a correlation of 0.95 between two drawings. No other sketch may be within copyNeighborhoodFactor times the distance.
	maxCropDistance = 100
	// maxNeighborCount allows for several versions of one sketch. One with more neighbors has a common shape.
	maxNeighborCount = 8
	// A collection is distinctive if, in a sample of at least minSampleCount, at most maxNeighborFraction of all pairs are neighbors.
	minSampleCount, maxSampleCount = 16, 128
	maxNeighborFraction            = 0.02
)

// computeDistance returns the distance, or any value above limit if the distance exceeds that.
func computeDistance(first, second *simHash, limit int) (distance int) {
	// The first quarter rejects most candidates. quarterMargin is more than 4 standard deviations at any limit.
	const quarterWordCount, quarterMargin = len(first) / 4, 33
	for index := range quarterWordCount {
		distance += bits.OnesCount64(first[index] ^ second[index])
	}
	if distance > limit/4+quarterMargin {
		return limit + 1
	}
	for index := quarterWordCount; index < len(first); index++ {
		distance += bits.OnesCount64(first[index] ^ second[index])
	}
	return distance
}

// Collection holds sketches of one style whose copies are searched for. It is immutable.
type Collection struct {
	originals []Signature
	// isDistinctive is set if the sketches rarely resemble each other, like freehand drawings and unlike flats from a template.
	isDistinctive bool
	// editDistance is the largest distance of an edit.
	editDistance int
}

// NewCollection retains originals.
func NewCollection(originals []Signature) *Collection {
	sampleCount, neighborCount := min(len(originals), maxSampleCount), 0
	for first := range sampleCount {
		for second := range first {
			if originals[first*len(originals)/sampleCount].isEditNeighbor(&originals[second*len(originals)/sampleCount]) {
				neighborCount++
			}
		}
	}
	pairCount := sampleCount * (sampleCount - 1) / 2
	collection := &Collection{originals: originals}
	if sampleCount >= minSampleCount && float64(neighborCount) <= maxNeighborFraction*float64(pairCount) {
		collection.isDistinctive = true
		collection.editDistance = min(maxEditDistance, max(minEditDistance, int(chanceDistanceFactor*float64(measureChanceDistance(originals, sampleCount)))))
	}
	return collection
}

// measureChanceDistance returns the median distance from each of sampleCount originals to its nearest other one.
func measureChanceDistance(originals []Signature, sampleCount int) int {
	distances := slices.Repeat([]int{hashBits / 2}, sampleCount)
	for sample := range distances {
		sampledIndex := sample * len(originals) / sampleCount
		for index := range originals {
			if index != sampledIndex {
				distances[sample] = min(distances[sample], computeDistance(&originals[sampledIndex].Drawing, &originals[index].Drawing, distances[sample]))
			}
		}
	}
	slices.Sort(distances)
	return distances[sampleCount/2]
}

func (s *Signature) isEditNeighbor(other *Signature) bool {
	return computeDistance(&s.Drawing, &other.Drawing, editNeighborhoodDistance) < editNeighborhoodDistance
}

// FindOriginal returns the index of the original of which signature is a copy or an edit, or -1. accepted holds the sketches of the
// style that it would enter, and all holds every sketch of the studio. A match counts only if few of them are similarly close.
func (c *Collection) FindOriginal(signature *Signature, accepted, all []Signature) (originalIndex int, isCopy bool) {
	copyIndex, copyDistance, editIndex, editDistance := -1, maxCopyDistance, -1, c.editDistance
	for index := range c.originals {
		if distance := computeDistance(&signature.Sheet, &c.originals[index].Sheet, copyDistance); distance <= copyDistance {
			copyIndex, copyDistance = index, distance
		}
		if !c.isDistinctive {
			continue
		}
		if distance := computeDistance(&signature.Drawing, &c.originals[index].Drawing, editDistance); distance <= editDistance {
			editIndex, editDistance = index, distance
		}
	}
	radius := copyNeighborhoodFactor * copyDistance
	isCopyNeighbor := func(other *Signature) bool { return computeDistance(&signature.Sheet, &other.Sheet, radius) < radius }
	switch {
	case copyIndex >= 0 && !hasMoreNeighbors(all, maxNeighborCount, isCopyNeighbor):
		return copyIndex, true
	case editIndex >= 0 && !hasMoreNeighbors(accepted, 0, signature.isEditNeighbor) &&
		!hasMoreNeighbors(all, maxNeighborCount, signature.isEditNeighbor):
		return editIndex, false
	}
	if index := c.findLocallyEdited(signature, accepted, all); index >= 0 || c.isDistinctive {
		return index, false
	}
	return c.findCropped(signature, all), false
}

// findCropped returns the index of the original of which signature is a cropped or padded copy, or -1. It is for a collection that is
// small or comes from templates, in which only the distance to the second nearest sketch tells a copy from a chance match.
func (c *Collection) findCropped(signature *Signature, all []Signature) (originalIndex int) {
	originalIndex, nearestDistance := -1, maxCropDistance
	for index := range c.originals {
		if distance := computeDistance(&signature.Drawing, &c.originals[index].Drawing, nearestDistance); distance <= nearestDistance {
			originalIndex, nearestDistance = index, distance
		}
	}
	radius := copyNeighborhoodFactor * nearestDistance
	if originalIndex < 0 || hasMoreNeighbors(all, 1, func(other *Signature) bool {
		return computeDistance(&signature.Drawing, &other.Drawing, radius) <= radius && *other != *signature
	}) {
		return -1
	}
	return originalIndex
}

func hasMoreNeighbors(signatures []Signature, maxCount int, isNeighbor func(*Signature) bool) bool {
	for index := 0; index < len(signatures) && maxCount >= 0; index++ {
		if isNeighbor(&signatures[index]) {
			maxCount--
		}
	}
	return maxCount < 0
}
