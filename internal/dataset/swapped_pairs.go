package dataset

// This file finds pairs whose content contradicts their sides. It never selects a side. journal/declared-sides.md has the
// measurements behind its limits.

import (
	"errors"
	"fmt"
	"path"
	"slices"
)

const (
	// minOutlineShare is the result of measureOutlineShare from which an image is an outlined drawing.
	minOutlineShare = 0.8
	// maxLighterShare is the share of a drawing that may be lighter than its border. Paper is the lightest part of a sketch.
	maxLighterShare = 0.02
	// minDirectoryPairCount is the number of pairs from which a directory is judged as a whole.
	minDirectoryPairCount = 4

	swapRemedy = "correct the files or the declared photo side; if both are right, run `sketchmix studio sides --release PATH` " +
		"with this path or its directory"
)

var errSwappedPair = errors.New("the sides look swapped, because the photo is an outline on paper and the sketch is not; " + swapRemedy)

// checkSides sets looksSwapped from the pair's own pixels.
func (p *loadedPair) checkSides(options LoadOptions) {
	photo, sketch := p.images[photoSide], p.images[sketchSide]
	if photo == nil || (sketch == nil && !errors.Is(p.failures[sketchSide], errNotOnLightPaper)) {
		return
	}
	luminances := photo.pixels
	if options.ChannelCount == ColorChannelCount {
		luminances = ConvertToGray(luminances)
	}
	share := measureOutlineShare(luminances, options.Size)
	p.looksSwapped = share >= minOutlineShare && (sketch == nil || measureOutlineShare(invertPixels(sketch.pixels), options.Size) < share/2)
}

// measureOutlineShare follows each row and column from both ends to its first dark pixel, and returns the share of those that
// belong to a line and not to a filled area. It returns 0 for an image that is not on paper.
func measureOutlineShare(luminances []uint8, size int) float64 {
	type ray struct{ start, step int }
	var rays []ray
	var border []float64
	for index := range size {
		rays = append(rays, ray{index * size, 1}, ray{(index+1)*size - 1, -1}, ray{index, size}, ray{(size-1)*size + index, -size})
	}
	for _, r := range rays {
		border = append(border, float64(luminances[r.start]))
	}
	paper, lighterCount := int(computeMedian(border)), 0
	for _, luminance := range luminances {
		if int(luminance) > paper+paperTolerance {
			lighterCount++
		}
	}
	if paper < minPaperLuminance || float64(lighterCount) > maxLighterShare*float64(len(luminances)) {
		return 0
	}
	contrast, darknesses := paper-int(slices.Min(luminances)), make([]int, size)
	var edgeCount, lineCount float64
	for _, r := range rays {
		for index := range darknesses {
			darknesses[index] = paper - int(luminances[r.start+index*r.step])
		}
		if first := slices.IndexFunc(darknesses, func(darkness int) bool { return darkness > max(toneTolerance, contrast/6) }); first >= 0 {
			if edgeCount++; 4*measureLineContrast(darknesses[first:], size) >= contrast {
				lineCount++
			}
		}
	}
	return lineCount / max(1, edgeCount)
}

// measureLineContrast returns by how much the start of darknesses exceeds the lightest value within a line's width after it.
func measureLineContrast(darknesses []int, size int) (contrast int) {
	const risePixels, linesPerSide = 3, 12
	line := darknesses[:min(len(darknesses), risePixels+size/linesPerSide)]
	for index, darkness := range line[:min(len(line), risePixels)] {
		contrast = max(contrast, darkness-slices.Min(line[index:]))
	}
	return contrast
}

// rejectSwappedPairs gives a failure to each pair that looks swapped, and to all pairs of a directory in which most do, unless
// releasedPaths lists it. files holds the files of pairs.
func rejectSwappedPairs(files []filePair, pairs []loadedPair, releasedPaths []string) {
	getDirectories := func(index int) [sideCount]string {
		return [...]string{path.Dir(files[index][photoSide].path), path.Dir(files[index][sketchSide].path)}
	}
	pairCounts, swappedCounts := map[[sideCount]string]int{}, map[[sideCount]string]int{}
	for index, pair := range pairs {
		if pair.looksSwapped {
			swappedCounts[getDirectories(index)]++
		}
		if pair.looksSwapped || (pair.isComplete() && pair.role == RoleSampled) {
			pairCounts[getDirectories(index)]++
		}
	}
	isReleased := buildPathMatcher(releasedPaths)
	for index := range pairs {
		pair, pairCount, swappedCount := &pairs[index], pairCounts[getDirectories(index)], swappedCounts[getDirectories(index)]
		switch {
		case swappedCount == 0 || pair.role == RoleRetained || isReleased(files[index]):
		case pair.looksSwapped:
			pair.images[photoSide], pair.failures = nil, [sideCount]error{photoSide: errSwappedPair}
		case pair.isComplete() && pairCount >= minDirectoryPairCount && 2*swappedCount > pairCount:
			pair.images[photoSide], pair.failures[photoSide] = nil,
				fmt.Errorf("the sides look swapped in %d of the %d pairs of this directory; %s", swappedCount, pairCount, swapRemedy)
		}
	}
}
