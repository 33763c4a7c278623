package kernel

import (
	"fmt"
	"unsafe"
)

// Winograd's algorithm F(4×4, 3×3) computes a tile of 4×4 outputs from 6×6 inputs d and 3×3 weights g with 36 products instead
// of 144, as Aᵀ[(G g Gᵀ) ⊙ (Bᵀ d B)]A. The 36 values of a transformed tile are its spectrum.
const (
	TileSize       = 4
	spectrumSize   = 6
	SpectrumLength = spectrumSize * spectrumSize
)

// Transform maps between square tiles of pixels and their spectra, for each channel.
type Transform int

// The first three transforms compute spectra, and the others pixels.
const (
	InputTransform          Transform = iota // Bᵀ d B
	TileTransform                            // A y Aᵀ
	WeightTransform                          // G g Gᵀ
	OutputTransform                          // Aᵀ m A
	WeightGradientTransform                  // Gᵀ m G
	transformCount
)

// The matrices Bᵀ, A and G for the points 0, ±1, ±2 and infinity.
var (
	inputMatrix = [spectrumSize][]float32{
		{4, 0, -5, 0, 1, 0}, {0, -4, -4, 1, 1, 0}, {0, 4, -4, -1, 1, 0},
		{0, -2, -1, 2, 1, 0}, {0, 2, -1, -2, 1, 0}, {0, 4, 0, -5, 0, 1},
	}
	outputMatrix = [spectrumSize][]float32{{1, 0, 0, 0}, {1, 1, 1, 1}, {1, -1, 1, -1}, {1, 2, 4, 8}, {1, -2, 4, -8}, {0, 0, 0, 1}}
	weightMatrix = [spectrumSize][]float32{
		{1.0 / 4, 0, 0}, {-1.0 / 6, -1.0 / 6, -1.0 / 6}, {-1.0 / 6, 1.0 / 6, -1.0 / 6},
		{1.0 / 24, 1.0 / 12, 1.0 / 6}, {1.0 / 24, -1.0 / 12, 1.0 / 6}, {0, 0, 1},
	}
	transformMatrices = [transformCount]*[spectrumSize][]float32{
		&inputMatrix, &outputMatrix, &weightMatrix, &outputMatrix, &weightMatrix,
	}
)

// GetSide returns the width and height of the transform's tiles in pixels.
func (t Transform) GetSide() int { return len(transformMatrices[t][0]) }

// Tiling locates square tiles of pixels. Its spectra are SpectrumLength matrices, each with a row per tile and a column per
// channel. It is immutable.
type Tiling struct {
	offsets                                     []int32
	side, tileCount, channelCount, pixelsLength int
}

// NewTiling takes the offsets of each tile's side×side pixels, row by row. A pixel with a negative offset is read as zeros and
// never written. channelCount is a multiple of LaneCount.
func NewTiling(offsets []int, side, channelCount int) *Tiling {
	if len(offsets) == 0 || len(offsets)%(side*side) != 0 || channelCount <= 0 || channelCount%LaneCount != 0 {
		panic(fmt.Sprintf("kernel: invalid tiling of %d pixels with side %d and %d channels", len(offsets), side, channelCount))
	}
	checkLength("a pixel of zeros", len(zeros), channelCount)
	t := &Tiling{
		offsets: make([]int32, len(offsets)), side: side, tileCount: len(offsets) / (side * side), channelCount: channelCount,
	}
	for i, offset := range offsets {
		if t.offsets[i] = -1; offset >= 0 {
			t.offsets[i], t.pixelsLength = int32(convertOffset(offset)), max(t.pixelsLength, offset+channelCount)
		}
	}
	return t
}

// CountSpectraValues returns the length of a buffer for spectra whose matrices are stride apart. The transforms use its end
// for intermediate values.
func CountSpectraValues(stride int) int { return SpectrumLength * (stride + LaneCount) }

// Epilogue turns a transformed value v into max(v+bias, Slope*(v+bias)) + AddendScale*addend. Nil slices stand for zeros.
// WeightGradientTransform ignores Biases and Slope.
type Epilogue struct {
	Biases, Addends    []float32
	Slope, AddendScale float32
}

// ComputeSpectra transforms pixels into spectra, whose matrices are stride apart.
func (t *Tiling) ComputeSpectra(transform Transform, spectra []float32, stride int, pixels []float32) {
	t.applyTransform(transform, spectra, stride, pixels, Epilogue{})
}

// ComputePixels transforms spectra, whose matrices are stride apart, into pixels. epilogue.Addends may be pixels.
func (t *Tiling) ComputePixels(transform Transform, pixels, spectra []float32, stride int, epilogue Epilogue) {
	t.applyTransform(transform, spectra, stride, pixels, epilogue)
}

func (t *Tiling) applyTransform(transform Transform, spectra []float32, stride int, pixels []float32, epilogue Epilogue) {
	if t.side != transform.GetSide() {
		panic(fmt.Sprintf("kernel: the tiles have side %d, expected %d", t.side, transform.GetSide()))
	}
	if epilogue.Biases == nil {
		epilogue.Biases = zeros
	}
	checkLength("a matrix of spectra", stride, t.tileCount*t.channelCount)
	checkLength("spectra", len(spectra), CountSpectraValues(stride))
	checkLength("pixels", len(pixels), t.pixelsLength)
	checkLength("biases", len(epilogue.Biases), t.channelCount)
	if epilogue.Addends != nil {
		checkLength("addends", len(epilogue.Addends), t.pixelsLength)
	}
	if active == nil {
		for index := range t.tileCount * t.channelCount {
			t.transformChannel(transform, spectra[index:], stride, pixels, index, &epilogue)
		}
		return
	}
	callRoutine(active.transforms[transform], unsafe.Pointer(&transformArguments{
		spectra: getPointer(spectra), pixels: getPointer(pixels), offsets: getPointer(t.offsets), zeros: getPointer(zeros),
		factors: unsafe.Pointer(&transformFactors), scratch: getPointer(spectra[SpectrumLength*stride:]),
		biases: getPointer(epilogue.Biases), addends: getPointer(epilogue.Addends),
		constants:  unsafe.Pointer(&Constants{epilogue.Slope, epilogue.AddendScale}),
		planeBytes: stride * floatBytes, tileCount: t.tileCount, vectorCount: active.countVectors(t.channelCount),
	}))
}

// transformChannel is the Go reference for one channel of one tile. A spectrum is stored column by column.
func (t *Tiling) transformChannel(transform Transform, spectrum []float32, stride int, pixels []float32, index int, e *Epilogue) {
	matrix, channel := transformMatrices[transform], index%t.channelCount
	offsets := t.offsets[index/t.channelCount*t.side*t.side:][:t.side*t.side]
	var partial [spectrumSize][spectrumSize]float32 // By the pixel's row and the spectrum's column.
	if transform < OutputTransform {
		for i, offset := range offsets {
			for column := 0; column < spectrumSize && offset >= 0; column++ {
				partial[i/t.side][column] += matrix[column][i%t.side] * pixels[int(offset/floatBytes)+channel]
			}
		}
		for i := range SpectrumLength {
			spectrum[i*stride] = 0
			for y, factor := range matrix[i%spectrumSize] {
				spectrum[i*stride] += factor * partial[y][i/spectrumSize]
			}
		}
		return
	}
	for i := range SpectrumLength {
		for y, factor := range matrix[i%spectrumSize] {
			partial[y][i/spectrumSize] += factor * spectrum[i*stride]
		}
	}
	for i, offset := range offsets {
		if offset < 0 {
			continue
		}
		position, value := int(offset/floatBytes)+channel, float32(0)
		for column, sum := range partial[i/t.side] {
			value += matrix[column][i%t.side] * sum
		}
		if transform == OutputTransform {
			value += e.Biases[channel]
			value = max(value, e.Slope*value)
		}
		if e.Addends != nil {
			value += e.AddendScale * e.Addends[position]
		}
		pixels[position] = value
	}
}
