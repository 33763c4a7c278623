package fidelity

import (
	"image"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
)

// total is the sum of a feature over a region, and the region's area in cells of the grid.
type total struct{ sum, area float64 }

// tolerance holds the largest relative differences of a feature in a good style. A limit of 0 is not tested.
type tolerance struct {
	// floor is the value below which the feature is hard to see in a region.
	floor float64
	// lack and excess limit the difference of the means.
	lack, excess float64
}

// table holds one feature's totals in sideCount×sideCount regions of the garment's bounding box, row by row.
type table struct {
	tolerance
	featureName, zoneName string
	sideCount             int
	totals                []total
	// minArea is the area above which the sketch has a region.
	minArea float64
}

// Profile describes one sketch. All profiles have the same tables.
type Profile struct {
	tables  []table
	patches []patch
	layered layeredSketch
	// box holds the garment's cells.
	box image.Rectangle
	// regularity is the result of measureRegularity.
	regularity float64
}

// describeMark describes a lost mark by the part of the garment that is nearest to a cell of the grid.
func (p *Profile) describeMark(cell int) string {
	locateThird := func(offset, length int) int { return min(max(3*offset/max(length, 1), 0), 2) }
	return "too little of a mark that most drawings have, such as at the " +
		describePosition(locateThird(cell%gridSize-p.box.Min.X, p.box.Dx()), locateThird(cell/gridSize-p.box.Min.Y, p.box.Dy()))
}

// zone is the interior or the outline of a garment, as a weight for each cell of the grid.
type zone struct {
	name             string
	weights, garment plane.Plane
}

func (p *Profile) addTables(z zone, sideCount int, limits tolerance, features ...feature) {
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
		p.tables = append(p.tables, table{
			tolerance: limits, featureName: measured.name, zoneName: z.name, sideCount: sideCount, totals: totals,
			minArea: minCoverage * float64(box.Dx()*box.Dy()) / float64(max(len(totals), 9)),
		})
	}
}

// addValue adds a table in which every sketch counts equally.
func (p *Profile) addValue(z zone, limits tolerance, name string, value float64) {
	p.tables = append(p.tables, table{tolerance: limits, featureName: name, zoneName: z.name, sideCount: 1, totals: []total{{value, 1}}})
}

// addShares adds each feature relative to whole, so a few printed garments cannot hide a line.
func (p *Profile) addShares(z zone, whole plane.Plane, limits tolerance, features ...feature) {
	wholeMean, _ := whole.ComputeWeightedMoments(z.weights)
	for _, measured := range features {
		mean, _ := measured.values.ComputeWeightedMoments(z.weights)
		p.addValue(z, limits, measured.name, float64(mean/(wholeMean+1e-9)))
	}
}

// ComputeProfile describes a square sketch of at least 128 pixels. mask covers the garment of its photo, in the shape of the drawing.
func ComputeProfile(sketch, mask plane.Plane) (profile Profile) {
	const hullSize, outlineDepth = 2 * gridSize, 5 // The outline zone covers the widest pens.
	half := sketch.Resize(hullSize, hullSize)
	hull := registration.ComputeHull(half)
	// The hull bridges an armpit and the slit between two legs. The outline there is no mark of the interior.
	halfInterior := hull.MultiplyValues(mask.Resize(hullSize, hullSize).SelectAbove(0.5)).Erode(outlineDepth)
	garment, ink := shrinkToGrid(hull.Dilate(1)), feature{"ink", shrinkToGrid(half)}
	interior := zone{"inside the garment", shrinkToGrid(halfInterior), garment}
	outline := zone{"on the outline", garment.MultiplyValues(shrinkToGrid(hull.Erode(outlineDepth)).Invert()), garment}
	fine, strokes := computeSlopes(sketch.Blur(1)), computeSlopes(half.Blur(1))
	medium, wide := computeSlopes(blurInside(half, halfInterior, 1.2)), computeSlopes(blurInside(ink.values, interior.weights, 1.4))
	breaks, fineContrasts := fine.measureBreaks("dotting or grain", 0), fine.listContrasts("fine")
	profile.layered = newLayeredSketch(sketch, mask, hull)
	profile.patches, profile.box = computePatches(sketch), garment.FindBounds()

	profile.addTables(interior, 1, tolerance{0.02, 0.43, 0.35}, ink)
	profile.addTables(interior, 5, tolerance{0.03, 0.43, 0.42}, ink)
	profile.addTables(interior, fineSideCount, tolerance{0.06, 0.33, 0.37}, ink)
	profile.addTables(interior, fineSideCount, tolerance{0.15, 0.19, 0.32}, measureMarks(half, halfInterior))
	profile.addTables(outline, 3, tolerance{0.15, 0.25, 0.25}, ink)
	profile.addTables(outline, 1, tolerance{0.002, 0.48, 0.35}, breaks)
	profile.addTables(outline, 1, tolerance{0.002, 0.41, 0.41}, strokes.measureBreaks("dashing", 0.5))
	profile.addTables(interior, 1, tolerance{0.003, 0.35, 0.42}, breaks)
	for _, contrasts := range [][]feature{fineContrasts, medium.listContrasts("medium"), wide.listContrasts("wide")} {
		profile.addTables(interior, 1, tolerance{0.005, 0.52, 0.4}, contrasts...)
	}
	// A sketch that follows its photo is straighter and more regular than a freehand one, so the remaining features have no excess.
	profile.addTables(interior, 3, tolerance{0.005, 0.3, 0}, measureBoldInk(half, halfInterior))
	profile.regularity = measureRegularity(half, halfInterior)
	profile.addValue(interior, tolerance{0.03, 0.27, 0}, "regular pattern", profile.regularity)
	lines := computeSlopes(half)
	energy, longLines := lines.computeEnergy(), lines.listLongLines()
	profile.addShares(interior, energy, tolerance{0.015, 0.42, 0}, longLines[:2]...)
	profile.addShares(interior, energy, tolerance{0.2, 0.42, 0}, longLines[2:]...) // A hatch of short strokes is still a hatch.
	return profile
}
