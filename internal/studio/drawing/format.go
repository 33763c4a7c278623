package drawing

import (
	"image"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
	"github.com/sketchmix/sketchmix/internal/model/vectorizer"
)

const (
	// MaxDetail is the SketchFormat.detail that removes no stroke.
	MaxDetail = 100
	// maxRemovedLength is the length of the strokes that detail 0 removes, as a fraction of the sketch's longer side.
	maxRemovedLength = 0.15
)

// CheckFormat refuses an invalid format.
func CheckFormat(format *apiv1.SketchFormat) error {
	switch size := format.GetSize(); {
	case size > MaxSketchSize || (size != 0 && format.GetIsModelFrame()):
		return apiv1.NewInvalidRequest("the sketch size is %d, expected at most %d, and 0 with is_model_frame", size, MaxSketchSize)
	case format.GetIsSvg() && format.GetIsPdf():
		return apiv1.NewInvalidRequest("the format has is_svg and is_pdf, expected at most one of them")
	case format.GetDetail() > MaxDetail:
		return apiv1.NewInvalidRequest("the detail is %d, expected 0 to %d", format.GetDetail(), MaxDetail)
	}
	_, err := selectPage(format.GetPage(), image.Point{})
	return err
}

// getMinLineLength converts the format's detail to model pixels. The square gives the slider more steps among short strokes.
func getMinLineLength(format *apiv1.SketchFormat, modelSize int) float64 {
	if format == nil || format.Detail == nil {
		return 0
	}
	reduction := 1 - float64(format.GetDetail())/MaxDetail
	return reduction * reduction * maxRemovedLength * float64(modelSize)
}

// sketchFile has the properties of a sketch that all formats share.
type sketchFile struct {
	// size is in pixels, which are also the units of the curves.
	size          image.Point
	page          pageSize
	isTransparent bool
	metadata      map[string]string
}

// sketchContent is what a sketch shows, and its provenance.
type sketchContent struct {
	// ink is the model's square, which is aligned with the photo.
	ink         []uint8
	proportions proportion.Parameters
	metadata    map[string]string
}

// encodeSketch sets the file of sketch that format selects.
func encodeSketch(sketch *apiv1.Sketch, content sketchContent, output frame, format *apiv1.SketchFormat) (err error) {
	file := sketchFile{size: output.getSize(), isTransparent: format.GetIsTransparent(), metadata: content.metadata}
	minLineLength := getMinLineLength(format, output.modelSize)
	if file.page, err = selectPage(format.GetPage(), file.size); err != nil {
		return err
	}
	isPNG := !format.GetIsSvg() && !format.GetIsPdf()
	if isPNG && output.size <= output.modelSize && minLineLength == 0 && content.proportions.IsIdentity() {
		sketch.Png, err = addDigestUnlessFailed(file.encodePNG(output.cropInk(content.ink)))
		return err
	}
	vectorize := vectorizer.Vectorize
	if isPNG {
		vectorize = vectorizer.VectorizeForRaster
	}
	curves := output.mapCurves(output.applyProportions(vectorize(content.ink, output.modelSize, minLineLength), content.proportions))
	switch {
	case format.GetIsSvg():
		sketch.Svg = AddDigest(file.encodeSVG(curves))
	case format.GetIsPdf():
		sketch.Pdf, err = addDigestUnlessFailed(file.encodePDF(curves))
	default:
		sketch.Png, err = addDigestUnlessFailed(file.encodePNG(curves.Rasterize(file.size)))
	}
	return err
}

func addDigestUnlessFailed(file []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return AddDigest(file), nil
}
