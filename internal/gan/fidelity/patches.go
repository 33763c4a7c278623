package fidelity

import (
	"cmp"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/nn"
	"github.com/sketchmix/sketchmix/internal/nn/kernel"
)

const (
	patchLength = kernel.LaneCount
	// The first values of a patch are its position in the bounding box times positionWeight. Its features follow.
	positionWeight, firstFeatureIndex = 0.4, 2
	// The last value is reserved for the distance's matrix product.
	normIndex = patchLength - 1
)

// patch describes the tone and the strokes around one position of a sketch.
type patch [patchLength]float32

// listPatches returns the inked patches of a sketch, at every second cell of the grid.
func listPatches(ink feature, contrasts []feature) (patches []patch) {
	// The root makes a difference as visible in a faint style as in a dark one. It is linear below faintValue.
	const sigma, stride, minInk, contrastGain, faintValue = 0.8, 2, 0.02, 3, 0.03
	planes := []plane.Plane{ink.values.Blur(sigma)}
	for _, contrast := range contrasts {
		planes = append(planes, contrast.values.Blur(sigma).MapValues(func(value float32) float32 { return contrastGain * value }))
	}
	inked := planes[0].SelectAbove(minInk)
	box := inked.FindBounds()
	for y := box.Min.Y; y < box.Max.Y; y += stride {
		for x := box.Min.X; x < box.Max.X; x += stride {
			if inked.GetPixel(x, y) == 0 {
				continue
			}
			current := patch{positionWeight * float32(x-box.Min.X) / float32(box.Dx()), positionWeight * float32(y-box.Min.Y) / float32(box.Dy())}
			for index, values := range planes {
				current[firstFeatureIndex+index] = float32(math.Sqrt(float64(values.GetPixel(x, y))+faintValue) - math.Sqrt(faintValue))
			}
			patches = append(patches, current)
		}
	}
	return patches
}

// blockSize is the number of patches on each side of one matrix product of distances.
const blockSize = 128

// encodeBlocks returns matrices of blockSize patches, in which the inner product of a row with a query is the squared distance,
// less the query's squared norm.
func encodeBlocks(patches []patch) (blocks [][]float32) {
	for chunk := range slices.Chunk(patches, blockSize) {
		block := nn.NewFloats(blockSize * patchLength)
		for index := range blockSize {
			values, row := chunk[index%len(chunk)][:], block[index*patchLength:][:patchLength]
			nn.AddScaledValues(row, values, -2)
			row[normIndex] = nn.ComputeDotProduct(values, values)
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// measureNearest returns each query's distance from the nearest of blank paper and the patches in blocks.
func measureNearest(queries []patch, blocks [][]float32) (distances []float32) {
	product := kernel.NewMatrixProduct(kernel.MatrixShape{RowCount: blockSize, TermCount: patchLength, ColumnCount: blockSize, BatchSize: 1})
	columns, products, minima := nn.NewFloats(patchLength*blockSize), nn.NewFloats(blockSize*blockSize), nn.NewFloats(blockSize*blockSize)
	for chunk := range slices.Chunk(queries, blockSize) {
		for column, query := range chunk {
			query[normIndex] = 1
			for row, value := range query {
				columns[row*blockSize+column] = value
			}
		}
		for index := range minima { // The nearest blank paper has the query's position.
			query := chunk[index%blockSize%len(chunk)][:firstFeatureIndex]
			minima[index] = -query[0]*query[0] - query[1]*query[1]
		}
		for _, block := range blocks {
			product.Compute(products, block, columns)
			kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, minima, minima, products)
		}
		for row := range slices.Chunk(minima, blockSize) {
			kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, minima[:blockSize], minima, row)
		}
		for column := range chunk {
			square := minima[column] + nn.ComputeDotProduct(chunk[column][:], chunk[column][:])
			distances = append(distances, float32(math.Sqrt(float64(max(square, 0)))))
		}
	}
	return distances
}

// mark is the part of a drawing that is farthest from a set of patches.
type mark struct {
	distance float32
	center   patch
}

func compareMarks(first, second mark) int { return cmp.Compare(first.distance, second.distance) }

// findMark returns the patches whose distances most exceed their chanceDistances from another set.
func findMark(patches []patch, distances, chanceDistances []float32) (found mark) {
	const markPatchCount, chanceFactor = 3, 1.5
	marks := make([]mark, markPatchCount)
	for index, distance := range distances {
		marks = append(marks, mark{distance - chanceFactor*chanceDistances[index], patches[index]})
	}
	slices.SortFunc(marks, compareMarks)
	for _, part := range marks[len(marks)-markPatchCount:] {
		found = mark{found.distance + part.distance/markPatchCount, part.center}
	}
	return found
}

// comparePatches finds a mark of most real drawings that resembles nothing in the generated sketches of the other photos. It needs
// neither a feature for that kind of mark nor a fixed position.
func comparePatches(generated, reals []Profile) Difference {
	const limit = 0.08
	var generatedBlocks, realBlocks [][][]float32
	for index := range reals {
		generatedBlocks = append(generatedBlocks, encodeBlocks(generated[index].patches))
		realBlocks = append(realBlocks, encodeBlocks(reals[index].patches))
	}
	marks := make([]mark, len(reals))
	for index, drawing := range reals {
		measureOthers := func(blocks [][][]float32) []float32 {
			return measureNearest(drawing.patches, slices.Concat(slices.Concat(blocks[:index]...), slices.Concat(blocks[index+1:]...)))
		}
		generatedDistances, realDistances := measureOthers(generatedBlocks), measureOthers(realBlocks)
		marks[index] = findMark(drawing.patches, generatedDistances, realDistances)
		// Between two samples of one style, chance gives the same distance in both directions.
		marks[index].distance -= findMark(drawing.patches, realDistances, generatedDistances).distance
	}
	slices.SortFunc(marks, compareMarks)
	median := marks[len(marks)/2]
	position := describePosition(int(3*median.center[0]/positionWeight), int(3*median.center[1]/positionWeight))
	return Difference{float64(max(median.distance, 0)) / limit, "too little of a mark that most drawings have, such as at the " + position}
}
