package dataset

// This file finds single pairs whose sides are the opposite of their style's.

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math"
	"slices"
)

const (
	// minCandidateInkQuotient is the quotient of a sketch's ink and the median from which its pair is checked. It spares most pairs
	// a second decoding.
	minCandidateInkQuotient = 1.5
	// rangeMarginShare widens the range of a sample's values at both ends, because the sample lacks the extremes.
	rangeMarginShare = 0.25
)

// sideReference holds what the single pairs of one layout are compared with.
type sideReference struct {
	// firstIndex and endIndex delimit the layout's pairs in the result of orientPairs.
	firstIndex, endIndex int
	// sample holds the sampled pairs that each confirm the sides alone, with the photos on photoSide.
	sample [][sideCount]appearance
}

// selectConfirmingPairs returns sideReference.sample for a sample with the photos on side.
func selectConfirmingPairs(sample [][sideCount]appearance, side int) (confirming [][sideCount]appearance) {
	for index, pair := range sample {
		if isPhotoSide(sample[index:index+1], side) {
			confirming = append(confirming, [sideCount]appearance{pair[side], pair[sideCount-1-side]})
		}
	}
	return confirming
}

// isSwapped reports whether pair alone points to the opposite sides, and each of its images resembles the other side of the sample.
// The first condition also holds for a white garment with dark lines opposite a painting.
func (r sideReference) isSwapped(pair [sideCount]appearance) bool {
	return isPhotoSide([][sideCount]appearance{pair}, sketchSide) &&
		r.resemblesSide(pair[photoSide], sketchSide) && r.resemblesSide(pair[sketchSide], photoSide)
}

func (r sideReference) resemblesSide(measured appearance, side int) bool {
	const enclosedShareScale = 20 // The margin of 1 is then a share of 5%.
	for _, getValue := range []func(appearance) float64{
		appearance.getAreaScore, appearance.getStrokeContrast, appearance.getCrossingCount,
		func(a appearance) float64 { return a.backdrop.darkness },
		func(a appearance) float64 { return a.fill.darkness },
		func(a appearance) float64 { return enclosedShareScale * a.enclosedShare },
	} {
		lowest, highest := math.Inf(1), math.Inf(-1)
		for _, pair := range r.sample {
			lowest, highest = min(lowest, getValue(pair[side])), max(highest, getValue(pair[side]))
		}
		if value, margin := getValue(measured), 1+rangeMarginShare*(highest-lowest); value < lowest-margin || value > highest+margin {
			return false
		}
	}
	return true
}

// listCandidates returns the indexes of the layout's loaded pairs whose sketches have enough ink to be photos.
func (r sideReference) listCandidates(pairs []loadedPair) (indexes []int) {
	var inkSums []float64
	for index := r.firstIndex; index < r.endIndex; index++ {
		if pairs[index].isComplete() {
			indexes, inkSums = append(indexes, index), append(inkSums, pairs[index].inkSum)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	threshold := minCandidateInkQuotient * computeMedian(inkSums)
	return slices.DeleteFunc(indexes, func(index int) bool { return pairs[index].inkSum <= threshold })
}

func sumInk(sketch []uint8) float64 {
	sum := 0
	for _, ink := range sketch {
		sum += int(ink)
	}
	return float64(sum)
}

// rejectSwappedPairs gives a failure to each of pairs that is swapped, or that a read error leaves unjudged. files holds their files.
func (r sideReference) rejectSwappedPairs(ctx context.Context, directory string, files []filePair, pairs []loadedPair, options LoadOptions) error {
	candidates := r.listCandidates(pairs)
	if len(candidates) == 0 {
		return nil
	}
	sampled := r.selectSampleIndexes(pairs)
	indexes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sampled, candidates))))
	measured := make([][sideCount]appearance, len(pairs))
	if err := options.processPairs(ctx, len(indexes), func(ctx context.Context, position int) (err error) {
		index := indexes[position]
		for side, file := range files[index] {
			if measured[index][side], err = file.loadAppearance(ctx, directory, options.Cache); err != nil {
				pairs[index].images[side], pairs[index].failures[side] = nil, err
				break
			}
		}
		return ctx.Err()
	}); err != nil {
		return err
	}
	for _, index := range sampled {
		if pairs[index].isComplete() {
			r.sample = append(r.sample, selectConfirmingPairs(measured[index:index+1], photoSide)...)
		}
	}
	for _, index := range candidates {
		if pairs[index].isComplete() && len(r.sample) >= minVariationPairCount && r.isSwapped(measured[index]) {
			pairs[index].images[photoSide], pairs[index].failures[photoSide] = nil, errSwappedPair
		}
	}
	return nil
}

// selectSampleIndexes returns the indexes of the layout's loaded pairs with the lowest IDs, which no rename changes.
func (r sideReference) selectSampleIndexes(pairs []loadedPair) (indexes []int) {
	for index := r.firstIndex; index < r.endIndex; index++ {
		if pairs[index].isComplete() {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(first, second int) int { return cmp.Compare(pairs[first].computeID(), pairs[second].computeID()) })
	return indexes[:min(len(indexes), unnamedSideSampleCount)]
}

// loadAppearance is measureAppearance with a cache, in which the appearances are the images of a third side.
func (f imageFile) loadAppearance(ctx context.Context, directory string, cache *Cache) (result appearance, err error) {
	const fieldBytes = 8
	fields := []*float64{
		&result.darkness, &result.saturation, &result.strokeContrast, &result.crossingCount, &result.enclosedShare, &result.tonedShare,
		&result.fill.darkness, &result.fill.red, &result.fill.blue, &result.backdrop.darkness, &result.backdrop.red, &result.backdrop.blue,
	}
	format, key := cacheFormat{sideCount, appearanceGridSize, fieldBytes * len(fields)}, f.computeVersionKey()
	if cached := cache.readImage(format, key); cached != nil {
		for index, field := range fields {
			*field = math.Float64frombits(binary.LittleEndian.Uint64(cached.pixels[fieldBytes*index:]))
		}
		return result, nil
	}
	if err := f.readContent(directory, func(content *io.SectionReader) (err error) {
		result, err = measureAppearance(ctx, content, f.part)
		return err
	}); err != nil {
		return result, err
	}
	record := &loadedImage{}
	for _, field := range fields {
		record.pixels = binary.LittleEndian.AppendUint64(record.pixels, math.Float64bits(*field))
	}
	cache.writeImage(format, key, record)
	return result, nil
}
