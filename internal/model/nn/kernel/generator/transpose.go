package main

var transposeArguments = argumentsType{
	name:     "transposeArguments",
	pointers: []string{"result", "source"},
	integers: []string{"resultStrideBytes", "sourceStrideBytes", "blockCount"},
}

// emitTranspose transposes a column of square blocks, each one register wide, into a row of blocks.
func emitTranspose(r *routine) {
	rows := r.allocateVectors(r.getTarget().laneCount)
	result, source, offset := r.loadArgument("result"), r.loadArgument("source"), r.allocateRegister()
	resultStride, sourceStride := r.loadArgument("resultStrideBytes"), r.loadArgument("sourceStrideBytes")
	r.prepareShuffles()
	r.emitLoop("blockCount", func() {
		for _, row := range rows {
			r.emitLoad(row, address{base: source})
			r.addRegister(source, sourceStride)
		}
		// Each pass rotates the bits of an element's index by one, so log2(laneCount) passes swap row and column.
		for size := 1; size < len(rows); size *= 2 {
			var evens, odds []vector
			for i := 0; i < len(rows); i += 2 {
				r.emitDeinterleave(rows[i], rows[i+1])
				evens, odds = append(evens, rows[i]), append(odds, rows[i+1])
			}
			rows = append(evens, odds...)
		}
		r.emitStore(address{base: result}, rows[0])
		r.loadInteger(offset, r.getArgument("resultStrideBytes"))
		for _, row := range rows[1:] {
			r.emitStore(address{base: result, index: offset}, row)
			r.addRegister(offset, resultStride)
		}
		r.addImmediate(result, r.getVectorBytes())
	})
}
