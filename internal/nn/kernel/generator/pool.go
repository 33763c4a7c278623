package main

// In both routines a plane is a run of consecutive vectors. They process the strip of bytes [endBytes+startBytes, endBytes)
// of every plane, where startBytes is negative, and visit the channels from the last to the first.
var poolArguments = argumentsType{
	name:     "poolArguments",
	pointers: []string{"inputs", "outputs", "outputGradients", "regions", "statistics", "slope"},
	integers: []string{"startBytes", "endBytes", "lastChannelBytes", "regionCount", "channelStepBytes", "secondHalfBytes"},
}

// poolRoutine holds the registers that both pooling routines use.
type poolRoutine struct {
	*routine
	channel, offset, statistics register
	slope                       vector
}

func newPoolRoutine(r *routine) poolRoutine {
	p := poolRoutine{r, r.loadArgument("lastChannelBytes"), r.loadArgument("slope"), r.loadArgument("statistics"), r.allocateVector()}
	r.broadcast(p.slope, address{base: p.offset})
	return p
}

// loadStripEnd loads the end of the strip in the current channel of a table of planes.
func (p poolRoutine) loadStripEnd(destination register, tableName string) {
	p.loadInteger(destination, p.getArgument(tableName))
	p.loadInteger(destination, address{base: destination, index: p.channel})
	p.addInteger(destination, p.getArgument("endBytes"))
}

func (p poolRoutine) emitChannelLoop(emitBody func()) {
	start, end := p.createLabel(), p.createLabel()
	p.defineLabel(start)
	p.jumpIfLess(p.channel, 0, end)
	emitBody()
	p.addInteger(p.statistics, p.getArgument("channelStepBytes"))
	p.addImmediate(p.channel, -sliceHeaderBytes)
	p.jump(start)
	p.defineLabel(end)
}

func (p poolRoutine) emitPixelLoop(pixelCount int, emitBody func()) {
	start := p.createLabel()
	p.loadInteger(p.offset, p.getArgument("startBytes"))
	p.defineLabel(start)
	emitBody()
	p.addImmediate(p.offset, pixelCount*vectorBytes)
	p.jumpIfLess(p.offset, 0, start)
}

func (p poolRoutine) emitActivation(activation, input vector) {
	p.apply(multiply, activation, input, p.slope)
	p.apply(maximum, activation, activation, input)
}

// emitPool emits the activation of a strip, and adds its first and second moments in regionCount regions to the statistics.
func emitPool(r *routine, regionCount int) {
	p := newPoolRoutine(r)
	sums, squareSums := r.allocateVectors(regionCount), r.allocateVectors(regionCount)
	activation, square, weight := r.allocateVector(), r.allocateVector(), r.allocateVector()
	input, output, regions := r.loadArgument("regions"), r.allocateRegister(), make([]register, regionCount)
	for i := range regions {
		regions[i] = r.allocateRegister()
		r.loadInteger(regions[i], address{base: input, displacement: i * sliceHeaderBytes})
		r.addInteger(regions[i], r.getArgument("endBytes"))
	}
	visitSums := func(visit func(sum vector, memory address)) {
		r.moveRegister(input, p.statistics)
		r.addInteger(input, r.getArgument("secondHalfBytes"))
		for i := range regionCount {
			visit(sums[i], address{base: p.statistics, displacement: i * vectorBytes})
			visit(squareSums[i], address{base: input, displacement: i * vectorBytes})
		}
	}
	p.emitChannelLoop(func() {
		visitSums(r.load)
		p.loadStripEnd(input, "inputs")
		p.loadStripEnd(output, "outputs")
		p.emitPixelLoop(1, func() {
			r.load(square, address{base: input, index: p.offset})
			p.emitActivation(activation, square)
			r.store(address{base: output, index: p.offset}, activation)
			r.apply(multiply, square, activation, activation)
			for i, region := range regions {
				r.load(weight, address{base: region, index: p.offset})
				r.multiplyAdd(sums[i], weight, activation)
				r.multiplyAdd(squareSums[i], weight, square)
			}
		})
		visitSums(func(sum vector, memory address) { r.store(memory, sum) })
	})
}

// emitPoolBackward emits outputs = leaky ReLU'(inputs)·(outputGradients + Σ_r regions[r]·(shift[r] + scale[r]·activation))
// for a strip, 4 pixels at a time. The shifts and scales are the two halves of the statistics.
func emitPoolBackward(r *routine) {
	const pixelCount = 4
	p := newPoolRoutine(r)
	shifts, scales := r.allocateVectors(pixelCount), r.allocateVectors(pixelCount)
	shift, scale, value := r.allocateVector(), r.allocateVector(), r.allocateVector()
	input, output, outputGradient := r.allocateRegister(), r.allocateRegister(), r.allocateRegister()
	table, region, weights := r.allocateRegister(), r.allocateRegister(), r.allocateRegister()
	secondHalf, end := r.loadArgument("secondHalfBytes"), r.loadArgument("endBytes")
	getPixel := func(base register, pixel int) address {
		return address{base: base, index: p.offset, displacement: pixel * vectorBytes}
	}
	emitRegion := func() {
		r.loadInteger(region, address{base: table})
		r.addRegister(region, end)
		r.load(shift, address{base: weights})
		r.load(scale, address{base: weights, index: secondHalf})
		for pixel := range pixelCount {
			r.load(value, getPixel(region, pixel))
			r.multiplyAdd(shifts[pixel], value, shift)
			r.multiplyAdd(scales[pixel], value, scale)
		}
		r.addImmediate(table, sliceHeaderBytes)
		r.addImmediate(weights, vectorBytes)
	}
	p.emitChannelLoop(func() {
		p.loadStripEnd(input, "inputs")
		p.loadStripEnd(output, "outputs")
		p.loadStripEnd(outputGradient, "outputGradients")
		p.emitPixelLoop(pixelCount, func() {
			for pixel, sum := range shifts {
				r.load(sum, getPixel(outputGradient, pixel))
			}
			r.setZeros(scales)
			r.loadInteger(table, r.getArgument("regions"))
			r.moveRegister(weights, p.statistics)
			r.emitLoop("regionCount", emitRegion)
			for pixel, sum := range shifts {
				r.load(value, getPixel(input, pixel))
				p.emitActivation(scale, value)
				r.multiplyAdd(sum, scales[pixel], scale)
				r.scaleWhereNotPositive(sum, p.slope, value)
				r.store(getPixel(output, pixel), sum)
			}
		})
	})
}
