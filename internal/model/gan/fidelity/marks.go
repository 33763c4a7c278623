package fidelity

import (
	"cmp"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const (
	// patchLength is the number of values of a patch: 10 features, each in a narrow and a wide window.
	patchLength = 20
	// maxMarkPairCount bounds the pairs of compareMarks, whose time is quadratic in them.
	maxMarkPairCount = 32
	// candidateCount patches of each drawing are searched for in the sketches of all pairs.
	candidateCount = 48
)

// patch describes the tone and the strokes around one cell of the grid.
type patch [patchLength]float32

// computeSquare is faster than a kernel's call.
func (p *patch) computeSquare() (sum float32) {
	for _, value := range p {
		sum += value * value
	}
	return sum
}

func (p *patch) computeNorm() float32 { return float32(math.Sqrt(float64(p.computeSquare()))) }

// computePatches returns the patch of each cell of the grid.
func computePatches(sketch plane.Plane) []patch {
	// The root makes a difference nearly as visible in a faint style as in a dark one. It is linear below faintValue.
	const narrowSigma, wideSigma, slopeGain, breakWeight, faintValue = 0.5, 2, 3, 2, 0.2
	sketch = sketch.Resize(4*gridSize, 4*gridSize)
	fine, medium := computeSlopes(sketch.Blur(0.8)), computeSlopes(sketch.Resize(2*gridSize, 2*gridSize).Blur(1))
	features := slices.Concat([]feature{{values: shrinkToGrid(sketch)}, fine.measureBreaks("", 0.5)}, fine.listContrasts(""), medium.listContrasts(""))
	patches := make([]patch, gridSize*gridSize)
	for index, measured := range features {
		gain, weight := float64(slopeGain), 1.0
		switch index {
		case 0:
			gain = 1
		case 1:
			weight = breakWeight
		}
		for window, sigma := range []float64{narrowSigma, wideSigma} {
			for cell, value := range measured.values.Blur(sigma).Values {
				patches[cell][2*index+window] = float32(weight * (math.Sqrt(gain*float64(value)+faintValue) - math.Sqrt(faintValue)))
			}
		}
	}
	return patches
}

// measureLacks returns how much each patch of drawing exceeds the most similar nearby patch of generated.
func measureLacks(drawing, generated []patch) plane.Plane {
	const radius = 2 // Registration leaves a freehand line up to that many cells from its seam.
	// Each row of the grid becomes one row per feature, so that a vector holds adjacent cells.
	transposePatches := func(patches []patch) []float32 {
		planes := nn.NewFloats(patchLength * len(patches))
		for cell := range patches {
			for index, value := range &patches[cell] {
				planes[(cell/gridSize*patchLength+index)*gridSize+cell%gridSize] = value
			}
		}
		return planes
	}
	expected, actual := transposePatches(drawing), transposePatches(generated)
	minima := plane.Generate(gridSize, gridSize, func(int, int) float32 { return float32(math.Inf(1)) })
	lacks, sums := nn.NewFloats(patchLength*gridSize), nn.NewFloats(gridSize)
	for y := range gridSize {
		for row := max(y-radius, 0); row <= min(y+radius, gridSize-1); row++ {
			for shift := -radius; shift <= radius; shift++ {
				// The cells from first to end - 1 have a neighbor at shift. The other results are unused.
				first, end := max(0, -shift), gridSize-max(0, shift)
				used := lacks[first : len(lacks)-gridSize+end]
				nn.CombineValues(used, expected[y*len(lacks)+first:], 1, actual[row*len(lacks)+first+shift:], -1)
				kernel.ApplyFlat(kernel.LeakyReLU, kernel.Constants{0}, lacks, lacks)
				clear(sums)
				kernel.ApplySummed(kernel.AddProduct, kernel.Constants{}, sums, lacks, lacks)
				kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, minima.GetRow(y)[first:end], minima.GetRow(y)[first:], sums[first:])
			}
		}
	}
	return minima.MapValues(func(squareSum float32) float32 { return float32(math.Sqrt(float64(squareSum))) })
}

// selectCandidates returns the candidateCount cells in which drawing has the most that generated lacks. They are near local
// maxima, so that one large mark does not take all.
func selectCandidates(drawing, generated []patch) []int {
	const minPeakShare = 0.85
	lacks, maxima, cells := measureLacks(drawing, generated), make([]float32, len(drawing)), make([]int, len(drawing))
	lacks.ReduceNeighborhoods(kernel.Maximum, maxima)
	for cell, lack := range lacks.Values {
		cells[cell], lacks.Values[cell] = cell, lack*plane.ConvertBool(lack >= minPeakShare*maxima[cell])
	}
	slices.SortStableFunc(cells, func(first, second int) int { return cmp.Compare(lacks.Values[second], lacks.Values[first]) })
	return cells[:candidateCount]
}

// blockSize is the number of a sketch's patches in one matrix product, whose result then stays in the L2 cache.
const blockSize = 16

// measureNearest returns each query's distance from the nearest of blank paper and the patches of sketch. A patch may be a little
// lighter or darker. columns holds the queries as the columns of a matrix.
func measureNearest(queries []patch, columns []float32, sketch []patch) []float32 {
	const maxGain, minNorm = 1.2, 0.05
	product := kernel.NewMatrixProduct(kernel.MatrixShape{RowCount: blockSize, TermCount: patchLength, ColumnCount: len(queries), BatchSize: 1})
	block, products := nn.NewFloats(blockSize*patchLength), nn.NewFloats(blockSize*len(queries))
	gains, distances := nn.NewFloats(len(queries)), nn.NewFloats(len(queries))
	for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(sketch), func(p patch) bool { return p.computeNorm() < minNorm }), blockSize) {
		for row := range chunk {
			copy(block[row*patchLength:], chunk[row][:])
		}
		product.Compute(products, block, columns)
		for row := range chunk {
			// The squared distance is the query's own square plus gain*(gain*square - 2*dot), which is least at a gain of dot/square.
			square, dots := chunk[row].computeSquare(), products[row*len(queries):][:len(queries)]
			kernel.ApplyFlat(kernel.Scale, kernel.Constants{1 / square}, gains, dots)
			kernel.ApplyFlat(kernel.Clamp, kernel.Constants{1 / maxGain, maxGain}, gains, gains)
			nn.CombineValues(dots, gains, square, dots, -2)
			kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, dots, dots, gains)
			kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, distances, distances, dots)
		}
	}
	for column := range queries {
		distances[column] = float32(math.Sqrt(float64(max(0, distances[column]+queries[column].computeSquare()))))
	}
	return distances
}

// measureCommonDistances returns for each query the distance within which a quarter of the sketches have a patch. The nearest of all
// would not do, because the print of some garment resembles any mark.
func measureCommonDistances(queries []patch, sketches []Profile) []float32 {
	const quartile = 0.25
	columns, distancesByQuery := nn.NewFloats(patchLength*len(queries)), make([][]float32, len(queries))
	for index := range columns {
		columns[index] = queries[index%len(queries)][index/len(queries)]
	}
	for _, sketch := range sketches {
		for query, distance := range measureNearest(queries, columns, sketch.patches) {
			distancesByQuery[query] = append(distancesByQuery[query], distance)
		}
	}
	distances := make([]float32, len(queries))
	for query, values := range distancesByQuery {
		distances[query] = plane.ComputeQuantile(values, quartile)
	}
	return distances
}

// compareMarks finds a mark that most drawings have where their generated sketch lacks it, that other drawings repeat, and that few
// generated sketches have anywhere. It needs neither a feature for that kind of mark nor a fixed position. A displaced seam does not
// count, because the generated sketches have other seams.
func compareMarks(generated, reals []Profile) Difference {
	// Vector drawings repeat a patch exactly, which no generator can match. Freehand ones have distances of 0.03 to 0.14.
	const limit, faintNorm, minRealDistance = 0.09, 0.1, 0.08
	count := min(len(reals), maxMarkPairCount)
	var queries []patch
	var cells []int
	for index, drawing := range reals[:count] {
		for _, cell := range selectCandidates(drawing.patches, generated[index].patches) {
			queries, cells = append(queries, drawing.patches[cell]), append(cells, cell)
		}
	}
	generatedDistances, realDistances := measureCommonDistances(queries, generated[:count]), measureCommonDistances(queries, reals[:count])
	differences := make([]Difference, count)
	for query, cell := range cells {
		norm := queries[query].computeNorm() + faintNorm
		loss := float64(generatedDistances[query]/norm-max(realDistances[query]/norm, minRealDistance)) / limit
		if largest := &differences[query/candidateCount]; loss > largest.Loss {
			*largest = Difference{loss, reals[query/candidateCount].describeMark(cell)}
		}
	}
	slices.SortFunc(differences, compareLosses)
	return differences[(count-1)/2]
}
