package drawing

import (
	"cmp"
	"image"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/nn"
	"github.com/sketchmix/sketchmix/internal/nn/kernel"
)

const (
	// MaxSketchSize is the largest side of a sketch in pixels. It fills an A4 page at 350 dpi.
	MaxSketchSize = 4096
	// defaultMaxSketchSize fills a slide. More pixels add no detail to a model of up to 512.
	defaultMaxSketchSize = 1024
	// edgeWidthPixels is the width of a stroke's edge in an enlarged sketch. A narrower edge looks jagged.
	edgeWidthPixels = 2
)

// frame maps the model's square, in which the photo is centered, to a sketch of the photo's aspect ratio.
type frame struct {
	modelSize int
	// sourceWidth and sourceHeight are the photo's extent in model pixels.
	sourceWidth, sourceHeight float64
	// size is the sketch's longer side in pixels. It is at least modelSize.
	size int
}

func selectFrame(photo *dataset.Photo, modelSize int, format *apiv1.SketchFormat) frame {
	if format.GetIsModelFrame() {
		return frame{modelSize, float64(modelSize), float64(modelSize), modelSize}
	}
	photoSize := max(photo.Width, photo.Height)
	convertLength := func(length int) float64 { return float64(length*modelSize) / float64(photoSize) }
	size := cmp.Or(int(format.GetSize()), min(photoSize, defaultMaxSketchSize))
	return frame{modelSize, convertLength(photo.Width), convertLength(photo.Height), max(size, modelSize)}
}

func (f frame) getScale() float64 { return float64(f.size) / float64(f.modelSize) }

func (f frame) getBounds() image.Rectangle {
	convertLength := func(length float64) int { return max(1, int(math.Round(length*f.getScale()))) }
	return image.Rect(0, 0, convertLength(f.sourceWidth), convertLength(f.sourceHeight))
}

// cubicTaps are the Catmull-Rom weights of the four model pixels around one output coordinate.
type cubicTaps struct {
	indexes [4]int
	weights [4]float32
}

func computeTaps(outputLength int, sourceLength float64, modelSize int) []cubicTaps {
	taps := make([]cubicTaps, outputLength)
	for i := range taps {
		center := (float64(modelSize)-sourceLength)/2 + (float64(i)+0.5)*sourceLength/float64(outputLength) - 0.5
		first, t := int(math.Floor(center))-1, float32(center-math.Floor(center))
		taps[i].weights = [4]float32{((2-t)*t - 1) * t / 2, ((3*t-5)*t*t + 2) / 2, ((4-3*t)*t + 1) * t / 2, (t - 1) * t * t / 2}
		for offset := range 4 {
			taps[i].indexes[offset] = min(max(first+offset, 0), modelSize-1)
		}
	}
	return taps
}

// interpolateRows sets result to the weighted sum of four rows of matrix, whose rows have the length of result.
func (t *cubicTaps) interpolateRows(result, matrix []float32) {
	getRow := func(i int) []float32 { return matrix[t.indexes[i]*len(result):] }
	kernel.ApplyFlat(kernel.CombineFour, t.weights, result, getRow(0), getRow(1), getRow(2), getRow(3))
}

// sharpenInk restores the contrast of thin lines. A model pixel is a mean over its area, and interpolating such means fades them.
func sharpenInk(result []float32, ink plane.Plane) {
	const sharpening = 0.1
	padded := make([]float32, ink.Width+2)
	for y := range ink.Height {
		row, sums := ink.GetRow(y), result[y*ink.Width:][:ink.Width]
		copy(padded[1:], row)
		padded[0], padded[ink.Width+1] = row[0], row[ink.Width-1]
		kernel.ApplyFlat(kernel.CombineFour, kernel.Constants{1, 1, 1, 1},
			sums, padded, padded[2:], ink.GetRow(max(y-1, 0)), ink.GetRow(min(y+1, ink.Height-1)))
		nn.CombineValues(sums, row, 1+4*sharpening, sums, -sharpening)
	}
}

// widenInk returns modelSize rows of width pixels of the sharpened ink, and of the least and the most ink around each pixel.
func (f frame) widenInk(tape *nn.Tape, ink []uint8, width int) (values, minima, maxima []float32) {
	size, taps := f.modelSize, computeTaps(width, f.sourceWidth, f.modelSize)
	allocateRows := func(count int) []float32 { return tape.NewInput(nn.NewShape(1, count, size, 1)).Values }
	// Only rows are interpolated in vectors, so this works on the transposed image.
	source := plane.Plane{Width: size, Height: size, Values: allocateRows(size)}
	scratch, columns := allocateRows(size), allocateRows(width)
	kernel.ConvertBytes(scratch, ink, 1, 0)
	kernel.Transpose(source.Values, scratch, size, size, size)
	widenScratch := func() []float32 {
		for x := range taps {
			taps[x].interpolateRows(columns[x*size:][:size], scratch)
		}
		widened := allocateRows(width)
		kernel.Transpose(widened, columns, width, size, width)
		return widened
	}
	sharpenInk(scratch, source)
	values = widenScratch()
	source.ReduceNeighborhoods(kernel.Minimum, scratch)
	minima = widenScratch()
	source.ReduceNeighborhoods(kernel.Maximum, scratch)
	return values, minima, widenScratch()
}

// enlargeInk returns the frame's part of the model's ink. Interpolation alone would blur each stroke, so each edge is made
// steeper between the tones on its two sides. Even tones stay as they are.
func (f frame) enlargeInk(ink []uint8) *image.Alpha {
	output := image.NewAlpha(f.getBounds())
	width, height := output.Rect.Dx(), output.Rect.Dy()
	if width == f.modelSize && height == f.modelSize {
		copy(output.Pix, ink)
		return output
	}
	tape := network.AcquireTape()
	defer network.ReleaseTape(tape)
	values, minima, maxima := f.widenInk(tape, ink, width)
	gain := float32(max(1, f.getScale()/edgeWidthPixels))
	row, low, high := nn.NewFloats(width), nn.NewFloats(width), nn.NewFloats(width)
	for y, taps := range computeTaps(height, f.sourceHeight, f.modelSize) {
		taps.interpolateRows(row, values)
		taps.interpolateRows(low, minima)
		taps.interpolateRows(high, maxima)
		// The distance from the middle of low and high grows by the factor gain.
		kernel.ApplyFlat(kernel.CombineFour, kernel.Constants{gain, (1 - gain) / 2, (1 - gain) / 2}, row, row, low, high, high)
		kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, row, row, low)
		kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, row, row, high)
		kernel.ApplyFlat(kernel.Clamp, kernel.Constants{0, math.MaxUint8}, row, row)
		pixels := output.Pix[y*width:][:len(row)]
		for x, value := range row {
			pixels[x] = uint8(value + 0.5)
		}
	}
	return output
}
