package main

const maxBlurTapCount = 5 // As in the package kernel.

var blurArguments = argumentsType{
	name:     "blurArguments",
	pointers: []string{"result", "source", "taps", "rowOffsets", "zeros"},
	integers: []string{"rowCount", "vectorCount", "pixelBytes", "rowBytes", "stepCount", "lookahead", "accumulates", "zero"},
}

// emitBlur emits kernel.Blur. For each row and each vector of channels, a window of vertical sums slides along the row.
func emitBlur(r *routine, tapCount int) {
	taps, window, value, sum := r.allocateVectors(tapCount), r.allocateVectors(tapCount), r.allocateVector(), r.allocateVector()
	rows := make([]register, tapCount)
	for i := range rows {
		rows[i] = r.allocateRegister()
	}
	result, table, accumulates := r.loadArgument("result"), r.loadArgument("rowOffsets"), r.loadArgument("accumulates")
	channel, input, output, counter := r.allocateRegister(), r.allocateRegister(), r.allocateRegister(), r.allocateRegister()
	newest := window[tapCount-1]
	shiftWindow := func() {
		for i := range tapCount - 1 {
			r.emitMove(window[i], window[i+1])
		}
		r.setZero(newest)
	}
	readColumn := func() {
		shiftWindow()
		for i, row := range rows {
			r.emitLoad(value, address{base: row, index: input})
			r.multiplyAdd(newest, value, taps[i])
		}
		r.addInteger(input, r.getArgument("pixelBytes"))
	}
	writePixel := func() {
		r.setZero(sum)
		r.emitIfAtLeast(accumulates, 1, func() { r.emitLoad(sum, address{base: result, index: output}) })
		for i, tap := range taps {
			r.multiplyAdd(sum, window[i], tap)
		}
		r.emitStore(address{base: result, index: output}, sum)
		r.addInteger(output, r.getArgument("pixelBytes"))
	}
	emitSteps := func(countName string, emitters ...func()) {
		r.loadInteger(counter, r.getArgument(countName))
		r.emitIfAtLeast(counter, 1, func() {
			r.emitLoopWith(counter, countName, func() {
				for _, emit := range emitters {
					emit()
				}
			})
		})
	}
	r.emitCountdown(counter, "rowCount", func() {
		r.loadInteger(counter, r.getArgument("zeros"))
		r.subtractInteger(counter, r.getArgument("source"))
		for i, row := range rows {
			r.loadOffset(row, address{base: table, displacement: 4 * i}, counter)
			r.addInteger(row, r.getArgument("source"))
		}
		r.loadInteger(channel, r.getArgument("zero"))
		r.emitLoop("vectorCount", func() {
			r.loadInteger(counter, r.getArgument("taps"))
			for _, tap := range taps {
				r.emitLoad(tap, address{base: counter, index: channel})
				r.addInteger(counter, r.getArgument("pixelBytes"))
			}
			r.moveRegister(input, channel)
			r.moveRegister(output, channel)
			r.setZeros(window)
			emitSteps("lookahead", readColumn)
			emitSteps("stepCount", readColumn, writePixel)
			emitSteps("lookahead", shiftWindow, writePixel)
			r.addImmediate(channel, r.getVectorBytes())
		})
		r.addImmediate(table, 4)
		r.addInteger(result, r.getArgument("rowBytes"))
	})
}

// A filter bank has columnGroupSize filters of filterSize×filterSize taps. Its routines work on tiles of 2×4 pixels.
const (
	filterSize                        = 5
	filterTileHeight, filterTileWidth = 2, 4
	responseBytes                     = 4 * columnGroupSize // Of one pixel.
)

var filterBankArguments = argumentsType{
	name:     "filterBankArguments",
	pointers: []string{"image", "responses", "weights", "biases", "pooled"},
	integers: []string{"imageRowBytes", "responseRowBytes", "tileCount", "zero"},
}

// filterTile holds the registers of one tile of a filter bank.
type filterTile struct {
	*routine
	sums, taps            []vector
	value                 vector
	row, weights, counter register
}

func newFilterTile(r *routine) filterTile {
	return filterTile{
		r, r.allocateVectors(filterTileHeight * filterTileWidth), r.allocateVectors(filterSize), r.allocateVector(),
		r.allocateRegister(), r.allocateRegister(), r.allocateRegister(),
	}
}

// addTaps adds the correlation of the pixels from t.row on with the taps from t.weights on to t.sums. Each pixel is loaded once
// per row of taps.
func (t filterTile) addTaps(load func(vector, address), pixelBytes int, rowBytes register) {
	t.emitRepeated(t.counter, filterSize, func() {
		for i, tap := range t.taps {
			t.emitLoad(tap, address{base: t.weights, displacement: i * responseBytes})
		}
		for x := range filterTileWidth + filterSize - 1 {
			for y, index := range []register{argumentsRegister, rowBytes} {
				load(t.value, address{t.row, index, x * pixelBytes})
				for column := max(0, x-filterSize+1); column <= min(x, filterTileWidth-1); column++ {
					t.multiplyAdd(t.sums[y*filterTileWidth+column], t.value, t.taps[x-column])
				}
			}
		}
		t.addRegister(t.row, rowBytes)
		t.addImmediate(t.weights, filterSize*responseBytes)
	})
}

// visitChannels emits a loop over the vectors of a pixel's responses. It sets channel to the offset, and t.weights to the taps.
func (t filterTile) visitChannels(channel register, emitBody func()) {
	start := t.createLabel()
	t.loadInteger(channel, t.getArgument("zero"))
	t.defineLabel(start)
	t.loadInteger(t.weights, t.getArgument("weights"))
	t.addRegister(t.weights, channel)
	emitBody()
	t.addImmediate(channel, t.getVectorBytes())
	t.jumpIfLess(channel, responseBytes, start)
}

// emitFilterBank emits kernel.ApplyFilterBank.
func emitFilterBank(r *routine) {
	t, channel := newFilterTile(r), r.allocateRegister()
	image, rowBytes, biases := r.loadArgument("image"), r.loadArgument("imageRowBytes"), r.loadArgument("biases")
	responses, pooled := r.loadArgument("responses"), r.loadArgument("pooled")
	r.emitLoop("tileCount", func() {
		t.visitChannels(channel, func() {
			for _, sum := range t.sums {
				r.emitLoad(sum, address{base: biases, index: channel})
			}
			r.moveRegister(t.row, image)
			t.addTaps(r.emitBroadcast, 4, rowBytes)
			r.setZero(t.value)
			r.moveRegister(t.row, responses)
			for i, sum := range t.sums {
				if r.emitOperation(maximum, sum, t.value, sum); i == filterTileWidth {
					r.addInteger(t.row, r.getArgument("responseRowBytes"))
				}
				r.emitStore(address{t.row, channel, i % filterTileWidth * responseBytes}, sum)
			}
			for x := 0; x < filterTileWidth; x += 2 {
				for _, offset := range []int{1, filterTileWidth, filterTileWidth + 1} {
					r.emitOperation(add, t.sums[x], t.sums[x], t.sums[x+offset])
				}
				r.emitStore(address{pooled, channel, x / 2 * responseBytes}, t.sums[x])
			}
		})
		r.addImmediate(image, 4*filterTileWidth)
		r.addImmediate(responses, filterTileWidth*responseBytes)
		r.addImmediate(pooled, filterTileWidth/2*responseBytes)
	})
}

// emitFilterBankBackward emits kernel.SumFilterResponses.
func emitFilterBankBackward(r *routine) {
	t, channel := newFilterTile(r), r.allocateRegister()
	image, imageRowBytes := r.loadArgument("image"), r.loadArgument("imageRowBytes")
	responses, rowBytes := r.loadArgument("responses"), r.loadArgument("responseRowBytes")
	addAdjacentLanes := func(left, right vector) {
		r.emitDeinterleave(left, right)
		r.emitOperation(add, left, left, right)
	}
	r.prepareShuffles()
	r.emitLoop("tileCount", func() {
		r.setZeros(t.sums)
		t.visitChannels(channel, func() {
			r.moveRegister(t.row, responses)
			r.addRegister(t.row, channel)
			t.addTaps(r.emitLoad, responseBytes, rowBytes)
		})
		for y, index := range []register{argumentsRegister, imageRowBytes} {
			sums := t.sums[y*filterTileWidth:]
			addAdjacentLanes(sums[0], sums[1])
			addAdjacentLanes(sums[2], sums[3])
			for laneCount := r.getTarget().laneCount; laneCount >= filterTileWidth; laneCount /= 2 {
				addAdjacentLanes(sums[0], sums[2]) // After the first pass, the upper lanes are unused.
			}
			r.loadLanes(t.value, address{base: image, index: index}, filterTileWidth)
			r.emitOperation(add, t.value, t.value, sums[0])
			r.storeLanes(address{base: image, index: index}, t.value, filterTileWidth)
		}
		r.addImmediate(image, 4*filterTileWidth)
		r.addImmediate(responses, filterTileWidth*responseBytes)
	})
}
