package pairfiles

// This file finds pairs whose content contradicts their sides. It never selects a side. journal/declared-sides.md has the
// measurements behind its limits.

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/cleanup"
)

const (
	// minOutlineShare is the result of MeasureOutlineShare from which an image is an outlined drawing.
	minOutlineShare = 0.8
	// minTonedOutlineShare suffices from minBackdropImageSize pixels on, if only the sketch has a backdrop.
	minTonedOutlineShare, minBackdropImageSize = 0.5, 128
	// A border is blank if at most maxBlankBorderShare of it is darker than maxBlankDarkness, and shows a backdrop if more than
	// minBackdropBorderShare of it is darker than minBackdropDarkness.
	maxBlankBorderShare, maxBlankDarkness       = 0.02, 15
	minBackdropBorderShare, minBackdropDarkness = 0.1, 24
	// From minScanPaperShare of blank pixels on, a dark border is a shadow on a scan and no backdrop.
	minScanPaperShare, maxPaperDarkness = 0.5, 8
	// minDirectoryPairCount is the number of pairs from which a directory is judged as a whole.
	minDirectoryPairCount = 4
	// usualFormatFactor is how much more often than their reverse the usual file extensions of a style's two sides occur.
	usualFormatFactor = 4

	swapRemedy = "correct the files or the declared photo side; if both are right, run `sketchmix studio sides --release PATH` " +
		"with this path or its directory"
)

var errSwappedPair = errors.New("the sides look swapped, because the photo is an outline on paper and the sketch is not; " + swapRemedy)

// buildFormatMatcher returns a function that reports whether a pair's photo has the usual file extension of the style's sketches, and its
// sketch that of the photos.
func (s *Style) buildFormatMatcher() (hasExchangedFormats func(filePair) bool) {
	getExtensions := func(files filePair) (extensions [sideCount]string) {
		for side, file := range files {
			extensions[side] = strings.ToLower(path.Ext(file.path))
		}
		return extensions
	}
	pairCounts := map[[sideCount]string]int{}
	for _, files := range slices.Concat(s.pairs, s.excludedPairs) {
		pairCounts[getExtensions(files)]++
	}
	return func(files filePair) bool {
		extensions := getExtensions(files)
		return pairCounts[[sideCount]string{extensions[1], extensions[0]}] >= usualFormatFactor*pairCounts[extensions]
	}
}

// checkSides sets looksSwapped from the pair's own pixels, of which a weaker cue suffices with hasExchangedFormats.
func (p *loadedPair) checkSides(options LoadOptions, hasExchangedFormats bool) {
	photo, sketch := p.images[photoSide], p.images[sketchSide]
	if photo == nil || (sketch == nil && !errors.Is(p.failures[sketchSide], cleanup.ErrNotOnLightPaper)) {
		return
	}
	luminances := photo.Pixels
	if options.ChannelCount == dataset.ColorChannelCount {
		luminances = dataset.ConvertToGray(luminances)
	}
	share := cleanup.MeasureOutlineShare(luminances, options.Size)
	p.looksSwapped = share >= minOutlineShare && (sketch == nil || cleanup.MeasureOutlineShare(dataset.InvertPixels(sketch.Pixels), options.Size) < share/2)
	if !p.looksSwapped && hasExchangedFormats {
		p.looksSwapped = sketch == nil || share > cleanup.MeasureOutlineShare(dataset.InvertPixels(sketch.Pixels), options.Size)
	}
	if !p.looksSwapped && sketch != nil && share >= minTonedOutlineShare && options.Size >= minBackdropImageSize {
		p.looksSwapped = measureBorderShare(dataset.InvertPixels(luminances), options.Size, maxBlankDarkness) <= maxBlankBorderShare &&
			measureBorderShare(sketch.Pixels, options.Size, minBackdropDarkness) > minBackdropBorderShare && measurePaperShare(sketch.Pixels) < minScanPaperShare
	}
}

// measurePaperShare returns the share of darknesses that are at most maxPaperDarkness.
func measurePaperShare(darknesses []uint8) float64 {
	paperCount := 0
	for _, darkness := range darknesses {
		if darkness <= maxPaperDarkness {
			paperCount++
		}
	}
	return float64(paperCount) / float64(len(darknesses))
}

// measureBorderShare returns the share of the outermost of size×size darknesses that exceed threshold.
func measureBorderShare(darknesses []uint8, size int, threshold uint8) float64 {
	darkCount := 0
	for index := range size {
		for _, offset := range [...]int{index, (size-1)*size + index, index * size, (index+1)*size - 1} {
			if darknesses[offset] > threshold {
				darkCount++
			}
		}
	}
	return float64(darkCount) / float64(4*size)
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
