package kernel

import (
	"fmt"
	"unsafe"
)

const (
	maxBlurTapCount = 5
	maxBlurHeight   = 128 // That of the largest model's embeddings.
)

// Blur is a separable filter of one image, with its own taps for each channel and zeros beyond the border.
type Blur struct {
	Height, Width, ChannelCount int
	// Taps[i*ChannelCount+channel] weighs the pixel at the offset i - Center, along both axes.
	Taps   []float32
	Center int
}

// IsVectorized reports whether Apply runs in assembly. Otherwise it is much slower than a sum of shifted images.
func (b *Blur) IsVectorized() bool {
	tapCount := len(b.Taps) / b.ChannelCount
	return active != nil && b.ChannelCount%LaneCount == 0 && tapCount >= 2 && tapCount <= min(maxBlurTapCount, b.Width) &&
		b.Center >= 0 && b.Center < tapCount && b.Height <= maxBlurHeight && b.Width*b.ChannelCount <= len(zeros)
}

// Apply adds the filtered source to result if accumulates is set, and otherwise overwrites result.
func (b *Blur) Apply(result, source []float32, accumulates bool) {
	tapCount, rowLength := len(b.Taps)/b.ChannelCount, b.Width*b.ChannelCount
	checkLength("an image", min(len(result), len(source)), b.Height*rowLength)
	if b.IsVectorized() {
		var rowOffsets [maxBlurHeight + maxBlurTapCount]int32
		for i := range b.Height + tapCount {
			if rowOffsets[i] = int32((i - b.Center) * rowLength * floatBytes); i-b.Center >= b.Height {
				rowOffsets[i] = -1
			}
		}
		lookahead := tapCount - 1 - b.Center
		callRoutine(active.blurs[tapCount], unsafe.Pointer(&blurArguments{
			result: getPointer(result), source: getPointer(source), taps: getPointer(b.Taps), zeros: getPointer(zeros),
			rowOffsets: unsafe.Pointer(&rowOffsets), rowCount: b.Height, vectorCount: active.countVectors(b.ChannelCount),
			pixelBytes: b.ChannelCount * floatBytes, rowBytes: rowLength * floatBytes,
			stepCount: b.Width - lookahead, lookahead: lookahead, accumulates: convertFlag(accumulates),
		}))
		return
	}
	for index := range b.Height * rowLength {
		if !accumulates {
			result[index] = 0
		}
		top, left, channel := index/rowLength-b.Center, index%rowLength/b.ChannelCount-b.Center, index%b.ChannelCount
		for y := max(top, 0); y < min(top+tapCount, b.Height); y++ {
			for x := max(left, 0); x < min(left+tapCount, b.Width); x++ {
				weight := b.Taps[(y-top)*b.ChannelCount+channel] * b.Taps[(x-left)*b.ChannelCount+channel]
				result[index] += weight * source[y*rowLength+x*b.ChannelCount+channel]
			}
		}
	}
}

// A filter bank has LaneCount filters of FilterSize×FilterSize taps for images of one channel. Its functions compute two rows
// of pixels, whose width is a multiple of FilterTileWidth. They read FilterSize-1 further rows and columns.
const (
	FilterSize      = 5
	FilterTileWidth = 4
)

func checkFilterBank(image, responses Operand, weights []float32, width, imageMargin, responseMargin int) {
	if width <= 0 || width%FilterTileWidth != 0 || image.RowStride|responses.RowStride < 0 {
		panic(fmt.Sprintf("kernel: invalid filter bank of width %d with strides %d and %d",
			width, image.RowStride, responses.RowStride))
	}
	checkLength("image", len(image.Values), (1+imageMargin)*image.RowStride+width+imageMargin)
	checkLength("responses", len(responses.Values), (1+responseMargin)*responses.RowStride+(width+responseMargin)*LaneCount)
	checkLength("weights", len(weights), FilterSize*FilterSize*LaneCount)
}

// ApplyFilterBank sets responses to the positive part of the cross-correlations plus biases, and pooled to their 2×2 sums.
func ApplyFilterBank(pooled []float32, responses, image Operand, weights, biases []float32, width int) {
	checkFilterBank(image, responses, weights, width, FilterSize-1, 0)
	checkLength("pooled", len(pooled), width/2*LaneCount)
	checkLength("biases", len(biases), LaneCount)
	if active != nil {
		callRoutine(active.filterBank, unsafe.Pointer(&filterBankArguments{
			image: getPointer(image.Values), responses: getPointer(responses.Values), weights: getPointer(weights),
			biases: getPointer(biases), pooled: getPointer(pooled), tileCount: width / FilterTileWidth,
			imageRowBytes: image.RowStride * floatBytes, responseRowBytes: responses.RowStride * floatBytes,
		}))
		return
	}
	clear(pooled[:width/2*LaneCount])
	for index := range 2 * width * LaneCount {
		y, x, channel := index/LaneCount/width, index/LaneCount%width, index%LaneCount
		sum := biases[channel]
		for tap := range FilterSize * FilterSize {
			sum += image.Values[(y+tap/FilterSize)*image.RowStride+x+tap%FilterSize] * weights[tap*LaneCount+channel]
		}
		responses.Values[y*responses.RowStride+x*LaneCount+channel] = max(sum, 0)
		pooled[x/2*LaneCount+channel] += max(sum, 0)
	}
}

// SumFilterResponses adds the cross-correlation of responses with weights, summed over the channels, to image. With mirrored
// weights, that is the gradient of the image.
func SumFilterResponses(image, responses Operand, weights []float32, width int) {
	checkFilterBank(image, responses, weights, width, 0, FilterSize-1)
	if active != nil {
		callRoutine(active.filterBankBackward, unsafe.Pointer(&filterBankArguments{
			image: getPointer(image.Values), responses: getPointer(responses.Values), weights: getPointer(weights),
			imageRowBytes: image.RowStride * floatBytes, responseRowBytes: responses.RowStride * floatBytes,
			tileCount: width / FilterTileWidth,
		}))
		return
	}
	for index := range 2 * width {
		y, x := index/width, index%width
		for i, weight := range weights[:FilterSize*FilterSize*LaneCount] {
			const rowLength = FilterSize * LaneCount
			image.Values[y*image.RowStride+x] += weight * responses.Values[(y+i/rowLength)*responses.RowStride+x*LaneCount+i%rowLength]
		}
	}
}
