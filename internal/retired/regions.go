package retired

import (
	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

// A region is a soft mask that depends on the photo alone. The discriminator pools its features within each region, and
// the generator draws weighted sums of the same masks. So a head determines every weight of a style.
//
// The regions are, in order:
//
//	13  bands by distance from the outline, which partition the image
//	 3  the garment's bright parts, dark parts and inner edges
//	16  4 wider bands around the outline, each facing right, left, down and up
//	 5  rows of the garment, from its top to its bottom
//	 7  columns of the garment, around its axis
//	 4  the backdrop to the right of, to the left of, below and above the garment
//	16  levels, slopes and fine details of the photo itself
const (
	regionCount = 64
	// shapeRegionCount is the number of regions before those of the photo itself.
	shapeRegionCount = 48
	bandCount        = 13
	// coarseRegionCount is the number of leading regions, which suffice for statistics of texture.
	coarseRegionCount = 16
)

var (
	distanceKnots  = []float32{-3.5, -2.5, -1.8, -1.2, -0.8, -0.4, 0, 0.4, 0.8, 1.2, 1.8, 2.6, 3.8}
	directionKnots = []float32{-3.4, -1.6, 0, 1.2, 2.4, 4} // The outermost knots only bound their neighbors' bands.
	rowKnots       = []float32{0.1, 0.35, 0.6, 0.78, 0.92} // Fractions of the garment's height.
	columnKnots    = []float32{-4.5, -2.2, -1, 0, 1, 2.2, 4.5}

	levelKnots   = []float32{0.08, 0.2, 0.33, 0.46, 0.6, 0.75, 0.92}
	detailFilter = [nn.TapCount]float32{-1. / 9, -1. / 9, -1. / 9, -1. / 9, 8. / 9, -1. / 9, -1. / 9, -1. / 9, -1. / 9}
	slopeXFilter = [nn.TapCount]float32{-0.125, 0, 0.125, -0.25, 0, 0.25, -0.125, 0, 0.125}
	slopeYFilter = [nn.TapCount]float32{-0.125, -0.25, -0.125, 0, 0, 0, 0.125, 0.25, 0.125}
)

// regions holds the masks of one batch.
type regions struct {
	masks nn.Tensor

	x, y            nn.Plane // The coordinates of each pixel.
	inside, outside nn.Plane
	scratch         nn.Tensor
}

func newRegions(size int) *regions {
	r := &regions{
		masks: nn.NewTensor(regionCount, size), scratch: nn.NewTensor(2+len(directionKnots), size),
		x: nn.NewPlane(size), y: nn.NewPlane(size), inside: nn.NewPlane(size), outside: nn.NewPlane(size),
	}
	for y := range size {
		for x := range size {
			r.x.GetRow(y)[x], r.y.GetRow(y)[x] = nn.Broadcast(getPixelCenter(x, size)), nn.Broadcast(getPixelCenter(y, size))
		}
	}
	return r
}

// setGeometry computes masks, inside and outside.
func (r *regions) setGeometry(g *geometry) {
	r.inside.SetRamp(g.distance, 0, -1)
	r.outside.SetRamp(g.distance, 0.2, 1.2)
	setPartition(r.masks[:bandCount], g.distance, distanceKnots)
	r.setToneMasks(r.masks[bandCount:16], g)
	r.setDirectionMasks(r.masks[16:32], g)
	r.setPositionMasks(r.masks[32:37], r.masks[37:44], r.masks[44:shapeRegionCount], g)
	r.setPhotoMasks(r.masks[shapeRegionCount:], g)
}

// pooledRegions is the form of a batch's masks in which the trunk reads them.
type pooledRegions struct {
	// areas are the sums of the masks over the batch, in pixels.
	areas  [regionCount]float32
	sparse nn.Regions
}

func (p *pooledRegions) setMasks(masks nn.Tensor) {
	p.sparse.SetMasks(masks)
	for index, mask := range masks {
		sums, _ := mask.SumMoments(mask)
		p.areas[index] = max(sums.Sum(), 0) // Rounding can leave an empty region slightly negative.
	}
}

// setPartition sets each mask to a piecewise linear function of value that is 1 at its own knot and 0 at the others.
func setPartition(masks nn.Tensor, value nn.Plane, knots []float32) {
	masks[0].SetRamp(value, knots[1], knots[0])
	for i := 1; i < len(knots)-1; i++ {
		masks[i].SetRamp(value, knots[i+1], knots[i])
	}
	last := len(knots) - 1
	masks[last].SetRamp(value, knots[last-1], knots[last])
	for i := last - 1; i > 0; i-- {
		masks[i].SetWeightedSum(masks[i], 1, masks[i-1], -1)
	}
}

func (r *regions) setToneMasks(masks nn.Tensor, g *geometry) {
	bright, dark, edges, tone, slope := masks[0], masks[1], masks[2], r.scratch[0], r.scratch[1]
	areas, shifts := r.inside.SumMoments(g.tone)
	for image, area := range areas {
		shifts[image] /= -(area + 1e-3)
	}
	tone.SetAffine(g.tone, nn.Broadcast(1), shifts)
	tone.SetProduct(tone, r.inside)
	bright.SetRamp(tone, 0.06, 0.5)
	dark.SetRamp(tone, -0.06, -0.5)
	edges.SetFiltered(tone, &slopeXFilter)
	edges.SetActivated(edges, -1)
	slope.SetFiltered(tone, &slopeYFilter)
	slope.SetActivated(slope, -1)
	edges.SetWeightedSum(edges, 1, slope, 1)
	pixelWidth := 2 * getPixelCenter(0, tone.GetSize())
	edges.SetRamp(edges, 0.06, 0.06+0.25*pixelWidth)
	edges.SetProduct(edges, r.inside)
}

func (r *regions) setDirectionMasks(masks nn.Tensor, g *geometry) {
	slope, facing, bands := r.scratch[0], r.scratch[1], r.scratch[2:]
	setPartition(bands, g.distance, directionKnots)
	bands = bands[1 : len(bands)-1]
	pixelWidth := 2 * getPixelCenter(0, slope.GetSize())
	for _, filter := range []*[nn.TapCount]float32{&slopeXFilter, &slopeYFilter} {
		// After the shift, the zero padding continues the distances beyond the image as backdrop.
		facing.SetAffine(g.distance, nn.Broadcast(1), nn.Broadcast(-3))
		slope.SetFiltered(facing, filter)
		for _, sign := range [...]float32{1, -1} {
			facing.SetRamp(slope, 0, sign*pixelWidth)
			for i, band := range bands {
				masks[i].SetProduct(band, facing)
			}
			masks = masks[len(bands):]
		}
	}
}

func (r *regions) setPositionMasks(rows, columns, sides nn.Tensor, g *geometry) {
	heightFraction, offsetX := r.scratch[0], r.scratch[1]
	var scales, shiftsY, shiftsX nn.Vector
	for image, top := range g.top {
		scales[image] = 1 / (g.bottom[image] - top)
		shiftsY[image], shiftsX[image] = -top*scales[image], -g.centerX[image]
	}
	heightFraction.SetAffine(r.y, scales, shiftsY)
	offsetX.SetAffine(r.x, nn.Broadcast(1), shiftsX)
	setPartition(rows, heightFraction, rowKnots)
	setPartition(columns, offsetX, columnKnots)
	sides[0].SetRamp(offsetX, 1, 6)
	sides[1].SetRamp(offsetX, -1, -6)
	sides[2].SetRamp(heightFraction, 0.75, 0.95)
	sides[3].SetRamp(heightFraction, 0.35, 0.05)
	multiplyMasks(rows, r.inside)
	multiplyMasks(columns, r.inside)
	multiplyMasks(sides, r.outside)
}

// setPhotoMasks lets a style follow what is printed on or folded into the garment.
func (r *regions) setPhotoMasks(masks nn.Tensor, g *geometry) {
	const noiseLevel = 0.04
	level, filtered, near := r.scratch[0], r.scratch[1], r.scratch[2]
	near.SetRamp(g.distance, 2, 1)
	level.SetAffine(g.tone, g.toneStrength, nn.Vector{})
	level.SetProduct(level, near)
	setPartition(nn.Tensor{filtered, masks[0], masks[1], masks[2], masks[3], masks[4], masks[5]}, level, levelKnots) // The backdrop's level is dropped.
	pixelWidth := 2 * getPixelCenter(0, level.GetSize())
	signedParts, steepX, steepY, corners, creases := masks[6:12], masks[12], masks[13], masks[14], masks[15]
	for i, filter := range [...]*[nn.TapCount]float32{&slopeXFilter, &slopeYFilter, &detailFilter} {
		filtered.SetFiltered(level, filter)
		signedParts[2*i].SetRamp(filtered, noiseLevel, noiseLevel+0.35*pixelWidth)
		signedParts[2*i+1].SetRamp(filtered, -noiseLevel, -noiseLevel-0.35*pixelWidth)
	}
	steepX.SetWeightedSum(signedParts[0], 1, signedParts[1], 1)
	steepY.SetWeightedSum(signedParts[2], 1, signedParts[3], 1)
	corners.SetProduct(steepX, steepY)
	steepX.SetRamp(steepX, 0.35, 1)
	steepY.SetRamp(steepY, 0.35, 1)
	creases.SetProduct(signedParts[5], r.inside)
}

func multiplyMasks(masks nn.Tensor, factor nn.Plane) {
	for _, mask := range masks {
		mask.SetProduct(mask, factor)
	}
}
