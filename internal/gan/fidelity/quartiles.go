package fidelity

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

// estimateQuartile returns a confidence interval of the value that a table of one region reaches in three sketches of four. It is
// from 0 to infinity unless most sketches have the region.
func estimateQuartile(profiles []Profile, tableIndex int) (low, high float64) {
	const quartile, errorCount = 0.25, 1.2
	var values []float32
	for _, profile := range profiles {
		if t := profile.tables[tableIndex]; t.totals[0].area > t.minArea {
			values = append(values, float32(t.totals[0].sum/t.totals[0].area))
		}
	}
	if 2*len(values) <= len(profiles) {
		return 0, math.Inf(1)
	}
	margin := min(quartile, errorCount*math.Sqrt(quartile*(1-quartile)/float64(len(values)+1)))
	return float64(plane.ComputeQuantile(values, quartile-margin)), float64(plane.ComputeQuantile(values, quartile+margin))
}

// compareQuartiles returns the lack of what nearly every real drawing has. The seams and prints of some garments dominate a mean,
// and would hide a thin line or a few strokes.
func compareQuartiles(generated, reals []Profile, tableIndex int) Difference {
	t := reals[0].tables[tableIndex]
	if t.commonLack == 0 {
		return Difference{}
	}
	_, actual := estimateQuartile(generated, tableIndex)
	expected, _ := estimateQuartile(reals, tableIndex)
	return Difference{max(0, expected-actual) / (expected + t.floor) / t.commonLack, t.describeRegion("little", 0)}
}
