package nn

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// Hartley is the orthonormal two-dimensional Hartley transform, a real form of the Fourier transform that is its own inverse.
// It is not safe for concurrent use.
type Hartley struct {
	size, stride int
	// The matrices have stride×stride values, of which those beyond size are zeros.
	basis, input, rows, separable []float32
	product                       *kernel.MatrixProduct
}

// NewHartley returns the transform of size×size values.
func NewHartley(size int) *Hartley {
	stride := roundUpToLanes(size)
	h := &Hartley{
		size: size, stride: stride,
		basis: NewFloats(stride * stride), input: NewFloats(stride * stride),
		rows: NewFloats(stride * stride), separable: NewFloats(stride * stride),
		product: kernel.NewMatrixProduct(kernel.MatrixShape{RowCount: stride, TermCount: stride, ColumnCount: stride, BatchSize: 1}),
	}
	for i := range size * size {
		sine, cosine := math.Sincos(2 * math.Pi * float64(i/size*(i%size)) / float64(size))
		h.basis[i/size*stride+i%size] = float32((sine + cosine) / math.Sqrt(float64(2*size)))
	}
	return h
}

// TransformImage sets result to the transform of image. Both are squares of at most size×size values: a smaller image is padded
// with zeros, and a smaller result is cropped. They may be the same slice.
func (h *Hartley) TransformImage(result, image []float32) {
	getSide := func(values []float32) int { return int(math.Sqrt(float64(len(values)))) }
	imageSide, resultSide := getSide(image), getSide(result)
	clear(h.input)
	for y := range imageSide {
		copy(h.input[y*h.stride:], image[y*imageSide:][:imageSide])
	}
	h.product.Compute(h.rows, h.input, h.basis)
	h.product.Compute(h.separable, h.basis, h.rows)
	// With cas = cos + sin, 2·cas(a+b) = cas(a)·cas(b) + cas(-a)·cas(b) + cas(a)·cas(-b) - cas(-a)·cas(-b).
	for y := range resultSide {
		row, mirrored := h.separable[y*h.stride:][:h.size], h.separable[(h.size-y)%h.size*h.stride:][:h.size]
		output := result[y*resultSide:][:resultSide]
		output[0] = 2 * row[0]
		for x := 1; x < len(output); x++ {
			output[x] = row[x] + mirrored[x] + row[h.size-x] - mirrored[h.size-x]
		}
	}
}
