package kernel

import "unsafe"

// NoisePlaneCount makes a block of 2×2 pixels LaneCount values long: each pixel has an offset and one gain per plane.
const NoisePlaneCount = 3

// NoiseMix computes the pixels of an image as Scale * (offset + Σ gain*noise).
type NoiseMix struct {
	// Blocks holds the offsets and gains, and Noise NoisePlaneCount images.
	Blocks, Noise []float32
	// The image has twice as many rows and columns of pixels.
	BlockRowCount, BlockColumnCount int
	Scale                           float32
}

// ComputeImage overwrites image.
func (m *NoiseMix) ComputeImage(image []float32) {
	if set, arguments := m.prepareRoutine(image); set != nil {
		callRoutine(set.addNoise, unsafe.Pointer(&arguments))
		return
	}
	for pixel := range m.countPixels() {
		values := m.Blocks[m.locatePixel(pixel):]
		sum := values[0]
		for plane := range NoisePlaneCount {
			sum += values[1+plane] * m.Noise[plane*m.countPixels()+pixel]
		}
		image[pixel] = m.Scale * sum
	}
}

// ComputeGradients overwrites blockGradients and noiseGradients.
func (m *NoiseMix) ComputeGradients(blockGradients, noiseGradients, imageGradients []float32) {
	checkLength("blockGradients", len(blockGradients), len(m.Blocks))
	checkLength("noiseGradients", len(noiseGradients), len(m.Noise))
	if set, arguments := m.prepareRoutine(imageGradients); set != nil {
		arguments.blockGradients, arguments.noiseGradients = getPointer(blockGradients), getPointer(noiseGradients)
		callRoutine(set.addNoiseBackward, unsafe.Pointer(&arguments))
		return
	}
	for pixel := range m.countPixels() {
		offset, gradient := m.locatePixel(pixel), m.Scale*imageGradients[pixel]
		blockGradients[offset] = gradient
		for plane := range NoisePlaneCount {
			blockGradients[offset+1+plane] = gradient * m.Noise[plane*m.countPixels()+pixel]
			noiseGradients[plane*m.countPixels()+pixel] = gradient * m.Blocks[offset+1+plane]
		}
	}
}

func (m *NoiseMix) countPixels() int { return 4 * m.BlockRowCount * m.BlockColumnCount }

// locatePixel returns the index in Blocks of a pixel's offset.
func (m *NoiseMix) locatePixel(pixel int) int {
	y, x := pixel/(2*m.BlockColumnCount), pixel%(2*m.BlockColumnCount)
	return (y/2*m.BlockColumnCount+x/2)*LaneCount + (y%2*2+x%2)*(1+NoisePlaneCount)
}

// prepareRoutine returns a nil set if no assembly applies. The routines need registers that are no wider than half a block.
func (m *NoiseMix) prepareRoutine(image []float32) (*instructionSet, noiseArguments) {
	checkLength("image", len(image), m.countPixels())
	checkLength("Blocks", len(m.Blocks), (1+NoisePlaneCount)*m.countPixels())
	checkLength("Noise", len(m.Noise), NoisePlaneCount*m.countPixels())
	for _, set := range supportedInstructionSets {
		if active != nil && set.laneCount < LaneCount && min(m.BlockRowCount, m.BlockColumnCount) > 0 &&
			2*m.BlockColumnCount%set.laneCount == 0 {
			return set, noiseArguments{
				image: getPointer(image), blocks: getPointer(m.Blocks), noise: getPointer(m.Noise), constants: unsafe.Pointer(&m.Scale),
				planeBytes: m.countPixels() * floatBytes, blockRowBytes: m.BlockColumnCount * LaneCount * floatBytes,
				blockRowCount: m.BlockRowCount, vectorCount: set.countVectors(2 * m.BlockColumnCount),
			}
		}
	}
	return nil, noiseArguments{}
}
