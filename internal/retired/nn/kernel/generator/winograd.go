package main

import "slices"

// Sizes of the transform domain, whose layout is [channel][slot][tile]. They equal the constants in ../winograd.go.
const (
	pointCount     = 36
	chunkTileCount = 4
	blockSize      = 4 // Channels in a block of packed filters.
	slotBytes      = chunkTileCount * vectorBytes
	channelBytes   = (pointCount + 1) * slotBytes
)

var pointArguments = argumentsType{
	name:     "pointArguments",
	pointers: []string{"inputs", "outputs", "filters", "prefetches"},
	integers: []string{"pointCount", "outputBlockCount", "inputCount", "inputBlockCount", "filterGapBytes"},
}

// getBlockRowCount returns how many rows of a block with 4 columns of accumulators fit the registers.
func getBlockRowCount(r *routine) int {
	if r.getTarget().vectorCount < 5*blockSize+1 {
		return blockSize / 2
	}
	return blockSize
}

// prefetcher spreads prefetches over the multiplications, which leave the memory system idle. Each point takes the next
// address from the argument "prefetches" and requests consecutive lines from there.
type prefetcher struct {
	*routine
	table, line register
}

func newPrefetcher(r *routine) prefetcher {
	return prefetcher{r, r.loadArgument("prefetches"), r.allocateRegister()}
}

func (p prefetcher) beginPoint() {
	p.loadInteger(p.line, address{base: p.table})
	p.addImmediate(p.table, 8)
}

func (p prefetcher) prefetchLines(count int) {
	for i := range count {
		p.prefetch(address{base: p.line, displacement: i * vectorBytes})
	}
	p.addImmediate(p.line, count*vectorBytes)
}

// emitMultiplyPoints emits outputs[m][point] = Σ_k filters[point][m/4][k][m%4]·inputs[k][point] for one chunk.
func emitMultiplyPoints(r *routine) {
	rowCount := getBlockRowCount(r)
	accumulators, weights, value := r.allocateVectors(rowCount*chunkTileCount), r.allocateVectors(rowCount), r.allocateVector()
	inputs, outputs, filters := r.loadArgument("inputs"), r.loadArgument("outputs"), r.loadArgument("filters")
	input, output, filter, counter := r.allocateRegister(), r.allocateRegister(), r.allocateRegister(), r.allocateRegister()
	prefetcher := newPrefetcher(r)
	emitBlock := func(firstRow, laneBytes int) {
		r.setZeros(accumulators)
		r.moveRegister(input, inputs)
		r.moveRegister(filter, filters)
		r.emitLoopWith(counter, "inputCount", func() {
			for i, weight := range weights {
				r.broadcast(weight, address{base: filter, displacement: 4 * (firstRow + i)})
			}
			for j := range chunkTileCount {
				r.load(value, address{base: input, displacement: j*vectorBytes + laneBytes})
				for i, weight := range weights {
					r.multiplyAdd(accumulators[i*chunkTileCount+j], value, weight)
				}
			}
			if firstRow == 0 && laneBytes == 0 {
				prefetcher.prefetchLines(1)
			}
			r.addImmediate(input, channelBytes)
			r.addImmediate(filter, 4*blockSize)
		})
		for i, accumulator := range accumulators {
			r.store(address{base: output, displacement: (firstRow+i/chunkTileCount)*channelBytes + i%chunkTileCount*vectorBytes + laneBytes}, accumulator)
		}
	}
	r.emitLoop("pointCount", func() {
		prefetcher.beginPoint()
		r.moveRegister(output, outputs)
		r.emitLoop("outputBlockCount", func() {
			for firstRow := 0; firstRow < blockSize; firstRow += rowCount {
				for laneBytes := 0; laneBytes < vectorBytes; laneBytes += 4 * r.getTarget().laneCount {
					emitBlock(firstRow, laneBytes)
				}
			}
			r.moveRegister(filters, filter)
			r.addImmediate(output, blockSize*channelBytes)
		})
		r.addInteger(filters, r.getArgument("filterGapBytes"))
		r.addImmediate(inputs, slotBytes)
		r.addImmediate(outputs, slotBytes)
	})
}

// emitCorrelatePoints emits filters[point][m/4][k][m%4] += the sum over the tiles and lanes of a chunk of
// inputs[k][point]·outputs[m][point].
func emitCorrelatePoints(r *routine) {
	rowCount, laneCount := getBlockRowCount(r), r.getTarget().laneCount
	accumulators, values, gradient := r.allocateVectors(rowCount*blockSize), r.allocateVectors(rowCount), r.allocateVector()
	inputs, outputs, filters := r.loadArgument("inputs"), r.loadArgument("outputs"), r.loadArgument("filters")
	input, output := r.allocateRegister(), r.allocateRegister()
	r.prepareShuffles()
	prefetcher := newPrefetcher(r)
	emitBlock := func(firstRow int) {
		for offset := 0; offset < slotBytes; offset += 4 * laneCount {
			for i, value := range values {
				r.load(value, address{base: input, displacement: (firstRow+i)*channelBytes + offset})
			}
			for j := range blockSize {
				r.load(gradient, address{base: output, displacement: j*channelBytes + offset})
				for i, value := range values {
					if offset == 0 {
						r.apply(multiply, accumulators[i*blockSize+j], value, gradient)
					} else {
						r.multiplyAdd(accumulators[i*blockSize+j], value, gradient)
					}
				}
			}
		}
		for group := range slices.Chunk(accumulators, laneCount) {
			for distance := 1; distance < laneCount; distance *= 2 {
				for i := 0; i < laneCount; i += 2 * distance {
					r.addPairs(group[i], group[i+distance])
				}
			}
			r.load(gradient, address{base: filters})
			r.apply(add, gradient, gradient, group[0])
			r.store(address{base: filters}, gradient)
			r.addImmediate(filters, 4*laneCount)
		}
	}
	r.emitLoop("pointCount", func() {
		prefetcher.beginPoint()
		r.moveRegister(output, outputs)
		r.emitLoop("outputBlockCount", func() {
			r.moveRegister(input, inputs)
			r.emitLoop("inputBlockCount", func() {
				for firstRow := 0; firstRow < blockSize; firstRow += rowCount {
					emitBlock(firstRow)
				}
				prefetcher.prefetchLines(blockSize)
				r.addImmediate(input, blockSize*channelBytes)
			})
			r.addImmediate(output, blockSize*channelBytes)
		})
		r.addImmediate(inputs, slotBytes)
		r.addImmediate(outputs, slotBytes)
	})
}
