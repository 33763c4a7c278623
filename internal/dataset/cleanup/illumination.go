package cleanup

import (
	"image"
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

const (
	// illuminationGridSize is the number of samples on each axis from which the illumination is estimated.
	illuminationGridSize = 48
	// illuminationBorderWidth is the number of outermost samples that are taken to be mostly bare paper.
	illuminationBorderWidth = 2
	// A surface of borderDegree is all that a rectangle's border determines. One of paperDegree also follows a vignette.
	borderDegree, paperDegree = 2, 4
	// illuminationFitCount is the number of fits of each degree. Each omits the samples that the previous one shows to be ink.
	illuminationFitCount = 4
)

// paperSample is a cell's luminance at a position in [-1, 1].
type paperSample struct{ x, y, luminance float64 }

// surface is a polynomial in x and y.
type surface struct {
	degree       int
	coefficients []float64
}

func appendMonomials(monomials []float64, degree int, x, y float64) []float64 {
	for exponent, powerX := 0, 1.0; exponent <= degree; exponent, powerX = exponent+1, powerX*x {
		term := powerX
		for range degree - exponent + 1 {
			monomials, term = append(monomials, term), term*y
		}
	}
	return monomials
}

func (s surface) computeLuminance(x, y float64) (luminance float64) {
	var buffer [(paperDegree + 1) * (paperDegree + 2) / 2]float64
	for index, monomial := range appendMonomials(buffer[:0], s.degree, x, y) {
		luminance += s.coefficients[index] * monomial
	}
	return luminance
}

// fitSurface returns the least-squares surface. A small penalty on all but the constant term keeps it smooth where a drawing
// leaves no samples.
func fitSurface(samples []paperSample, degree int) (surface, error) {
	const penalty = 0.02
	termCount := (degree + 1) * (degree + 2) / 2
	monomials, luminances := make([]float64, 0, (len(samples)+termCount)*termCount), make([]float64, len(samples)+termCount)
	for index, sample := range samples {
		monomials, luminances[index] = appendMonomials(monomials, degree, sample.x, sample.y), sample.luminance
	}
	design := mat.NewDense(len(luminances), termCount, monomials[:cap(monomials)])
	for term := 1; term < termCount; term++ {
		design.Set(len(samples)+term, term, penalty)
	}
	var solution mat.VecDense
	err := solution.SolveVec(design, mat.NewVecDense(len(luminances), luminances))
	return surface{degree, solution.RawVector().Data}, err
}

// selectSamples returns the samples that are at most MaxDarkness below s and maxLightness above it.
func (s surface) selectSamples(samples []paperSample, maxDarkness, maxLightness float64) []paperSample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample paperSample) bool {
		residual := sample.luminance - s.computeLuminance(sample.x, sample.y)
		return residual < -maxDarkness || residual > maxLightness
	})
}

func getRelativePosition(area image.Rectangle, x, y int) (relativeX, relativeY float64) {
	return float64(2*(x-area.Min.X)+1)/float64(area.Dx()) - 1, float64(2*(y-area.Min.Y)+1)/float64(area.Dy()) - 1
}

func samplePaper(reduced *decoding.ReducedImage, area image.Rectangle) (all, border []paperSample) {
	const last = illuminationGridSize - 1
	for index := range illuminationGridSize * illuminationGridSize {
		column, row := index%illuminationGridSize, index/illuminationGridSize
		x, y := area.Min.X+column*(area.Dx()-1)/last, area.Min.Y+row*(area.Dy()-1)/last
		sample := paperSample{luminance: reduced.Cells[y*reduced.Size+x].FlattenAlpha(decoding.LuminancePlane, decoding.White)}
		sample.x, sample.y = getRelativePosition(area, x, y)
		if all = append(all, sample); min(column, row, last-column, last-row) < illuminationBorderWidth {
			border = append(border, sample)
		}
	}
	return all, border
}

// estimateIllumination returns the luminance of the bare paper in area. It returns false if that is even, or if the border of area
// is no smoothly lit paper. The fit starts at the border, so that a toned garment does not count as a shadow.
func estimateIllumination(reduced *decoding.ReducedImage, area image.Rectangle) (fitted surface, isUneven bool) {
	all, border := samplePaper(reduced, area)
	borderLuminances := reduced.ListBorder(area, decoding.LuminancePlane, decoding.White)
	if computeToneFraction(borderLuminances, decoding.White+toneTolerance-1) >= minSheetBorderFraction {
		return fitted, false // A digital drawing, or a corrected scan
	}
	paper, candidates, degree := border, border, borderDegree
	for index := range 2 * illuminationFitCount {
		var err error
		if fitted, err = fitSurface(paper, degree); err != nil {
			return fitted, false
		}
		if index == illuminationFitCount-1 {
			candidates, degree = all, paperDegree
		}
		paper = fitted.selectSamples(candidates, toneTolerance, math.Inf(1))
	}
	var luminances []float64
	for _, sample := range all {
		luminances = append(luminances, fitted.computeLuminance(sample.x, sample.y))
	}
	bareCount := len(fitted.selectSamples(border, toneTolerance, toneTolerance))
	return fitted, float64(bareCount) >= minSheetBorderFraction*float64(len(border)) &&
		slices.Max(luminances)-slices.Min(luminances) > toneTolerance && slices.Min(luminances) > maxInvertedBorderLuminance
}

// equalizeIllumination scales the cells of area so that unevenly lit paper has one luminance, its median.
func equalizeIllumination(reduced *decoding.ReducedImage, area image.Rectangle) {
	if max(reduced.Width, reduced.Height) < decoding.MinScanSidePixels {
		return
	}
	fitted, isUneven := estimateIllumination(reduced, area)
	if !isUneven {
		return
	}
	var illumination []float64
	for index := range area.Dx() * area.Dy() {
		x, y := getRelativePosition(area, area.Min.X+index%area.Dx(), area.Min.Y+index/area.Dx())
		illumination = append(illumination, min(decoding.White, fitted.computeLuminance(x, y)))
	}
	paper := decoding.ComputeMedian(slices.Clone(illumination))
	for index, luminance := range illumination {
		value, gain := &reduced.Cells[(area.Min.Y+index/area.Dx())*reduced.Size+area.Min.X+index%area.Dx()], paper/luminance
		value.Planes[decoding.LuminancePlane] = gain * value.Coverage * value.FlattenAlpha(decoding.LuminancePlane, decoding.White)
		value.Planes[decoding.OpacityPlane], value.MaxDarkness = value.Coverage*decoding.White, decoding.White-gain*(decoding.White-value.MaxDarkness)
	}
}
