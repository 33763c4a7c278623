package main

var multiplyArguments = argumentsType{
	name:     "multiplyArguments",
	pointers: []string{"outputs", "inputs", "weights", "biases"},
	integers: []string{"offsetBytes", "rowCount", "rowGapBytes", "tileCount", "inputCount", "inputStrideBytes", "outputStrideBytes"},
}

// emitMultiply emits outputs[m][p] = biases[m] + sum over k of weights[m][k] * inputs[k][p], for shape.rowCount outputs
// and shape.columnCount pixels at a time.
func emitMultiply(r *routine, shape tile) {
	accumulators := r.allocateVectors(shape.rowCount * shape.columnCount)
	weights, input := r.allocateVectors(shape.rowCount), r.allocateVector()
	offset, inputStride, outputStride := r.loadArgument("offsetBytes"), r.loadArgument("inputStrideBytes"), r.loadArgument("outputStrideBytes")
	table, pointer := r.allocateRegister(), r.allocateRegister()
	weightPointers := make([]register, (shape.rowCount+1)/2) // Each one addresses two outputs.
	for i := range weightPointers {
		weightPointers[i] = r.allocateRegister()
	}

	emitInitialization := func() {
		r.loadInteger(pointer, r.getArgument("biases"))
		for i, accumulator := range accumulators {
			r.broadcast(accumulator, address{base: pointer, displacement: 4 * (i / shape.columnCount)})
		}
		r.loadInteger(table, r.getArgument("inputs"))
		for i, weightPointer := range weightPointers {
			r.loadInteger(weightPointer, r.getArgument("weights"))
			for range 2 * i {
				r.addRegister(weightPointer, outputStride)
			}
		}
	}
	emitAccumulation := func() {
		r.loadInteger(pointer, address{base: table})
		r.addRegister(pointer, offset)
		for i, weight := range weights {
			r.broadcast(weight, address{base: weightPointers[i/2], index: outputStride * register(i%2)})
		}
		for j := range shape.columnCount {
			r.load(input, address{base: pointer, displacement: j * vectorBytes})
			for i, weight := range weights {
				r.multiplyAdd(accumulators[i*shape.columnCount+j], input, weight)
			}
		}
		r.addImmediate(table, sliceHeaderBytes)
		for _, weightPointer := range weightPointers {
			r.addRegister(weightPointer, inputStride)
		}
	}
	emitStores := func() {
		r.loadInteger(table, r.getArgument("outputs"))
		for i := range shape.rowCount {
			r.loadInteger(pointer, address{base: table, displacement: i * sliceHeaderBytes})
			r.addRegister(pointer, offset)
			for j := range shape.columnCount {
				r.store(address{base: pointer, displacement: j * vectorBytes}, accumulators[i*shape.columnCount+j])
			}
		}
	}
	r.emitLoop("rowCount", func() {
		r.emitLoop("tileCount", func() {
			emitInitialization()
			r.emitLoop("inputCount", emitAccumulation)
			emitStores()
			r.addImmediate(offset, shape.columnCount*vectorBytes)
		})
		r.addInteger(offset, r.getArgument("rowGapBytes"))
	})
}

var correlateArguments = argumentsType{
	name:     "correlateArguments",
	pointers: []string{"results", "lefts", "rights"},
	integers: []string{"offsetBytes", "rowCount", "rowGapBytes", "columnCount", "leftStrideBytes", "rightStrideBytes"},
}

// emitCorrelate emits results[i][j] = sum over pixels p of lefts[i][p] * rights[j][p] for one tile of results.
func emitCorrelate(r *routine, shape tile) {
	accumulators := r.allocateVectors(shape.rowCount * shape.columnCount)
	r.setZeros(accumulators)
	offset := r.allocateRegister()
	loadPointers := func(tableName string, count int) []register {
		r.loadInteger(offset, r.getArgument(tableName))
		pointers := make([]register, count)
		for i := range pointers {
			pointers[i] = r.allocateRegister()
			r.loadInteger(pointers[i], address{base: offset, displacement: i * sliceHeaderBytes})
		}
		return pointers
	}
	lefts, rights := loadPointers("lefts", shape.rowCount), loadPointers("rights", shape.columnCount)
	r.loadInteger(offset, r.getArgument("offsetBytes"))

	// The shorter side of the tile stays in registers while the longer side is loaded one vector at a time.
	held, streamed, heldStride, streamedStride := lefts, rights, shape.columnCount, 1
	if len(lefts) > len(rights) {
		held, streamed, heldStride, streamedStride = rights, lefts, 1, shape.columnCount
	}
	heldValues, streamedValue := r.allocateVectors(len(held)), r.allocateVector()
	r.emitLoop("rowCount", func() {
		r.emitLoop("columnCount", func() {
			for i, pointer := range held {
				r.load(heldValues[i], address{base: pointer, index: offset})
			}
			for j, pointer := range streamed {
				r.load(streamedValue, address{base: pointer, index: offset})
				for i, heldValue := range heldValues {
					r.multiplyAdd(accumulators[i*heldStride+j*streamedStride], heldValue, streamedValue)
				}
			}
			r.addImmediate(offset, vectorBytes)
		})
		r.addInteger(offset, r.getArgument("rowGapBytes"))
	})

	result := lefts[0]
	for i := range shape.rowCount {
		r.loadInteger(result, r.getArgument("results"))
		for range i {
			r.addInteger(result, r.getArgument("leftStrideBytes"))
		}
		for j := range shape.columnCount {
			r.store(address{base: result}, accumulators[i*shape.columnCount+j])
			r.addInteger(result, r.getArgument("rightStrideBytes"))
		}
	}
}

var laneSumArguments = argumentsType{name: "laneSumArguments", pointers: []string{"sums", "vectors"}, integers: []string{"groupCount"}}

// emitAddLaneSums emits sums[i] += the sum of the lanes of vectors[i], for groups of as many vectors as a register has lanes.
func emitAddLaneSums(r *routine) {
	laneCount := r.getTarget().laneCount
	sums, vectors := r.loadArgument("sums"), r.loadArgument("vectors")
	r.prepareShuffles()
	var emitTree func(first, count int) vector
	emitTree = func(first, count int) vector {
		if count > 1 {
			left, right := emitTree(first, count/2), emitTree(first+count/2, count/2)
			r.addPairs(left, right)
			r.releaseVectors(right)
			return left
		}
		sum, part := r.allocateVector(), r.allocateVector()
		r.load(sum, address{base: vectors, displacement: first * vectorBytes})
		for offset := 4 * laneCount; offset < vectorBytes; offset += 4 * laneCount {
			r.load(part, address{base: vectors, displacement: first*vectorBytes + offset})
			r.apply(add, sum, sum, part)
		}
		r.releaseVectors(part)
		return sum
	}
	r.emitLoop("groupCount", func() {
		total, previous := emitTree(0, laneCount), r.allocateVector()
		r.load(previous, address{base: sums})
		r.apply(add, total, total, previous)
		r.store(address{base: sums}, total)
		r.addImmediate(sums, 4*laneCount)
		r.addImmediate(vectors, laneCount*vectorBytes)
	})
}
