package main

const (
	columnGroupSize = 16 // kernel.LaneCount.
	// matrixAlignment is kernel.MatrixAlignment: the rows of a small tile, and the terms of one iteration.
	matrixAlignment  = 4
	matrixPanelBytes = 12 // Size of kernel.matrixPanel.
)

var matrixArguments = argumentsType{
	name:     "matrixArguments",
	pointers: []string{"result", "left", "right", "panels"},
	integers: []string{
		"resultRowBytes", "leftRowBytes", "leftTermBytes", "rightTermBytes", "panelCount", "largeTileCount", "smallTileCount",
		"termGroupCount", "accumulates", "panelOffsetBytes", "tileCount", "tileLeft", "panelRight",
	},
}

// emitMatrixProduct emits kernel.MatrixProduct for panels of width registers. The last four arguments are its variables.
func emitMatrixProduct(r *routine, width int) {
	maxRowCount := r.getTarget().tileRowCount
	sums, rights, scratch := r.allocateVectors(maxRowCount*width), r.allocateVectors(width), r.allocateVector()
	rowOffsets := make([]register, maxRowCount)
	for i := 1; i < maxRowCount; i++ {
		if rowOffsets[i] = r.loadArgument("leftRowBytes"); i > 1 {
			r.addRegister(rowOffsets[i], rowOffsets[i-1])
		}
	}
	leftStep, rightStep := r.loadArgument("leftTermBytes"), r.loadArgument("rightTermBytes")
	result, left, right, counter := r.allocateRegister(), r.allocateRegister(), r.allocateRegister(), r.allocateRegister()

	emitTile := func(rowCount int) {
		r.setZeros(sums[:rowCount*width])
		r.loadInteger(left, r.getArgument("tileLeft"))
		r.loadInteger(right, r.getArgument("panelRight"))
		r.emitLoopWith(counter, "termGroupCount", func() {
			for range matrixAlignment {
				for j := range width {
					r.emitLoad(rights[j], address{base: right, displacement: j * r.getVectorBytes()})
				}
				for i := range rowCount {
					r.multiplyAddBroadcast(sums[i*width:][:width], address{base: left, index: rowOffsets[i]}, rights, scratch)
				}
				r.addRegister(left, leftStep)
				r.addRegister(right, rightStep)
			}
		})
		r.loadInteger(left, r.getArgument("tileLeft"))
		r.addRegister(left, rowOffsets[rowCount-1])
		r.addRegister(left, rowOffsets[1])
		r.storeInteger(r.getArgument("tileLeft"), left)

		r.loadInteger(right, r.getArgument("resultRowBytes"))
		storeSums := func(accumulates bool) {
			for i := range rowCount {
				for j, sum := range sums[i*width:][:width] {
					destination := address{base: result, displacement: j * r.getVectorBytes()}
					if accumulates {
						r.emitLoad(scratch, destination)
						r.emitOperation(add, sum, sum, scratch)
					}
					r.emitStore(destination, sum)
				}
				r.addRegister(result, right)
			}
		}
		end := r.createLabel()
		r.loadInteger(counter, r.getArgument("accumulates"))
		r.emitIfAtLeast(counter, 1, func() {
			storeSums(true)
			r.emitJump(end)
		})
		storeSums(false)
		r.defineLabel(end)
	}
	emitTiles := func(countName string, rowCount int) {
		r.loadInteger(counter, r.getArgument(countName))
		r.storeInteger(r.getArgument("tileCount"), counter)
		r.emitCountdown(counter, "tileCount", func() { emitTile(rowCount) })
	}

	r.emitCountdown(counter, "panelCount", func() {
		r.loadInteger(counter, r.getArgument("panels"))
		r.addInteger(counter, r.getArgument("panelOffsetBytes"))
		for i, pointer := range []register{result, left, right} {
			r.loadUint32(pointer, address{base: counter, displacement: 4 * i})
			r.addInteger(pointer, r.getArgument(matrixArguments.pointers[i]))
		}
		r.storeInteger(r.getArgument("tileLeft"), left)
		r.storeInteger(r.getArgument("panelRight"), right)
		r.addToArgument(counter, "panelOffsetBytes", matrixPanelBytes)
		emitTiles("largeTileCount", maxRowCount)
		emitTiles("smallTileCount", matrixAlignment)
	})
}
