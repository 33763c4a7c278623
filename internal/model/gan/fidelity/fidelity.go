// Package fidelity measures what a generator loses of a style. It compares generated sketches with real drawings of the same
// garments, and reports the largest difference that is not chance. Three tests complement each other: the means of tone and
// texture in regions of the garment, and two searches for the drawings' marks among the generated sketches, by their texture and by
// their shape. journal/verdict.md has the measurements behind the constants.
package fidelity

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/training"
)

// fineSideCount regions on each axis resolve a center line or a button. A mark may be displaced by one such region.
const fineSideCount = 21

// Difference is the largest difference between generated sketches and real drawings.
type Difference struct {
	// Loss is a multiple of the largest difference that a good style has, so a style is wrong above 1.
	Loss float64 `json:"loss"`
	// Description is a phrase such as "too little ink inside the garment, at the bottom".
	Description string `json:"description"`
}

// estimate is the mean of a feature in one region, over all sketches.
type estimate struct {
	mean float64
	// contrast is the value against which a difference is seen: mean, or less on an even fill.
	contrast float64
	// residuals holds each sketch's contribution to the error of mean.
	residuals []float64
	// isCommon is set if a third of the sketches have the region.
	isCommon bool
}

func estimateMeans(profiles []Profile, tableIndex int) []estimate {
	estimates := make([]estimate, len(profiles[0].tables[tableIndex].totals))
	for region := range estimates {
		sum, area, count := 0.0, 1e-9, 0
		for _, profile := range profiles {
			part := profile.tables[tableIndex].totals[region]
			if sum, area = sum+part.sum, area+part.area; part.area > profile.tables[tableIndex].minArea {
				count++
			}
		}
		result := estimate{mean: sum / area, contrast: sum / area, isCommon: 3*count > len(profiles)}
		for _, profile := range profiles {
			part := profile.tables[tableIndex].totals[region]
			result.residuals = append(result.residuals, (part.sum-result.mean*part.area)/area)
		}
		estimates[region] = result
	}
	return estimates
}

// relateToTotals scales actual by a limited factor toward the total of expected, so that a slightly lighter pen does not add to
// the difference of every region. It also lowers the contrast of the regions that are near the average.
func relateToTotals(actual, expected []estimate) {
	const maxFactor, minFillContrast = 1.3, 0.14
	actualSum, expectedSum, count := 1e-9, 1e-9, 1e-9
	for region := range actual {
		if actual[region].isCommon && expected[region].isCommon {
			actualSum, expectedSum, count = actualSum+actual[region].mean, expectedSum+expected[region].mean, count+1
		}
	}
	for region := range actual {
		actual[region].mean *= min(max(expectedSum/actualSum, 1/maxFactor), maxFactor)
		for _, side := range []*estimate{&actual[region], &expected[region]} {
			side.contrast = min(side.mean, math.Abs(side.mean-expectedSum/count)+minFillContrast)
		}
	}
}

// computeLoss returns the signed difference of actual from expected beyond chance, relative to the larger contrast.
func (t table) computeLoss(actual, expected estimate) float64 {
	squaredErrorCount := 4 + 2*math.Log(float64(len(t.totals))) // Two standard errors, and more for the largest of many regions
	var variance float64
	for index, residual := range actual.residuals {
		variance += (residual - expected.residuals[index]) * (residual - expected.residuals[index])
	}
	difference := max(0, math.Abs(actual.mean-expected.mean)-math.Sqrt(squaredErrorCount*variance))
	return math.Copysign(difference, actual.mean-expected.mean) / (max(actual.contrast, expected.contrast) + t.floor)
}

// listNeighbors returns the regions that may correspond to region in another sketch, including itself.
func (t table) listNeighbors(region int) (neighbors []int) {
	column, row, radius := region%t.sideCount, region/t.sideCount, t.sideCount/fineSideCount
	for y := max(row-radius, 0); y <= min(row+radius, t.sideCount-1); y++ {
		for x := max(column-radius, 0); x <= min(column+radius, t.sideCount-1); x++ {
			neighbors = append(neighbors, y*t.sideCount+x)
		}
	}
	return neighbors
}

// measureExcess returns the loss by which a region of first exceeds every region of second that may correspond to it, or the
// negative one by which it falls short of them all.
func (t table) measureExcess(first, second []estimate, region int) float64 {
	if !first[region].isCommon || !second[region].isCommon {
		return 0
	}
	low, high := math.Inf(1), math.Inf(-1)
	for _, neighbor := range t.listNeighbors(region) {
		if second[neighbor].isCommon {
			loss := t.computeLoss(first[region], second[neighbor])
			low, high = min(low, loss), max(high, loss)
		}
	}
	return max(low, 0) + min(high, 0)
}

// describePosition names one of 3×3 parts of the garment's bounding box.
func describePosition(column, row int) string {
	return [3][3]string{{"top left", "top", "top right"}, {"left", "center", "right"}, {"bottom left", "bottom", "bottom right"}}[row][column]
}

func (t table) describeRegion(amount string, region int) string {
	description := fmt.Sprintf("too %s %s %s", amount, t.featureName, t.zoneName)
	if t.sideCount > 1 {
		description += ", at the " + describePosition(region%t.sideCount*3/t.sideCount, region/t.sideCount*3/t.sideCount)
	}
	return description
}

// compareMeans returns the largest difference of the means in one table of the profiles.
func compareMeans(generated, reals []Profile, tableIndex int) (largest Difference) {
	t, actual, expected := reals[0].tables[tableIndex], estimateMeans(generated, tableIndex), estimateMeans(reals, tableIndex)
	actual[0].isCommon = actual[0].isCommon || t.sideCount == 1 // Blank paper has no zone.
	if t.sideCount > 1 {
		relateToTotals(actual, expected)
	}
	for region := range actual {
		for _, excess := range []float64{t.measureExcess(actual, expected, region), -t.measureExcess(expected, actual, region)} {
			amount, limit := "much", t.excess
			if excess < 0 {
				amount, limit = "little", t.lack
			}
			if limit > 0 && math.Abs(excess)/limit > largest.Loss {
				largest = Difference{math.Abs(excess) / limit, t.describeRegion(amount, region)}
			}
		}
	}
	return largest
}

// IsVisible reports whether the difference makes a style wrong.
func (d Difference) IsVisible() bool { return d.Loss > 1 }

func compareLosses(first, second Difference) int { return cmp.Compare(first.Loss, second.Loss) }

// CompareProfiles takes the profiles of generated sketches and of real drawings. Each sketch must have the outline of the drawing
// with its index, and there must be at least one.
func CompareProfiles(ctx context.Context, generated, reals []Profile) (Difference, error) {
	var differences []Difference
	for tableIndex := range reals[0].tables {
		differences = append(differences, compareMeans(generated, reals, tableIndex))
	}
	largest := slices.MaxFunc(differences, compareLosses)
	if largest.IsVisible() { // A table's description is more specific.
		return largest, nil
	}
	outlineDepth, searched := max(measureOutlineDepth(generated), measureOutlineDepth(reals)), make([]Difference, 1+len(templateScales))
	err := training.RunParallel(ctx, len(searched), func(ctx context.Context, index int) error {
		if index == 0 {
			searched[index] = compareMarks(generated, reals)
		} else {
			scale := templateScales[index-1].shrinkToSize(reals[0].layered.size)
			if hasRegularPattern(generated) && hasRegularPattern(reals) {
				scale = scale.blurFinePatterns()
			}
			searched[index] = scale.compareTemplates(generated, reals, outlineDepth)
		}
		return training.Yield(ctx)
	})
	return slices.MaxFunc(append([]Difference{largest}, searched...), compareLosses), err
}
