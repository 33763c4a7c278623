package dataset

import (
	"io"
	"math"
	"slices"
)

const (
	// sizeSampleCount is the number of pairs whose headers give a style's native size.
	sizeSampleCount = 31
	// maxEnlargement lets 28-pixel data use the 32-pixel model and 96-pixel data the 128-pixel one.
	maxEnlargement = 4.0 / 3
)

// samplePairs returns up to count evenly spaced pairs.
func samplePairs(pairs []filePair, count int) (sample []filePair) {
	count = min(count, len(pairs))
	for position := range count {
		sample = append(sample, pairs[position*len(pairs)/count])
	}
	return sample
}

// SelectImageSize returns the largest of sizes that the style's files have enough pixels for, or else the smallest. It returns 0 if
// no header can be read.
func (s *Style) SelectImageSize(sizes []int) int {
	selected, nativeSize := slices.Min(sizes), s.measureNativeSize()
	if nativeSize == 0 {
		return 0
	}
	for _, size := range sizes {
		if float64(size) <= math.Round(nativeSize*maxEnlargement) {
			selected = max(selected, size)
		}
	}
	return selected
}

// measureNativeSize returns the median over pairs of the longer side of the smaller image, or 0 if no header can be read.
func (s *Style) measureNativeSize() float64 {
	pairs := samplePairs(s.pairs, sizeSampleCount)
	if s.selection != nil {
		pairs = s.selection.measuredPairs
	}
	var sizes []float64
	for _, pair := range pairs {
		var sidePixels [sideCount]int
		for side, file := range pair {
			// Import reports the file's error.
			_ = file.readContent(s.directory, func(content *io.SectionReader) error {
				fileFormat, config, err := decodeHeader(content)
				if err == nil {
					size := file.part.findStoredArea(fileFormat.readDisplayedSize(content, config), uprightOrientation).Size()
					sidePixels[side] = max(size.X, size.Y)
				}
				return err
			})
		}
		if size := slices.Min(sidePixels[:]); size > 0 {
			sizes = append(sizes, float64(size))
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	return computeMedian(sizes)
}
