package retired

import "github.com/sketchmix/sketchmix/internal/model/gan/plane"

// A region is a soft mask that depends on the photo alone. The regions are, in order:
//
//	13  bands by distance from the outline, which partition the image
//	 3  the garment's bright parts, dark parts and inner edges
//	16  4 wider bands around the outline, each facing right, left, down and up
//	 5  rows of the garment, from its top to its bottom
//	 7  columns of the garment, around its axis
//	 4  the backdrop to the right of, to the left of, below and above the garment
//	16  levels, slopes and fine details of the photo itself
const regionCount = 64

var (
	distanceKnots  = []float32{-3.5, -2.5, -1.8, -1.2, -0.8, -0.4, 0, 0.4, 0.8, 1.2, 1.8, 2.6, 3.8}
	directionKnots = []float32{-3.4, -1.6, 0, 1.2, 2.4, 4} // The outermost knots only bound their neighbors' bands.
	rowKnots       = []float32{0.1, 0.35, 0.6, 0.78, 0.92} // Fractions of the garment's height.
	columnKnots    = []float32{-4.5, -2.2, -1, 0, 1, 2.2, 4.5}
	levelKnots     = []float32{0.08, 0.2, 0.33, 0.46, 0.6, 0.75, 0.92}

	detailFilter = []float32{-1. / 9, -1. / 9, -1. / 9, -1. / 9, 8. / 9, -1. / 9, -1. / 9, -1. / 9, -1. / 9}
	slopeXFilter = []float32{-0.125, 0, 0.125, -0.25, 0, 0.25, -0.125, 0, 0.125}
	slopeYFilter = []float32{-0.125, -0.25, -0.125, 0, 0, 0, 0.125, 0.25, 0.125}
)

// regions holds the masks of one photo.
type regions struct {
	geometry
	masks           []plane.Plane
	inside, outside plane.Plane
	pixelWidth      float32
}

func findRegions(g geometry) *regions {
	r := &regions{
		geometry: g, inside: applyRamp(g.distance, 0, -1), outside: applyRamp(g.distance, 0.2, 1.2),
		masks: partitionPlane(g.distance, distanceKnots), pixelWidth: frameUnits / float32(g.distance.Width),
	}
	r.addToneMasks()
	r.addDirectionMasks()
	r.addPositionMasks()
	r.addPhotoMasks()
	return r
}

// partitionPlane returns, for each knot, a piecewise linear function of value that is 1 at that knot and 0 at the others.
func partitionPlane(value plane.Plane, knots []float32) (masks []plane.Plane) {
	below, last := plane.New(value.Width, value.Height), len(knots)-1
	for i := range last {
		cumulative := applyRamp(value, knots[i+1], knots[i])
		masks, below = append(masks, addScaled(cumulative, below, -1)), cumulative
	}
	return append(masks, applyRamp(value, knots[last-1], knots[last]))
}

func (r *regions) addProducts(factor plane.Plane, masks ...plane.Plane) {
	r.masks = append(r.masks, plane.MapChannels(masks, factor.MultiplyValues)...)
}

func (r *regions) addToneMasks() {
	area, toneSum := sumMoments(r.inside, r.tone)
	tone := applyAffine(r.tone, 1, toneSum/-(area+1e-3)).MultiplyValues(r.inside)
	r.masks = append(r.masks, applyRamp(tone, 0.06, 0.5), applyRamp(tone, -0.06, -0.5))
	edges := addScaled(applyLeakyReLU(applyFilter(tone, slopeXFilter), -1), applyLeakyReLU(applyFilter(tone, slopeYFilter), -1), 1)
	r.addProducts(r.inside, applyRamp(edges, 0.06, 0.06+0.25*r.pixelWidth))
}

func (r *regions) addDirectionMasks() {
	bands := partitionPlane(r.distance, directionKnots)[1 : len(directionKnots)-1]
	for _, filter := range [][]float32{slopeXFilter, slopeYFilter} {
		// After the shift, the zero padding continues the distances beyond the image as backdrop.
		slope := applyFilter(applyAffine(r.distance, 1, -3), filter)
		r.addProducts(applyRamp(slope, 0, r.pixelWidth), bands...)
		r.addProducts(applyRamp(slope, 0, -r.pixelWidth), bands...)
	}
}

func (r *regions) addPositionMasks() {
	size, scale := r.distance.Width, 1/(r.bottom-r.top)
	rows := plane.Generate(size, size, func(_, y int) float32 { return getPixelCenter(y, size) })
	heightFraction := applyAffine(rows, scale, float32(-r.top*scale))
	offsetX := plane.Generate(size, size, func(x, _ int) float32 { return getPixelCenter(x, size) - r.centerX })
	r.addProducts(r.inside, partitionPlane(heightFraction, rowKnots)...)
	r.addProducts(r.inside, partitionPlane(offsetX, columnKnots)...)
	r.addProducts(r.outside, applyRamp(offsetX, 1, 6), applyRamp(offsetX, -1, -6))
	r.addProducts(r.outside, applyRamp(heightFraction, 0.75, 0.95), applyRamp(heightFraction, 0.35, 0.05))
}

func (r *regions) addPhotoMasks() {
	const noiseLevel = 0.04
	level := applyAffine(r.tone, r.toneStrength, 0).MultiplyValues(applyRamp(r.distance, 2, 1))
	r.masks = append(r.masks, partitionPlane(level, levelKnots)[1:]...) // The backdrop's level is dropped.
	var parts []plane.Plane
	for _, filter := range [][]float32{slopeXFilter, slopeYFilter, detailFilter} {
		filtered, saturation := applyFilter(level, filter), noiseLevel+0.35*r.pixelWidth
		parts = append(parts, applyRamp(filtered, noiseLevel, saturation), applyRamp(filtered, -noiseLevel, -saturation))
	}
	steepX, steepY := addScaled(parts[0], parts[1], 1), addScaled(parts[2], parts[3], 1)
	r.masks = append(append(r.masks, parts...), applyRamp(steepX, 0.35, 1), applyRamp(steepY, 0.35, 1))
	r.addProducts(steepX, steepY)
	r.addProducts(r.inside, parts[5])
}
