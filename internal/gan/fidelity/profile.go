package fidelity

import (
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/gan/registration"
)

// total is the sum of a feature over a region, and the region's area in cells of the grid.
type total struct{ sum, area float64 }

// table holds one feature's totals in sideCount×sideCount regions of the garment's bounding box, row by row.
type table struct {
	featureName, zoneName string
	floor                 float64
	sideCount             int
	totals                []total
	// minArea is the area above which the sketch has a region.
	minArea float64
	// allowsExcess is set if only a lack of the feature is a loss.
	allowsExcess bool
}

// Profile describes one sketch in the frame of its own outline, so a freehand drawing needs no registration. All profiles have
// the same tables.
type Profile []table

// zone is the interior or the outline of a garment, as a weight for each cell of the grid.
type zone struct {
	name             string
	weights, garment plane.Plane
}

func (p *Profile) addTables(z zone, sideCount int, floor float64, features ...feature) {
	const minCoverage = 0.25
	box := z.garment.FindBounds()
	for _, measured := range features {
		totals := make([]total, sideCount*sideCount)
		for y := box.Min.Y; y < box.Max.Y; y++ {
			for x := box.Min.X; x < box.Max.X; x++ {
				region := &totals[(y-box.Min.Y)*sideCount/box.Dy()*sideCount+(x-box.Min.X)*sideCount/box.Dx()]
				weight := float64(z.weights.GetPixel(x, y))
				region.sum, region.area = region.sum+weight*float64(measured.values.GetPixel(x, y)), region.area+weight
			}
		}
		*p = append(*p, table{
			featureName: measured.name, zoneName: z.name, floor: floor, sideCount: sideCount, totals: totals,
			minArea: minCoverage * float64(box.Dx()*box.Dy()) / float64(max(len(totals), 9)),
		})
	}
}

// addShares adds each feature relative to whole. Every sketch then counts equally, so a few printed garments cannot hide a line.
// An excess is allowed, because a sketch that follows its photo is straighter than a freehand one.
func (p *Profile) addShares(z zone, whole plane.Plane, floor float64, features ...feature) {
	wholeMean, _ := whole.ComputeWeightedMoments(z.weights)
	for _, measured := range features {
		var share total
		if mean, _ := measured.values.ComputeWeightedMoments(z.weights); wholeMean > 0 {
			share = total{float64(mean / wholeMean), 1}
		}
		*p = append(*p, table{
			featureName: measured.name, zoneName: z.name, floor: floor, sideCount: 1, totals: []total{share}, allowsExcess: true,
		})
	}
}

// ComputeProfile describes a square sketch of at least 128 pixels.
func ComputeProfile(sketch plane.Plane) (profile Profile) {
	const hullSize, outlineDepth = 2 * gridSize, 5 // The outline zone covers the widest pens.
	half := sketch.Resize(hullSize, hullSize)
	hull := registration.ComputeHull(half)
	halfInterior, garment, ink := hull.Erode(outlineDepth), shrinkToGrid(hull.Dilate(1)), feature{"ink", shrinkToGrid(half)}
	interior := zone{"inside the garment", shrinkToGrid(halfInterior), garment}
	outline := zone{"on the outline", garment.MultiplyValues(interior.weights.Invert()), garment}
	fine := computeSlopes(sketch.Blur(1))
	medium, wide := computeSlopes(blurInside(half, halfInterior, 1.2)), computeSlopes(blurInside(ink.values, interior.weights, 1.4))
	breaks := fine.measureBreaks()

	// A floor is the mean value below which a feature is hard to see in a region of that size.
	profile.addTables(interior, 1, 0.02, ink)
	profile.addTables(interior, 5, 0.03, ink)
	profile.addTables(interior, fineSideCount, 0.06, ink)
	profile.addTables(outline, 3, 0.15, ink)
	profile.addTables(outline, 1, 0.002, breaks)
	profile.addTables(interior, 1, 0.003, breaks)
	profile.addTables(interior, 1, 0.005, fine.listContrasts("fine")...)
	profile.addTables(interior, 1, 0.005, medium.listContrasts("medium")...)
	profile.addTables(interior, 1, 0.005, wide.listContrasts("wide")...)
	lines := computeSlopes(half)
	energy, longLines := lines.computeEnergy(), lines.listLongLines()
	profile.addShares(interior, energy, 0.015, longLines[:2]...)
	profile.addShares(interior, energy, 0.2, longLines[2:]...) // A hatch of short strokes is still a hatch.
	return profile
}
