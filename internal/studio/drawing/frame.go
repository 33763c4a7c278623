package drawing

import (
	"cmp"
	"image"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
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

// inkSample is a pixel's ink, with the least and the most ink around it.
type inkSample struct{ value, minimum, maximum float32 }

func (t *cubicTaps) interpolateSamples(samples []inkSample, stride int) (sum inkSample) {
	for i, weight := range t.weights {
		sample := samples[t.indexes[i]*stride]
		sum = inkSample{sum.value + weight*sample.value, sum.minimum + weight*sample.minimum, sum.maximum + weight*sample.maximum}
	}
	return sum
}

func measureNeighborhood(ink []uint8, size, x, y int) inkSample {
	minimum, maximum := uint8(math.MaxUint8), uint8(0)
	for row := max(y-1, 0); row < min(y+2, size); row++ {
		for _, value := range ink[row*size+max(x-1, 0) : row*size+min(x+2, size)] {
			minimum, maximum = min(minimum, value), max(maximum, value)
		}
	}
	// A model pixel is a mean over its area, and interpolating such means fades thin lines. This restores their contrast.
	const sharpening = 0.1
	neighborSum := float32(ink[y*size+max(x-1, 0)]) + float32(ink[y*size+min(x+1, size-1)]) +
		float32(ink[max(y-1, 0)*size+x]) + float32(ink[min(y+1, size-1)*size+x])
	return inkSample{(1+4*sharpening)*float32(ink[y*size+x]) - sharpening*neighborSum, float32(minimum), float32(maximum)}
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
	columnTaps, rowTaps := computeTaps(width, f.sourceWidth, f.modelSize), computeTaps(height, f.sourceHeight, f.modelSize)
	source, widened := make([]inkSample, f.modelSize), make([]inkSample, f.modelSize*width)
	for y := range f.modelSize {
		for x := range source {
			source[x] = measureNeighborhood(ink, f.modelSize, x, y)
		}
		for x := range columnTaps {
			widened[y*width+x] = columnTaps[x].interpolateSamples(source, 1)
		}
	}
	gain := float32(max(1, f.getScale()/edgeWidthPixels))
	for y := range rowTaps {
		for x := range width {
			sample := rowTaps[y].interpolateSamples(widened[x:], width)
			middle := (sample.minimum + sample.maximum) / 2
			value := int(middle + (sample.value-middle)*gain + 0.5)
			output.Pix[y*width+x] = uint8(max(min(max(value, int(sample.minimum+0.5)), int(sample.maximum+0.5), math.MaxUint8), 0))
		}
	}
	return output
}
