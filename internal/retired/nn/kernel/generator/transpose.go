package main

// A transposing routine moves one square block, as wide as a register, between the rows of several images and vectors.
var transposeArguments = argumentsType{name: "transposeArguments", pointers: []string{"images", "vectors", "scale"}, integers: []string{"offsetBytes"}}

// transposeRegisters transposes the square matrix whose rows are in block, and returns the registers of its new rows.
func transposeRegisters(r *routine, block []vector) []vector {
	r.prepareShuffles()
	for width := len(block); width > 1; width /= 2 {
		var evens, odds []vector
		for i := 0; i < len(block); i += 2 {
			r.deinterleave(block[i], block[i+1])
			evens, odds = append(evens, block[i]), append(odds, block[i+1])
		}
		block = append(evens, odds...)
	}
	return block
}

// transposeRoutine holds the registers that all transposing routines use.
type transposeRoutine struct {
	*routine
	images, vectors, offset, row register
	scale                        vector
	block                        []vector
}

func newTransposeRoutine(r *routine) transposeRoutine {
	t := transposeRoutine{
		r, r.loadArgument("images"), r.loadArgument("vectors"), r.loadArgument("offsetBytes"), r.loadArgument("scale"),
		r.allocateVector(), r.allocateVectors(r.getTarget().laneCount),
	}
	r.broadcast(t.scale, address{base: t.row})
	return t
}

// getRow emits the load of an image's pointer and returns the address of its row.
func (t transposeRoutine) getRow(image int) address {
	t.loadInteger(t.row, address{base: t.images, displacement: image * sliceHeaderBytes})
	return address{base: t.row, index: t.offset}
}

// emitGather emits vectors[x][image] = images[image][x]·scale, with loadRow for the element type of the images.
func emitGather(r *routine, loadRow func(vector, address)) {
	t := newTransposeRoutine(r)
	for image, row := range t.block {
		loadRow(row, t.getRow(image))
		r.apply(multiply, row, row, t.scale)
	}
	for x, column := range transposeRegisters(r, t.block) {
		r.store(address{base: t.vectors, displacement: x * vectorBytes}, column)
	}
}

// emitScatterAdd emits images[image][x] += vectors[x][image]·scale. It finishes each image before the next, since they may overlap.
func emitScatterAdd(r *routine) {
	t, sum := newTransposeRoutine(r), r.allocateVector()
	for x, column := range t.block {
		r.load(column, address{base: t.vectors, displacement: x * vectorBytes})
	}
	for image, row := range transposeRegisters(r, t.block) {
		memory := t.getRow(image)
		r.load(sum, memory)
		r.multiplyAdd(sum, row, t.scale)
		r.store(memory, sum)
	}
}
