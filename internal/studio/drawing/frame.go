package drawing

import (
	"cmp"
	"image"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	// MaxSketchSize is the largest side of a sketch in pixels. It fills an A4 page at 375 dpi.
	MaxSketchSize = 4096
	// defaultMaxSketchSize fills a slide.
	defaultMaxSketchSize = 1024
)

// frame maps the model's square, in which the photo is centered, to a sketch of the photo's aspect ratio.
type frame struct {
	modelSize int
	// sourceWidth and sourceHeight are the photo's extent in model pixels.
	sourceWidth, sourceHeight float64
	// size is the sketch's longer side in pixels.
	size int
}

func selectFrame(photo *decoding.Photo, modelSize int, format *apiv1.SketchFormat) frame {
	if format.GetIsModelFrame() {
		return frame{modelSize, float64(modelSize), float64(modelSize), modelSize}
	}
	photoSize := max(photo.Width, photo.Height)
	convertLength := func(length int) float64 { return float64(length*modelSize) / float64(photoSize) }
	size := cmp.Or(int(format.GetSize()), max(modelSize, min(photoSize, defaultMaxSketchSize)))
	return frame{modelSize, convertLength(photo.Width), convertLength(photo.Height), size}
}

func (f frame) getScale() float64 { return float64(f.size) / float64(f.modelSize) }

// getSize returns the sketch's width and height in pixels.
func (f frame) getSize() image.Point {
	convertLength := func(length float64) int { return max(1, int(math.Round(length*f.getScale()))) }
	return image.Pt(convertLength(f.sourceWidth), convertLength(f.sourceHeight))
}

// mapCurves converts curves from the model's pixels to the sketch's. Both have the same center.
func (f frame) mapCurves(curves curve.Drawing) curve.Drawing {
	size := f.getSize()
	return curves.Transform(f.getScale(), curve.Point{X: float64(size.X-f.size) / 2, Y: float64(size.Y-f.size) / 2})
}

// cropInk returns the frame's part of the model's ink, which must have at least the frame's size. An odd margin puts each pixel of
// the sketch between two of the square's.
func (f frame) cropInk(ink []uint8) *image.Alpha {
	if f.size < f.modelSize {
		ink = plane.EncodeBytes(plane.DecodeBytes(ink, f.modelSize)[0].Resize(f.size, f.size))
	}
	size := f.getSize()
	output := image.NewAlpha(image.Rectangle{Max: size})
	marginX, marginY := f.size-size.X, f.size-size.Y
	for y := range size.Y {
		first, second := ink[(y+marginY/2)*f.size+marginX/2:], ink[(y+(marginY+1)/2)*f.size+(marginX+1)/2:]
		for x := range size.X {
			output.Pix[y*size.X+x] = uint8((int(first[x]) + int(second[x])) / 2)
		}
	}
	return output
}
