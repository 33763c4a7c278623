package main

const noisePlaneCount = 3 // kernel.NoisePlaneCount.

var noiseArguments = argumentsType{
	name:     "noiseArguments",
	pointers: []string{"image", "blocks", "noise", "blockGradients", "noiseGradients", "constants"},
	integers: []string{"planeBytes", "blockRowBytes", "blockRowCount", "vectorCount", "zero"},
}

// noiseEmitter holds the registers that the forward and backward passes of kernel.NoiseMix share.
type noiseEmitter struct {
	*routine
	scale                    vector
	pixelOffset, blockOffset register
	image, blocks, pointer   register
}

func newNoiseEmitter(r *routine) noiseEmitter {
	pointer := r.allocateRegister()
	return noiseEmitter{
		r, r.loadConstants(pointer, "constants", 1)[0], r.loadArgument("zero"), r.allocateRegister(),
		r.loadArgument("image"), r.loadArgument("blocks"), pointer,
	}
}

// visitPixels emits the loops over the vectors of the image.
func (e noiseEmitter) visitPixels(emitBody func()) {
	const halfBlockBytes = 32
	rowOffset, parity := e.loadArgument("zero"), e.allocateRegister()
	e.emitLoop("blockRowCount", func() {
		e.emitRepeated(parity, 2, func() {
			e.moveRegister(e.blockOffset, rowOffset)
			e.emitLoop("vectorCount", func() {
				emitBody()
				e.addImmediate(e.pixelOffset, e.getVectorBytes())
				e.addImmediate(e.blockOffset, 8*e.getVectorBytes())
			})
			e.addImmediate(rowOffset, halfBlockBytes)
		})
		e.addImmediate(rowOffset, -2*halfBlockBytes)
		e.addInteger(rowOffset, e.getArgument("blockRowBytes"))
	})
}

// visitPlanes calls visit with the address of the current pixels in each plane of the argument name.
func (e noiseEmitter) visitPlanes(name string, visit func(planeIndex int, pixels address)) {
	e.loadInteger(e.pointer, e.getArgument(name))
	for i := range noisePlaneCount {
		if i > 0 {
			e.addInteger(e.pointer, e.getArgument("planeBytes"))
		}
		visit(i, address{base: e.pointer, index: e.pixelOffset})
	}
}

// locateVector returns the address of vector i of the current pixels' values. A row has 8 of each block's 16 values.
func (e noiseEmitter) locateVector(blocks register, i int) address {
	index := i * e.getTarget().laneCount
	return address{blocks, e.blockOffset, 4 * (index/8*16 + index%8)}
}

// loadComponents returns the current pixels' offsets, followed by their gains.
func (e noiseEmitter) loadComponents() []vector {
	values := e.allocateVectors(1 + noisePlaneCount)
	for i, value := range values {
		e.emitLoad(value, e.locateVector(e.blocks, i))
	}
	for _, pair := range [][2]int{{0, 1}, {2, 3}, {0, 2}, {1, 3}} {
		e.emitDeinterleave(values[pair[0]], values[pair[1]])
	}
	return values
}

func emitAddNoise(r *routine) {
	e, noise := newNoiseEmitter(r), r.allocateVector()
	e.visitPixels(func() {
		values := e.loadComponents()
		e.visitPlanes("noise", func(i int, pixels address) {
			r.emitLoad(noise, pixels)
			r.multiplyAdd(values[0], values[1+i], noise)
		})
		r.emitOperation(multiply, values[0], values[0], e.scale)
		r.emitStore(address{base: e.image, index: e.pixelOffset}, values[0])
	})
}

func emitAddNoiseBackward(r *routine) {
	e, blockGradients := newNoiseEmitter(r), r.loadArgument("blockGradients")
	e.visitPixels(func() {
		values := e.loadComponents()
		r.emitLoad(values[0], address{base: e.image, index: e.pixelOffset})
		r.emitOperation(multiply, values[0], values[0], e.scale)
		e.visitPlanes("noiseGradients", func(i int, pixels address) {
			r.emitOperation(multiply, values[1+i], values[1+i], values[0])
			r.emitStore(pixels, values[1+i])
		})
		e.visitPlanes("noise", func(i int, pixels address) {
			r.emitLoad(values[1+i], pixels)
			r.emitOperation(multiply, values[1+i], values[1+i], values[0])
		})
		for _, pair := range [][2]int{{0, 2}, {1, 3}, {0, 1}, {2, 3}} {
			r.backend.(narrowBackend).emitInterleave(values[pair[0]], values[pair[1]])
		}
		for i, value := range values {
			r.emitStore(e.locateVector(blockGradients, i), value)
		}
	})
}
