package fidelity

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

// interval bounds the value that a feature reaches in one region of three sketches in four.
type interval struct {
	low, high float64
	// isCommon is set if most sketches have the region.
	isCommon bool
}

// estimateQuartiles returns a confidence interval of each region's lower quartile.
func estimateQuartiles(profiles []Profile, tableIndex int) []interval {
	const quartile, errorCount = 0.25, 1.2
	intervals := make([]interval, len(profiles[0].tables[tableIndex].totals))
	var values []float32
	for region := range intervals {
		values = values[:0]
		for _, profile := range profiles {
			if t := profile.tables[tableIndex]; t.totals[region].area > t.minArea {
				values = append(values, float32(t.totals[region].sum/t.totals[region].area))
			}
		}
		margin := min(quartile, errorCount*math.Sqrt(quartile*(1-quartile)/float64(len(values)+1)))
		intervals[region] = interval{
			low: float64(plane.ComputeQuantile(values, quartile-margin)), high: float64(plane.ComputeQuantile(values, quartile+margin)),
			isCommon: 2*len(values) > len(profiles),
		}
	}
	return intervals
}

// measureCommonLack returns the share of a region of expected that every corresponding region of actual lacks.
func (t table) measureCommonLack(actual, expected []interval, region int) float64 {
	var high float64
	for _, neighbor := range t.listNeighbors(region) {
		if !actual[neighbor].isCommon || !expected[region].isCommon {
			return 0 // The feature may lie just outside the zone.
		}
		high = max(high, actual[neighbor].high)
	}
	return max(0, expected[region].low-high) / (expected[region].low + t.floor)
}

// compareQuartiles returns the largest lack of what nearly every real drawing has. The seams and prints of some garments dominate
// a mean, and would hide a thin line or a few strokes.
func compareQuartiles(generated, reals []Profile, tableIndex int) (largest Difference) {
	t := reals[0].tables[tableIndex]
	if t.commonLack == 0 {
		return largest
	}
	actual, expected := estimateQuartiles(generated, tableIndex), estimateQuartiles(reals, tableIndex)
	for region := range actual {
		if loss := t.measureCommonLack(actual, expected, region) / t.commonLack; loss > largest.Loss {
			largest = Difference{loss, t.describeRegion("little", region)}
		}
	}
	return largest
}
