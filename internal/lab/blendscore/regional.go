package blendscore

import (
	"cmp"
	"math"
	"slices"
)

// The regional metric describes each sketch alone, by averages and absolute differences in the image plane. It shares
// no statistic with the spectral metric beyond regional mean ink, and divides the regions differently.

// regionalPrior is added to every region's area, which damps the noise of regions of a few cells.
const regionalPrior = 4

// textureLags are the displacements at which the interior's variogram is measured.
var textureLags = [][2]int{{1, 0}, {0, 1}, {1, 1}, {1, -1}, {2, 0}, {0, 2}, {2, 2}, {2, -2}, {2, 1}, {1, 2}, {2, -1}, {1, -2}}

// probe is a sparse linear functional of a sketch.
type probe struct {
	cells   region
	weights []float64
}

// newProbe returns the mean over cells of ink times getWeight.
func newProbe(cells region, getWeight func(index int) float64) probe {
	weights := make([]float64, len(cells))
	for position, index := range cells {
		weights[position] = getWeight(index) / float64(len(cells)+regionalPrior)
	}
	return probe{cells, weights}
}

// newSlopeProbe returns the covariance over cells of ink and getValue, divided by getValue's standard deviation.
func newSlopeProbe(cells region, getValue func(index int) float64) probe {
	const varianceFloor = 0.01
	var mean, meanSquare float64
	for _, index := range cells {
		mean, meanSquare = mean+getValue(index)/float64(len(cells)), meanSquare+getValue(index)*getValue(index)/float64(len(cells))
	}
	deviation := math.Sqrt(meanSquare - mean*mean + varianceFloor)
	return newProbe(cells, func(index int) float64 { return (getValue(index) - mean) / deviation })
}

func (p probe) measureInk(ink *plane) (sum float64) {
	for position, index := range p.cells {
		sum += p.weights[position] * ink[index]
	}
	return sum
}

// cellPairs lists the cells whose ink is compared.
type cellPairs [][2]int

func (pairs cellPairs) averageDifference(ink *plane) (mean float64) {
	for _, pair := range pairs {
		mean += math.Abs(ink[pair[0]]-ink[pair[1]]) / float64(len(pairs)+regionalPrior)
	}
	return mean
}

func listLagPairs(cells region, lag [2]int) (pairs cellPairs) {
	for _, index := range cells {
		if x := index%gridSize + lag[0]; x < gridSize {
			other := index + lag[1]*gridSize + lag[0]
			if _, isInRegion := slices.BinarySearch(cells, other); isInRegion {
				pairs = append(pairs, [2]int{index, other})
			}
		}
	}
	return pairs
}

// listContourPairs pairs cells at nearly equal distances from the outline. An even line inks them equally.
func listContourPairs(geometry *frame, cells region) (pairs cellPairs) {
	sorted := slices.SortedStableFunc(slices.Values(cells), func(left, right int) int {
		return cmp.Compare(geometry.distance[left], geometry.distance[right])
	})
	for position := range sorted {
		for step := 1; step <= 3 && position+step < len(sorted); step++ {
			pairs = append(pairs, [2]int{sorted[position], sorted[position+step]})
		}
	}
	return pairs
}

func (f *frame) selectBand(low, high float64) region {
	return selectRegion(func(index int) bool { return f.distance[index] >= low && f.distance[index] < high })
}

func listRegionalProbes(geometry *frame) (probes []probe) {
	getX := func(index int) float64 { return float64(index%gridSize) + 0.5 - geometry.centerX }
	getY := func(index int) float64 { return float64(index / gridSize) }
	edges := []float64{math.Inf(-1), -2.4, -1.4, -0.5, 0.5, 1.4, 2.6, math.Inf(1)}
	for band := range len(edges) - 1 {
		probes = append(probes, newProbe(geometry.selectBand(edges[band], edges[band+1]), func(int) float64 { return 1 }))
	}
	interior := geometry.selectBand(math.Inf(-1), -0.9)
	for _, zone := range []region{interior, geometry.selectBand(-0.9, 0.9), geometry.selectBand(0.9, 2.6)} {
		probes = append(probes, newSlopeProbe(zone, getX), newSlopeProbe(zone, getY))
	}
	return append(probes,
		newSlopeProbe(interior, func(index int) float64 { return max(0, 1.2-math.Abs(getX(index))) }),
		newSlopeProbe(interior, func(index int) float64 { return geometry.tone[index] }))
}

// newRegionalDescriber measures mean ink by distance from the outline, its slopes across the garment, the interior's
// variogram, and the unevenness of the line and of its surround.
func newRegionalDescriber(geometry *frame) describer {
	// The variogram's mean over lags is not linear in the blend weights, because independent textures partly cancel.
	// It is weighted below the differences between lags, so that added noise cannot buy a better score.
	const anisotropyGain, roughnessGain, unevennessGain = 0.7, 0.7, 1.0
	probes := listRegionalProbes(geometry)
	interior := geometry.selectBand(math.Inf(-1), -0.9)
	var lagPairs []cellPairs
	for _, lag := range textureLags {
		lagPairs = append(lagPairs, listLagPairs(interior, lag))
	}
	linePairs := listContourPairs(geometry, geometry.selectBand(-0.9, 0.9))
	surroundPairs := listContourPairs(geometry, geometry.selectBand(0.9, 3.5))
	return func(drawn sketch) []float64 {
		ink := drawn.cells
		descriptor := make([]float64, 0, len(probes)+len(lagPairs)+3)
		var roughness float64
		for _, pairs := range lagPairs {
			difference := pairs.averageDifference(ink)
			descriptor, roughness = append(descriptor, difference), roughness+difference/float64(len(lagPairs))
		}
		for index, difference := range descriptor {
			descriptor[index] = anisotropyGain * (difference - roughness)
		}
		for _, linear := range probes {
			descriptor = append(descriptor, linear.measureInk(ink))
		}
		return append(descriptor, roughnessGain*roughness,
			unevennessGain*linePairs.averageDifference(ink), unevennessGain*surroundPairs.averageDifference(ink))
	}
}
