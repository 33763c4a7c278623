package gan

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// Pooling regions, all derived from the photo.
const (
	outerContourRegion = iota
	innerContourRegion
	nearBackgroundRegion
	farBackgroundRegion
	shallowInteriorRegion
	deepInteriorRegion
	brightInteriorRegion
	darkInteriorRegion
	regionCount
)

// heldOutPeriod selects the pairs that training never samples: the last of every heldOutPeriod.
const heldOutPeriod = 32

var boxFilter = [nn.TapCount]float32{1. / 9, 1. / 9, 1. / 9, 1. / 9, 1. / 9, 1. / 9, 1. / 9, 1. / 9, 1. / 9}

// batch holds nn.BatchSize pairs and what is derived from their photos.
type batch struct {
	photo, sketch nn.Plane
	// mask is the soft foreground mask.
	mask nn.Plane
	// regions are pooling weights. Those of one region and image sum to 1, or to 0 if the region is empty.
	regions nn.Tensor
	// regionWeights are loss weights, from 0 for an empty region towards 1 for a large one.
	regionWeights [regionCount]nn.Vector
	// seeds determine each image's noise and texture crop.
	seeds   [nn.BatchSize]uint64
	scratch nn.Tensor
}

func newBatch(size int) *batch {
	return &batch{
		photo: nn.NewPlane(size), sketch: nn.NewPlane(size), mask: nn.NewPlane(size),
		regions: nn.NewTensor(regionCount, size), scratch: nn.NewTensor(4, size),
	}
}

func sampleTrainingIndex(random *rand.Rand, pairCount int) int {
	index := random.IntN(pairCount - pairCount/heldOutPeriod)
	return index + index/(heldOutPeriod-1)
}

func sampleHeldOutIndex(random *rand.Rand, pairCount int) int {
	return (random.IntN(pairCount/heldOutPeriod)+1)*heldOutPeriod - 1
}

// samplePairs fills the whole batch with the pairs that sampleIndex selects.
func (b *batch) samplePairs(pairs *dataset.Pairs, random *rand.Rand, sampleIndex func(*rand.Rand, int) int) {
	var photos, sketches [nn.BatchSize][]uint8
	pixelCount := pairs.Size * pairs.Size
	for image := range nn.BatchSize {
		offset := sampleIndex(random, pairs.GetCount()) * pixelCount
		photos[image], sketches[image] = pairs.Photos[offset:][:pixelCount], pairs.Sketches[offset:][:pixelCount]
		b.seeds[image] = random.Uint64()
	}
	b.sketch.SetImages(&sketches)
	b.setPhotos(&photos)
	b.computeRegions()
}

// setPhotos sets photo and mask. The mask is the contrast with the median border pixel, relative to a typical contrast.
func (b *batch) setPhotos(photos *[nn.BatchSize][]uint8) {
	b.photo.SetImages(photos)
	var shifts, scales nn.Vector
	for image, pixels := range photos {
		shifts[image] = -float32(findBorderMedian(pixels, b.photo.GetSize())) / 255
	}
	b.mask.SetAffine(b.photo, nn.Broadcast(1), shifts)
	b.mask.SetAbsolute(b.mask)
	sums, squareSums := b.mask.SumMoments(b.mask)
	for image := range scales {
		scales[image] = 1 / (squareSums[image]/(sums[image]+1e-6) + 1e-6)
	}
	b.mask.SetAffine(b.mask, scales, nn.Vector{})
	b.mask.SetRamp(b.mask, 0.1, 1.1) // A narrower ramp discards the partial coverage that locates the outline within a pixel.
}

// findBorderMedian returns the lower median of the four sides of an image.
func findBorderMedian(pixels []uint8, size int) int {
	var counts [256]uint16
	for i := range size {
		counts[pixels[i]]++
		counts[pixels[(size-1)*size+i]]++
		counts[pixels[i*size]]++
		counts[pixels[i*size+size-1]]++
	}
	median := 0
	for total := int(counts[0]); total < 2*size; total += int(counts[median]) {
		median++
	}
	return median
}

// computeRegions sets regions and regionWeights from photo and mask.
func (b *batch) computeRegions() {
	coverage, wideCoverage := b.scratch[0], b.scratch[1]
	coverage.SetFiltered(b.mask, &boxFilter)
	wideCoverage.SetFiltered(coverage, &boxFilter)
	b.computeDistanceRegions(coverage, wideCoverage)
	b.computeToneRegions(coverage, wideCoverage)
	for index, region := range b.regions {
		areas, _ := region.SumMoments(region)
		var scales nn.Vector
		for image, area := range areas {
			area = max(area, 0) // Rounding can leave an empty region slightly negative.
			scales[image], b.regionWeights[index][image] = 1/(area+1e-3), area/(area+8)
		}
		region.SetAffine(region, scales, nn.Vector{})
	}
}

// computeDistanceRegions partitions each image into six bands by distance from the outline.
func (b *batch) computeDistanceRegions(coverage, wideCoverage nn.Plane) {
	contour, background, interior := b.regions[outerContourRegion], b.regions[farBackgroundRegion], b.regions[shallowInteriorRegion]
	background.SetRamp(coverage, 0.25, 0.1)
	interior.SetRamp(coverage, 0.8, 1)
	contour.SetWeightedSum(background, 1, interior, 1)
	contour.SetRamp(contour, 1, 0)

	share := b.scratch[2]
	splitRegion := func(whole nn.Plane, partIndex int, partShare nn.Plane) {
		b.regions[partIndex].SetProduct(whole, partShare)
		whole.SetWeightedSum(whole, 1, b.regions[partIndex], -1)
	}
	splitRegion(contour, innerContourRegion, b.mask)
	share.SetRamp(wideCoverage, 0, 0.04)
	splitRegion(background, nearBackgroundRegion, share)
	share.SetRamp(wideCoverage, 0.9, 0.98)
	splitRegion(interior, deepInteriorRegion, share)
}

// computeToneRegions selects the parts of the garment that are brighter or darker than its mean.
func (b *batch) computeToneRegions(coverage, wideCoverage nn.Plane) {
	tone, share, bright, dark := b.scratch[2], b.scratch[3], b.regions[brightInteriorRegion], b.regions[darkInteriorRegion]
	areas, shifts := b.mask.SumMoments(b.photo)
	for image, area := range areas {
		shifts[image] /= -(area + 1e-6)
	}
	tone.SetAffine(b.photo, nn.Broadcast(1), shifts)
	bright.SetRamp(tone, 0.05, 0.175)
	dark.SetRamp(tone, -0.05, -0.175)
	share.SetRamp(coverage, 0.5, 0.75)
	bright.SetProduct(bright, share)
	dark.SetProduct(dark, share)
	share.SetRamp(wideCoverage, 0.6, 0.8)
	dark.SetProduct(dark, share)
}
