package kernel

import "unsafe"

// Gather sets lane i of pixel (y, x) of plane to images[i][y*imageRowStride + x]·scale.
func Gather[Element uint8 | float32](plane []Vector, images *[LaneCount][]Element, imageRowStride int, scale float32, shape Shape) {
	if !canTranspose(shape) {
		visitImagePixels(plane, images, imageRowStride, shape, func(lane *float32, pixel *Element) { *lane = float32(*pixel) * scale })
		return
	}
	index := active.gatherFloats
	if unsafe.Sizeof(images[0][0]) == 1 {
		index = active.gatherBytes
	}
	transposeBlocks(index, plane, images, imageRowStride, scale, shape)
}

// ScatterAdd adds lane i of pixel (y, x) of plane, times scale, to images[i][y*imageRowStride + x]. Images may overlap.
func ScatterAdd(images *[LaneCount][]float32, plane []Vector, imageRowStride int, scale float32, shape Shape) {
	if !canTranspose(shape) {
		visitImagePixels(plane, images, imageRowStride, shape, func(lane, pixel *float32) { *pixel += *lane * scale })
		return
	}
	transposeBlocks(active.scatterAdd, plane, images, imageRowStride, scale, shape)
}

func canTranspose(shape Shape) bool { return active != nil && shape.ColumnCount%active.laneCount == 0 }

func transposeBlocks[Element uint8 | float32](index routine, plane []Vector, images *[LaneCount][]Element, imageRowStride int, scale float32, shape Shape) {
	shape.checkOperands([][]Vector{plane})
	for _, image := range images {
		checkStrides("an image", len(image), shape.RowCount, imageRowStride, shape.ColumnCount, 1)
	}
	arguments := transposeArguments{scale: unsafe.Pointer(&scale)}
	for y := range shape.RowCount {
		for x := 0; x < shape.ColumnCount; x += active.laneCount {
			arguments.offsetBytes = (y*imageRowStride + x) * int(unsafe.Sizeof(images[0][0]))
			for lane := 0; lane < LaneCount; lane += active.laneCount {
				arguments.images, arguments.vectors = unsafe.Pointer(&images[lane]), unsafe.Pointer(&plane[y*shape.RowStride+x][lane])
				callRoutine(index, unsafe.Pointer(&arguments))
			}
		}
	}
}
