package dataset

import (
	"context"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
)

const (
	// sizeSampleCount is the number of pairs whose headers give a style's native size.
	sizeSampleCount = 31
	// sideSampleCount is the number of pairs that are decoded to tell photos from sketches. Each costs up to 0.4 s.
	sideSampleCount = 7
	// minSwappedQuotient is by how much more every sampled sketch must resemble a photo than its photo does.
	minSwappedQuotient = 1.5
	// maxEnlargement lets 28-pixel data use the 32-pixel model and 96-pixel data the 128-pixel one.
	maxEnlargement = 4.0 / 3
)

// samplePairs returns up to count evenly spaced pairs.
func (s *Style) samplePairs(count int) (sample []filePair) {
	count = min(count, len(s.pairs))
	for position := range count {
		sample = append(sample, s.pairs[position*len(s.pairs)/count])
	}
	return sample
}

// SelectImageSize returns the largest of sizes that the style's files have enough pixels for, or else the smallest.
func (s *Style) SelectImageSize(sizes []int) int {
	selected, nativeSize := slices.Min(sizes), s.measureNativeSize()
	for _, size := range sizes {
		if float64(size) <= math.Round(nativeSize*maxEnlargement) {
			selected = max(selected, size)
		}
	}
	return selected
}

// measureNativeSize returns the median over pairs of the longer side of the smaller image, or 0 if no header can be read.
func (s *Style) measureNativeSize() float64 {
	var sizes []float64
	for _, pair := range s.samplePairs(sizeSampleCount) {
		var sidePixels [sideCount]int
		for side, file := range pair {
			// Import reports the file's error.
			_ = file.readContent(s.directory, func(content *io.SectionReader) error {
				_, config, err := decodeHeader(content)
				if file.part != wholeImage {
					config.Width /= 2
				}
				sidePixels[side] = max(config.Width, config.Height)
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

// orientPairs returns the pairs with the photos on photoSide. If the layout names the sides, it only warns of a swap.
func (s *Style) orientPairs(ctx context.Context) ([]filePair, []Problem, error) {
	var quotients []float64
	for _, pair := range s.samplePairs(sideSampleCount) {
		var scores [sideCount]float64
		for side, file := range pair {
			err := file.readContent(s.directory, func(content *io.SectionReader) (err error) {
				scores[side], err = measurePhotoScore(ctx, content, file.part)
				return err
			})
			if isReadError(err) && s.hasUnnamedSides {
				return nil, nil, fmt.Errorf("read %q: %w", file.path, err)
			}
		}
		if scores[photoSide] > 0 && scores[sketchSide] > 0 {
			quotients = append(quotients, scores[sketchSide]/scores[photoSide])
		}
	}
	switch {
	case len(quotients) == 0:
	case s.hasUnnamedSides && computeMedian(quotients) > 1:
		swapped := make([]filePair, len(s.pairs))
		for index, pair := range s.pairs {
			swapped[index] = filePair{pair[sketchSide], pair[photoSide]}
		}
		return swapped, nil, ctx.Err()
	case slices.Min(quotients) > minSwappedQuotient:
		return s.pairs, []Problem{{path.Dir(s.pairs[0][sketchSide].path),
				"the sketches are darker or more colorful than the photos; check that the two directories are not swapped"}},
			ctx.Err()
	}
	return s.pairs, nil, ctx.Err()
}

// measurePhotoScore returns the image's darkness plus its saturation. Both are low for lines on paper.
func measurePhotoScore(ctx context.Context, content *io.SectionReader, part imagePart) (score float64, err error) {
	const gridSize = 16
	reduced, err := decodeImage(ctx, content, reduction{size: gridSize, part: part, isColor: true})
	if err != nil {
		return 0, err
	}
	var area float64
	for _, value := range reduced.cells {
		luminance := value.flattenAlpha(luminancePlane, white)
		saturation := math.Abs(value.flattenAlpha(redPlane, white)-luminance) +
			math.Abs(value.flattenAlpha(bluePlane, white)-luminance)
		score, area = score+value.coverage*(white-luminance+saturation), area+value.coverage
	}
	return score / area, nil
}
