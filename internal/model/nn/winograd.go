package nn

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const winogradKernelSize = 3

const (
	// minTileCount is the number of tiles from which the saved products outweigh the transforms of the weights.
	minTileCount = 4
	// maxBlockLength bounds tiles times channels in a block, so that its spectra stay in the L2 cache beside the weights'.
	maxBlockLength = 512
)

// usesWinograd reports whether the geometry's products are those of Winograd's algorithm, which needs a quarter as many.
func (g convolutionGeometry) usesWinograd() bool {
	return g.allowsApproximation && g.size == winogradKernelSize && g.stride == 1 && g.input.ChannelCount%kernel.LaneCount == 0 &&
		g.input.CountPixels() >= minTileCount*kernel.TileSize*kernel.TileSize
}

// winogradPlan holds the tables of a convolution in the Winograd domain.
//
// The input gradient is a convolution of the output gradients with the mirrored, transposed kernel. The weight gradient is that
// convolution's own, with the input in the role of its output gradients. Both therefore share the spectra of the output
// gradients, and the forward pass saves nothing.
type winogradPlan struct {
	weights, transposedWeights, weightGradients *kernel.Tiling
	weightStride                                int
	blocks                                      []tileBlock
}

// tileBlock holds the tiles that are transformed and multiplied together. A patch is a tile with its neighboring pixels.
type tileBlock struct {
	inputPatches, inputTiles, outputPatches, outputTiles *kernel.Tiling
	forward, inputGradient, weightGradient               *kernel.MatrixProduct
	stride                                               int
}

// padStride adds a cache line to the length of a matrix of spectra, so that the matrices start in different cache sets.
func padStride(length int) int { return length + kernel.LaneCount }

func newWinogradPlan(g convolutionGeometry) *winogradPlan {
	const tapCount = winogradKernelSize * winogradKernelSize
	inputCount := g.input.ChannelCount
	newKernelTiling := func(rowCount, rowStride, firstTap, tapStride, columnCount int) *kernel.Tiling {
		offsets := make([]int, rowCount*tapCount)
		for i := range offsets {
			offsets[i] = i/tapCount*rowStride + max(firstTap-i%tapCount, i%tapCount-firstTap)*tapStride
		}
		return kernel.NewTiling(offsets, winogradKernelSize, columnCount)
	}
	plan := &winogradPlan{
		weights:           newKernelTiling(inputCount, g.outputCount, 0, inputCount*g.outputCount, g.outputCount),
		transposedWeights: newKernelTiling(g.outputCount, g.getFanIn(), tapCount-1, inputCount, inputCount),
		weightGradients:   newKernelTiling(inputCount, g.outputCount, tapCount-1, inputCount*g.outputCount, g.outputCount),
		weightStride:      padStride(inputCount * g.outputCount),
	}
	var corners [][3]int
	g.input.visitPixels(0, 0, kernel.TileSize, func(imageIndex, y, x int) { corners = append(corners, [3]int{imageIndex, y, x}) })
	blockCount := (len(corners)*max(inputCount, g.outputCount)-1)/maxBlockLength + 1
	for block := range slices.Chunk(corners, roundUp((len(corners)-1)/blockCount+1, kernel.MatrixAlignment)) {
		plan.blocks = append(plan.blocks, newTileBlock(g, block, plan.weightStride))
	}
	return plan
}

// newTileBlock takes the image index, the row and the column of each tile's first pixel.
func newTileBlock(g convolutionGeometry, corners [][3]int, weightStride int) tileBlock {
	tileCount, inputCount := roundUp(len(corners), kernel.MatrixAlignment), g.input.ChannelCount
	stride := padStride(tileCount * max(inputCount, g.outputCount))
	newTiling := func(channelCount, margin int) *kernel.Tiling {
		shape, side := g.input.WithChannels(channelCount), kernel.TileSize+2*margin
		offsets := slices.Repeat([]int{-1}, tileCount*side*side)
		for i := range len(corners) * side * side {
			corner := corners[i/(side*side)]
			if y, x := corner[1]+i/side%side-margin, corner[2]+i%side-margin; min(y, x) >= 0 && y < shape.Height && x < shape.Width {
				offsets[i] = shape.GetOffset(corner[0], y, x)
			}
		}
		return kernel.NewTiling(offsets, side, channelCount)
	}
	newProduct := func(termCount, columnCount int) *kernel.MatrixProduct {
		return kernel.NewMatrixProduct(kernel.MatrixShape{
			RowCount: tileCount, TermCount: termCount, ColumnCount: columnCount,
			BatchSize: kernel.SpectrumLength, ResultStride: stride, LeftStride: stride, RightStride: weightStride,
		})
	}
	return tileBlock{
		inputPatches: newTiling(inputCount, 1), inputTiles: newTiling(inputCount, 0),
		outputPatches: newTiling(g.outputCount, 1), outputTiles: newTiling(g.outputCount, 0),
		forward: newProduct(inputCount, g.outputCount), inputGradient: newProduct(g.outputCount, inputCount), stride: stride,
		weightGradient: kernel.NewMatrixProduct(kernel.MatrixShape{
			RowCount: inputCount, TermCount: tileCount, ColumnCount: g.outputCount, IsLeftTransposed: true,
			BatchSize: kernel.SpectrumLength, ResultStride: weightStride, LeftStride: stride, RightStride: stride,
		}),
	}
}

// computeSpectra returns one unused matrix, followed by the spectra. Each product can then replace the previous one's
// operand, which is still in the L1 cache.
func (t *Tape) computeSpectra(tiling *kernel.Tiling, transform kernel.Transform, stride int, pixels []float32) []float32 {
	buffer := t.allocateValues(stride + kernel.CountSpectraValues(stride))
	tiling.ComputeSpectra(transform, buffer[stride:], stride, pixels)
	return buffer
}

func (t *Tape) computeWinogradOutputs(plan *winogradPlan, outputs, inputs, weights []float32, epilogue kernel.Epilogue) {
	defer t.restorePosition(t.arenaPosition)
	weights = t.computeSpectra(plan.weights, kernel.WeightTransform, plan.weightStride, weights)[plan.weightStride:]
	position := t.arenaPosition
	for _, block := range plan.blocks {
		t.restorePosition(position)
		spectra := t.computeSpectra(block.inputPatches, kernel.InputTransform, block.stride, inputs)
		block.forward.Compute(spectra, spectra[block.stride:], weights)
		block.outputTiles.ComputePixels(kernel.OutputTransform, outputs, spectra, block.stride, epilogue)
	}
}

// addWinogradGradients adds to the gradients of weights, and to gradientScale times those of x.
func (t *Tape) addWinogradGradients(plan *winogradPlan, x, weights *Tensor, outputGradients []float32, gradientScale float32) {
	prepareEpilogue := func(tensor *Tensor, scale float32) kernel.Epilogue {
		if !tensor.needsGradients || t.prepareGradients(tensor) {
			return kernel.Epilogue{Slope: 1}
		}
		return kernel.Epilogue{Slope: 1, Addends: tensor.gradients, AddendScale: scale}
	}
	inputEpilogue, weightEpilogue := prepareEpilogue(x, gradientScale), prepareEpilogue(weights, 1)
	defer t.restorePosition(t.arenaPosition)
	var transposed []float32
	if x.needsGradients {
		transposed = t.transposeMatrix(weights.Values, weights.ChannelCount)
		transposed = t.computeSpectra(plan.transposedWeights, kernel.WeightTransform, plan.weightStride, transposed)[plan.weightStride:]
	}
	var sums []float32
	if weights.needsGradients {
		sums = t.allocateValues(kernel.CountSpectraValues(plan.weightStride))
	}
	position := t.arenaPosition
	for index, block := range plan.blocks {
		t.restorePosition(position)
		spectra := t.computeSpectra(block.outputPatches, kernel.InputTransform, block.stride, outputGradients)
		if weights.needsGradients {
			if inputs := t.computeSpectra(block.inputTiles, kernel.TileTransform, block.stride, x.Values); index == 0 {
				block.weightGradient.Compute(sums, inputs[block.stride:], spectra[block.stride:])
			} else {
				block.weightGradient.Accumulate(sums, inputs[block.stride:], spectra[block.stride:])
			}
		}
		if x.needsGradients {
			block.inputGradient.Compute(spectra, spectra[block.stride:], transposed)
			block.inputTiles.ComputePixels(kernel.OutputTransform, x.gradients, spectra, block.stride, inputEpilogue)
		}
	}
	if weights.needsGradients {
		plan.weightGradients.ComputePixels(kernel.WeightGradientTransform, weights.gradients, sums, plan.weightStride, weightEpilogue)
	}
}
