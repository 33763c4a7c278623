package teacher

import (
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
)

const (
	// alignmentSampleCount is the number of pairs from which the alignment test decides.
	alignmentSampleCount = 64
	// minSmallAlignment is the alignment below which 16- and 32-pixel pairs are registered. Aligned styles measured at least
	// 0.61, and freehand ones 0.39 to 0.75. Registering an aligned style does more harm than missing a shift of one pixel.
	minSmallAlignment = 0.55
)

// AlignPairs returns small gray pairs with each photo warped onto its sketch, or pairs itself if they are aligned already.
// It is for the sizes that have no Finder. Train registers larger pairs itself.
func AlignPairs(pairs *dataset.Pairs) *dataset.Pairs {
	var test registration.AlignmentTest
	registerPair := func(index int) (photo, mask, sketch plane.Plane, warp registration.Warp) {
		photo = plane.DecodeBytes(pairs.GetPhoto(index), pairs.Size)[0]
		sketch = plane.DecodeBytes(pairs.GetSketch(index), pairs.Size)[0]
		mask = selectByContrast(photo)
		return photo, mask, sketch, registration.Register(mask, registration.FindRegion(sketch))
	}
	for _, index := range spreadIndices(pairs.GetCount(), alignmentSampleCount) {
		_, mask, sketch, warp := registerPair(index)
		test.AddPair(mask, sketch, &warp)
	}
	if test.ComputeAlignment() >= minSmallAlignment {
		return pairs
	}
	aligned := &dataset.Pairs{Size: pairs.Size, Photos: make([]uint8, len(pairs.Photos)), Sketches: pairs.Sketches}
	for index := range pairs.GetCount() {
		photo, _, _, warp := registerPair(index)
		copy(aligned.GetPhoto(index), plane.EncodeBytes(warp.Apply(photo)...))
	}
	return aligned
}

// spreadIndices returns at most maxCount evenly spaced indices below count.
func spreadIndices(count, maxCount int) []int {
	indices := make([]int, min(count, maxCount))
	for position := range indices {
		indices[position] = position * count / len(indices)
	}
	return indices
}

// selectByContrast returns the mask of the regions of a gray photo that differ from the median of its border.
func selectByContrast(photo plane.Plane) plane.Plane {
	backdrop := photo.ComputeBorderMedian()
	contrast := photo.MapValues(func(value float32) float32 { return max(value-backdrop, backdrop-value) })
	// Otsu's threshold itself cuts off the garment's faint parts.
	return contrast.SelectAbove(0.6 * contrast.ComputeOtsuThreshold()).KeepLargeComponents(0.15).FillHoles(len(photo.Values))
}

// MatchProportions scales and shifts sketch onto the garment of a prepared photo. It leaves the shape as drawn, so a sketch of
// another garment still differs from the teacher's.
func (t *Teacher) MatchProportions(sketch, prepared []uint8) []uint8 {
	ink := plane.DecodeBytes(sketch, t.size)[0]
	region := registration.FindRegion(ink)
	warp := registration.MatchMoments(region, plane.DecodeChannel(prepared, t.size, 0).Resize(region.Width, region.Height))
	return plane.EncodeBytes(warp.Apply(ink)...)
}
