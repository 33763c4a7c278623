package pairfiles

import (
	"context"
	"io"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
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
				size, err := decoding.ReadPartSize(content, file.part)
				sidePixels[side] = max(size.X, size.Y)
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
	return decoding.ComputeMedian(sizes)
}

// NewSampleCache returns a cache in memory for the pairs that Index.SelectEntries takes with maxCount, if all of those are usable.
func (s *Style) NewSampleCache(ctx context.Context, maxCount int) (*importing.Cache, error) {
	contentIDs := make([]uint64, len(s.pairs))
	err := runOnAllCores(ctx, len(s.pairs), func(_ context.Context, index int) error {
		contentIDs[index] = s.computeContentID(s.pairs[index])
		return nil
	})
	keys, sortedIDs := map[importing.VersionKey]bool{}, slices.Sorted(slices.Values(contentIDs))
	for index, pair := range s.pairs {
		if len(sortedIDs) <= maxCount || contentIDs[index] < sortedIDs[maxCount] {
			keys[pair[photoSide].computeVersionKey()], keys[pair[sketchSide].computeVersionKey()] = true, true
		}
	}
	return importing.NewMemoryCache(keys), err
}
