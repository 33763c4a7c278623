package nn

import "github.com/sketchmix/sketchmix/internal/model/nn/kernel"

// convolutionGeometry determines the tables of a convolution.
type convolutionGeometry struct {
	input                     Shape
	size, stride, outputCount int
	allowsApproximation       bool
}

// isBFloat16Enabled is changed only by tests.
var isBFloat16Enabled = kernel.IsBFloat16Faster()

func (g convolutionGeometry) usesBFloat16() bool {
	return g.allowsApproximation && isBFloat16Enabled
}

// With bfloat16, each product sums over pairs: of adjacent channels in the forward pass and the input gradient, and of a pixel
// from each half of the batch in the weight gradient. Its tables are those of a geometry with half as many channels or pixels.

// minPackedReuseCount is the number of products per value from which packing saves time.
const minPackedReuseCount = 32

func (g convolutionGeometry) packsInputChannels() bool {
	return g.usesBFloat16() && g.input.ChannelCount%2 == 0 && g.size*g.size*g.outputCount >= minPackedReuseCount
}

// packsKernelRows reports whether the forward pass, for lack of channel pairs, pairs the kernel rows y and y + size/2.
func (g convolutionGeometry) packsKernelRows() bool {
	return g.usesBFloat16() && !g.packsInputChannels() && g.size > 1 && g.getFanIn() >= kernel.LaneCount
}

func (g convolutionGeometry) packsOutputChannels() bool {
	return g.usesBFloat16() && roundUpToLanes(g.getFanIn()) >= minPackedReuseCount
}

func (g convolutionGeometry) packsPixels() bool {
	output := g.getOutputShape()
	hasEqualHalves := output.BatchSize%2 == 0 || output.BatchSize == 1 && output.Height%2 == 0
	return g.usesBFloat16() && hasEqualHalves && g.size*g.size*g.outputCount >= minPackedReuseCount
}

func (g convolutionGeometry) getOutputShape() Shape {
	return Shape{g.input.BatchSize, (g.input.Height-1)/g.stride + 1, (g.input.Width-1)/g.stride + 1, g.outputCount}
}

// getFanIn returns the number of input values that one output pixel depends on.
func (g convolutionGeometry) getFanIn() int { return g.size * g.size * g.input.ChannelCount }

// getMargin returns the width of the zero border that the tables expect around the input and the output gradients.
func (g convolutionGeometry) getMargin() int { return g.size / 2 }

// getCenter returns the index of the tap that lies on the input pixel stride*(y, x) for the output pixel (y, x).
func (g convolutionGeometry) getCenter() int { return (g.size - 1) / 2 }

func (s Shape) addMargin(margin int) Shape {
	return Shape{s.BatchSize, s.Height + 2*margin, s.Width + 2*margin, s.ChannelCount}
}

// packChannels returns the shape in pairs of channels if isPacked is set, and s otherwise.
func (s Shape) packChannels(isPacked bool) Shape {
	if isPacked {
		s.ChannelCount /= 2
	}
	return s
}

// visitPixels calls visit for the pixels (top + i*step, left + j*step) of each image, in memory order.
func (s Shape) visitPixels(top, left, step int, visit func(imageIndex, y, x int)) {
	for imageIndex := range s.BatchSize {
		for y := top; y < s.Height; y += step {
			for x := left; x < s.Width; x += step {
				visit(imageIndex, y, x)
			}
		}
	}
}

// convolutionPlan holds the products of one geometry. Each is built when it is first needed.
type convolutionPlan struct {
	convolutionGeometry
	winograd                               *winogradPlan // If not nil, it replaces the products.
	forward, weightGradient, patchGradient *kernel.Product
	inputGradients                         []*kernel.Product
	secondHalfOffset                       int // Distance between the two pixels of a pair in the padded input.
}

// listPatches returns, per output pixel, the offsets of its patch in the padded input and of its channels in the output.
func (g convolutionGeometry) listPatches() []kernel.Row {
	output, padded, start := g.getOutputShape(), g.input.addMargin(g.getMargin()), g.getMargin()-g.getCenter()
	patches := make([]kernel.Row, 0, output.CountPixels())
	output.visitPixels(0, 0, 1, func(imageIndex, y, x int) {
		patchOffset := padded.GetOffset(imageIndex, start+y*g.stride, start+x*g.stride)
		patches = append(patches, kernel.Row{Left: patchOffset, Result: len(patches) * g.outputCount})
	})
	return patches
}

// listTaps returns, per value of a patch, its offset from the patch's start and that of its weights in the kernel.
func (g convolutionGeometry) listTaps() []kernel.Row {
	taps, padded := make([]kernel.Row, 0, g.getFanIn()), g.input.addMargin(g.getMargin())
	for y := range g.size {
		for i := range g.size * g.input.ChannelCount {
			taps = append(taps, kernel.Row{Left: padded.GetOffset(0, y, 0) + i, Result: len(taps) * g.outputCount})
		}
	}
	return taps
}

func convertToTerms(rows []kernel.Row) []kernel.Term {
	terms := make([]kernel.Term, len(rows))
	for i, row := range rows {
		terms[i] = kernel.Term{Left: row.Left, Right: row.Result}
	}
	return terms
}

// getForward returns the product of the padded input and the kernel.
func (p *convolutionPlan) getForward() *kernel.Product {
	if p.forward == nil {
		packed := p.convolutionGeometry
		packed.input = p.input.packChannels(p.packsInputChannels())
		taps := packed.listTaps()
		if p.packsKernelRows() {
			taps = taps[:len(taps)/p.size*((p.size+1)/2)]
		}
		product := kernel.NewProduct(packed.listPatches(), convertToTerms(taps), p.outputCount)
		p.forward = product.WithPairs(p.packsInputChannels() || p.packsKernelRows())
	}
	return p.forward
}

// getWeightGradient returns the product of the padded input and the output gradients.
func (p *convolutionPlan) getWeightGradient() *kernel.Product {
	if p.weightGradient == nil {
		patches := p.listPatches()
		if half := len(patches) / 2; p.packsPixels() {
			patches, p.secondHalfOffset = patches[:half], patches[half].Left-patches[0].Left
		}
		p.weightGradient = kernel.NewProduct(p.listTaps(), convertToTerms(patches), p.outputCount).WithPairs(p.packsPixels())
	}
	return p.weightGradient
}

// getInputGradients returns products of the padded output gradients and the transposed kernel. Input pixels whose
// coordinates are equal modulo the stride are reached by the same taps, and form one product.
func (p *convolutionPlan) getInputGradients() []*kernel.Product {
	if p.inputGradients != nil {
		return p.inputGradients
	}
	margin := p.getMargin()
	padded := p.getOutputShape().packChannels(p.packsOutputChannels()).addMargin(margin)
	taps := Shape{1, p.size, p.size, p.input.ChannelCount}
	for phase := range p.stride * p.stride {
		var rows []kernel.Row
		var terms []kernel.Term
		p.input.visitPixels(phase/p.stride, phase%p.stride, p.stride, func(imageIndex, y, x int) {
			outputOffset := padded.GetOffset(imageIndex, y/p.stride, x/p.stride)
			rows = append(rows, kernel.Row{Left: outputOffset, Result: p.input.GetOffset(imageIndex, y, x)})
		})
		top, left := phase/p.stride+p.getCenter(), phase%p.stride+p.getCenter()
		taps.visitPixels(top%p.stride, left%p.stride, p.stride, func(_, y, x int) {
			outputOffset := padded.GetOffset(0, margin+(top-y)/p.stride, margin+(left-x)/p.stride)
			for channel := range padded.ChannelCount {
				terms = append(terms, kernel.Term{Left: outputOffset + channel, Right: channel*p.getFanIn() + taps.GetOffset(0, y, x)})
			}
		})
		if len(rows) > 0 && len(terms) > 0 {
			p.inputGradients = append(p.inputGradients, kernel.NewProduct(rows, terms, p.input.ChannelCount).WithPairs(p.packsOutputChannels()))
		}
	}
	return p.inputGradients
}

// getPatchGradient returns the product of the output gradients and the transposed kernel that has one patch per row.
func (p *convolutionPlan) getPatchGradient() *kernel.Product {
	if p.patchGradient == nil {
		output := p.getOutputShape().packChannels(p.packsOutputChannels())
		product := newMatrixProduct(output.CountPixels(), output.ChannelCount, roundUpToLanes(p.getFanIn()))
		p.patchGradient = product.WithPairs(p.packsOutputChannels())
	}
	return p.patchGradient
}

// newMatrixProduct returns the product of two row-major matrices.
func newMatrixProduct(rowCount, termCount, columnCount int) *kernel.Product {
	rows, terms := make([]kernel.Row, rowCount), make([]kernel.Term, termCount)
	for i := range rows {
		rows[i] = kernel.Row{Left: i * termCount, Result: i * columnCount}
	}
	for i := range terms {
		terms[i] = kernel.Term{Left: i, Right: i * columnCount}
	}
	return kernel.NewProduct(rows, terms, columnCount)
}
