package kernel

import (
	"fmt"
	"unsafe"
)

// poolStripPixelCount is a multiple of 4. A strip of 8 regions and the statistics of 16 channels fit the L1 cache together.
const poolStripPixelCount = 40

// Pooling describes a leaky ReLU followed by weighted sums over the first PixelCount vectors of each plane.
// Its statistics have the shape [2][input][region].
type Pooling struct {
	Inputs, Regions [][]Vector
	Slope           float32
	// PixelCount is a multiple of 4.
	PixelCount int
}

func (p *Pooling) checkOperands(statistics []Vector, planeLists ...[][]Vector) {
	if p.PixelCount%4 != 0 {
		panic(fmt.Sprintf("kernel: PixelCount is %d, expected a multiple of 4", p.PixelCount))
	}
	checkLength("statistics", len(statistics), 2*len(p.Inputs)*len(p.Regions))
	shape := NewFlatShape(p.PixelCount)
	shape.checkOperands(p.Inputs)
	shape.checkOperands(p.Regions)
	for _, planes := range planeLists {
		checkLength("a list of planes", len(planes), len(p.Inputs))
		shape.checkOperands(planes)
	}
}

// Forward sets outputs to the activations a of the inputs, and statistics to Σ region·a followed by Σ region·a².
// Outputs may be identical to one another but not to an input.
func (p *Pooling) Forward(statistics []Vector, outputs [][]Vector) {
	p.checkOperands(statistics, outputs)
	clear(statistics[:2*len(p.Inputs)*len(p.Regions)])
	if active == nil {
		poolReference(p, statistics, outputs)
		return
	}
	arguments := poolArguments{outputs: unsafe.Pointer(&outputs[0])}
	for first := 0; first < p.PixelCount; first += poolStripPixelCount {
		for region := 0; region < len(p.Regions); {
			selected := selectTile(active.poolTiles, len(p.Regions)-region, 1)
			p.runStrip(selected.routine, &arguments, statistics, first, region)
			region += selected.rowCount
		}
	}
}

// Backward sets inputGradients to the gradient of Σ outputGradients·a + Σ weights·statistics, where the second half of
// weights applies to half of Forward's sums of squares. An input gradient may be identical to its output gradient.
func (p *Pooling) Backward(inputGradients, outputGradients [][]Vector, weights []Vector) {
	p.checkOperands(weights, inputGradients, outputGradients)
	if active == nil {
		poolBackwardReference(p, inputGradients, outputGradients, weights)
		return
	}
	arguments := poolArguments{outputs: unsafe.Pointer(&inputGradients[0]), outputGradients: unsafe.Pointer(&outputGradients[0])}
	for first := 0; first < p.PixelCount; first += poolStripPixelCount {
		p.runStrip(active.poolBackward, &arguments, weights, first, 0)
	}
}

func (p *Pooling) runStrip(index routine, arguments *poolArguments, statistics []Vector, firstPixel, firstRegion int) {
	endPixel, lastChannel, regionCount := min(firstPixel+poolStripPixelCount, p.PixelCount), len(p.Inputs)-1, len(p.Regions)
	arguments.inputs, arguments.regions, arguments.slope = unsafe.Pointer(&p.Inputs[0]), unsafe.Pointer(&p.Regions[firstRegion]), unsafe.Pointer(&p.Slope)
	arguments.startBytes, arguments.lastChannelBytes = (firstPixel-endPixel)*vectorBytes, lastChannel*int(unsafe.Sizeof(p.Inputs[0]))
	arguments.regionCount, arguments.channelStepBytes, arguments.secondHalfBytes = regionCount, -regionCount*vectorBytes, len(p.Inputs)*regionCount*vectorBytes
	for lane := 0; lane < LaneCount; lane += active.laneCount {
		arguments.statistics = unsafe.Pointer(&statistics[lastChannel*regionCount+firstRegion][lane])
		arguments.endBytes = endPixel*vectorBytes + lane*floatBytes
		callRoutine(index, unsafe.Pointer(arguments))
	}
}
