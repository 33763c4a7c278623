package proportion

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	// MinPairCount pairs are needed to tell a style's proportions from the accidents of freehand drawing.
	MinPairCount = 64
	rowCount     = 32
)

// Profile is a garment's width at evenly spaced rows of its bounding box, in halves of its height. It is nil for an empty region.
type Profile []float64

func getRow(index int) float64 { return 2*(float64(index)+0.5)/rowCount - 1 }

// MeasureProfile takes the share of each pixel that a garment covers.
func MeasureProfile(region plane.Plane) Profile {
	const minHeight = 8
	mask := region.SelectAbove(0.5)
	bounds := mask.FindBounds()
	if bounds.Dy() < minHeight {
		return nil
	}
	widths := plane.Generate(1, bounds.Dy(), func(_, y int) float32 {
		return float32(plane.Plane{Width: mask.Width, Height: 1, Values: mask.GetRow(bounds.Min.Y + y)}.FindBounds().Dx())
	})
	profile := make(Profile, rowCount)
	for i, width := range widths.Resize(1, rowCount).Blur(0.7).Values {
		profile[i] = 2 * max(float64(width), 1) / float64(bounds.Dy())
	}
	return profile
}

func (p Profile) interpolateRow(y float64) float64 {
	position := min(max((y+1)*rowCount/2-0.5, 0), rowCount-1.001)
	index := int(position)
	return p[index] + (position-float64(index))*(p[index+1]-p[index])
}

// rowMap has what a warp does to each row of a profile.
type rowMap [rowCount]struct{ y, widthFactor, areaFactor float64 }

func (p Parameters) computeRowMap() (rows rowMap) {
	for i := range rows {
		y, logFactor := p.mapRow(getRow(i))
		top, _ := p.mapRow(getRow(i) - 1.0/rowCount)
		bottom, _ := p.mapRow(getRow(i) + 1.0/rowCount)
		rows[i].y, rows[i].widthFactor, rows[i].areaFactor = y, math.Exp(logFactor), math.Exp(logFactor)*(bottom-top)
	}
	return rows
}

// computeMoments returns the mean and the standard deviation of the rows of a warped garment's area.
func (m *rowMap) computeMoments(profile Profile) (mean, deviation float64) {
	var area, squareSum float64
	for i, width := range profile {
		weight := width * m[i].areaFactor
		area, mean, squareSum = area+weight, mean+weight*m[i].y, squareSum+weight*m[i].y*m[i].y
	}
	mean /= area
	return mean, math.Sqrt(squareSum/area - mean*mean)
}

// Pair has the profiles of one garment as its photo shows it and as the style draws it.
type Pair struct{ Photo, Sketch Profile }

// computeLoss is robust to the pairs and rows at which an outline is wrong. It aligns each pair by its moments, and ignores the
// outer rows, because a wavy outline enlarges a bounding box.
func computeLoss(parameters Parameters, pairs []Pair) (loss float64) {
	const residualScale, outerRowCount = 0.15, 4
	rows, identity := parameters.computeRowMap(), Parameters{}.computeRowMap()
	for _, pair := range pairs {
		mean, deviation := rows.computeMoments(pair.Photo)
		sketchMean, sketchDeviation := identity.computeMoments(pair.Sketch)
		scale := sketchDeviation / deviation
		for i := outerRowCount; i < rowCount-outerRowCount; i++ {
			expected, drawn := scale*pair.Photo[i]*rows[i].widthFactor, pair.Sketch.interpolateRow(sketchMean+scale*(rows[i].y-mean))
			residual := 2 * (drawn - expected) / (drawn + expected) / residualScale
			loss += math.Log1p(residual*residual) / float64(len(pairs)*rowCount)
		}
	}
	for _, value := range parameters {
		loss += 0.1 * value * value
	}
	return loss
}

// Estimate returns the parameters that best map the photos' profiles onto the sketches'. It returns the identity unless they explain
// clearly more than that does, so that a style without proportions of its own stays aligned with its photos.
func Estimate(pairs []Pair) Parameters {
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair Pair) bool { return pair.Photo == nil || pair.Sketch == nil })
	if len(pairs) < MinPairCount {
		return Parameters{}
	}
	best, loss := minimizeLoss(pairs)
	// By chance, 1 in 100 freehand styles reaches 0.07 with 64 pairs and 0.03 with 256. A mild distortion gives 0.12.
	if minReduction := 0.04 + 3.5/float64(len(pairs)); computeLoss(Parameters{}, pairs)-loss < minReduction {
		return Parameters{}
	}
	return best
}

// minimizeLoss is a coordinate search with a shrinking step.
func minimizeLoss(pairs []Pair) (best Parameters, bestLoss float64) {
	const firstStep, lastStep, sweepCount = 0.08, 0.004, 4
	bestLoss = computeLoss(best, pairs)
	for step := firstStep; step > lastStep; step /= 2 {
		for move := range sweepCount * 2 * len(best) {
			candidate := best
			candidate[move/2%len(best)] += step * float64(1-move%2*2)
			if loss := computeLoss(candidate.Limit(), pairs); loss < bestLoss {
				best, bestLoss = candidate.Limit(), loss
			}
		}
	}
	return best, bestLoss
}
