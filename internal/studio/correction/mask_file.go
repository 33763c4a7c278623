package correction

import (
	"context"
	"errors"
	"fmt"
	"image"
	"image/color"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// ReadMaskFile returns the Correction.marks of an image file, which is one of:
//
//   - a full mask: a white garment on black, or an opaque garment on transparency, such as a cut-out of the photo;
//   - green strokes on the garment and red ones on the backdrop: on transparency, on a gray, white or black canvas, or on the photo;
//   - white strokes on the garment and black ones on the backdrop: on transparency or on gray.
func ReadMaskFile(ctx context.Context, maskFile, photoFile []byte) ([]byte, error) {
	maskSize, err := decoding.ReadDisplayedSize(maskFile)
	if err != nil {
		return nil, fmt.Errorf("the mask cannot be read: %w", err)
	}
	photoSize, err := decoding.ReadDisplayedSize(photoFile)
	if err == nil {
		err = checkAspectRatio(maskSize, photoSize)
	}
	if err != nil {
		return nil, err
	}
	size := min(MaxMarksSize, max(maskSize.X, maskSize.Y))
	var file maskImage
	if file.mask, err = decoding.DecodeLayer(ctx, maskFile, size); err != nil {
		return nil, fmt.Errorf("the mask cannot be read: %w", err)
	}
	if file.photo, err = decoding.DecodeLayer(ctx, photoFile, size); err != nil {
		return nil, err
	}
	marks, err := file.interpretPixels()
	if err != nil {
		return nil, err
	}
	return encodeMarks(marks)
}

// maskImage is a mask file and its photo at one size.
type maskImage struct{ mask, photo *image.NRGBA }

// A pixelTest takes a pixel of the mask and the photo's pixel under it.
type pixelTest func(pixel, under color.NRGBA) bool

const (
	// minStrokeAlpha admits a translucent brush, and a thin stroke after the reduction.
	minStrokeAlpha = 40
	// maxNoise is the difference that compression, resampling and a color profile cause in a channel.
	maxNoise = 40
	// minShare of the pixels is more than stray ones, and minMajority of them is all but edges.
	minShare, minMajority = 0.002, 0.8
)

func isVisible(pixel, _ color.NRGBA) bool { return pixel.A >= minStrokeAlpha }
func isOpaque(pixel, _ color.NRGBA) bool  { return pixel.A >= 128 }
func isLight(pixel, _ color.NRGBA) bool   { return pixel.G >= 128 }

func isNeutral(pixel, _ color.NRGBA) bool {
	return max(pixel.R, pixel.G, pixel.B)-min(pixel.R, pixel.G, pixel.B) <= maxNoise
}

func isWhite(pixel, _ color.NRGBA) bool { return min(pixel.R, pixel.G, pixel.B) >= 255-maxNoise }
func isBlack(pixel, _ color.NRGBA) bool { return max(pixel.R, pixel.G, pixel.B) <= maxNoise }
func isGreen(pixel, _ color.NRGBA) bool { return int(pixel.G)-int(max(pixel.R, pixel.B)) > maxNoise }

func isRed(pixel, _ color.NRGBA) bool {
	excess := int(pixel.R) - int(max(pixel.G, pixel.B))
	return excess > maxNoise && excess > int(pixel.G)-int(pixel.B) // Otherwise it is orange.
}

func isUnpainted(pixel, under color.NRGBA) bool {
	isNear := func(first, second uint8) bool { return max(first, second)-min(first, second) <= maxNoise }
	return isNear(pixel.R, under.R) && isNear(pixel.G, under.G) && isNear(pixel.B, under.B)
}

// selectPixels returns the mask of the pixels that pass all tests.
func (m maskImage) selectPixels(tests ...pixelTest) plane.Plane {
	last := m.photo.Rect.Max.Sub(image.Pt(1, 1)) // Rounding can make the photo one pixel smaller.
	return plane.Generate(m.mask.Rect.Dx(), m.mask.Rect.Dy(), func(x, y int) float32 {
		pixel, under := m.mask.NRGBAAt(x, y), m.photo.NRGBAAt(min(x, last.X), min(y, last.Y))
		return plane.ConvertBool(!slices.ContainsFunc(tests, func(test pixelTest) bool { return !test(pixel, under) }))
	})
}

func (m maskImage) measureShare(tests ...pixelTest) float32 {
	return m.selectPixels(tests...).ComputeMean()
}

var errUnknownColors = errors.New("the mask's colors are ambiguous; paint the garment white on black, " +
	"or draw green strokes on the garment and red ones on the backdrop")

func (m maskImage) interpretPixels() (*image.Paletted, error) {
	if m.measureShare(isVisible) < 1-minShare {
		return m.interpretTransparentLayer()
	}
	green, red := m.selectPixels(isGreen), m.selectPixels(isRed)
	whiteShare, blackShare, neutralShare := m.measureShare(isWhite), m.measureShare(isBlack), m.measureShare(isNeutral)
	canvasShare := m.measureCanvasShare()
	// The photo of a white garment on black resembles its mask, so only the other pixels show that the file is a copy of the photo.
	isMidtone := func(pixel, under color.NRGBA) bool { return !isWhite(pixel, under) && !isBlack(pixel, under) }
	midtoneShare := 1 - whiteShare - blackShare
	const minPhotoShare, minCanvasShare = 0.1, 0.03
	isPhoto := m.measureShare(isUnpainted) > minMajority && m.measureShare(isUnpainted, isMidtone) > minPhotoShare
	switch {
	case isPhoto && (canvasShare < minMajority*midtoneShare || m.measureShare(isUnpainted) > 1-minShare):
		return m.interpretPaintedPhoto()
	case isOnlyPaint(green, red, m.selectPixels(isNeutral).Invert()):
		if isSolid(m.selectPixels(isWhite)) && isSolid(m.selectPixels(isBlack)) {
			return nil, errUnknownColors // A full mask with colored strokes.
		}
		return combineColoredStrokes(green, red)
	case neutralShare < 1-minShare || green.ComputeMean()+red.ComputeMean() > 0:
		return nil, errUnknownColors
	case canvasShare > minCanvasShare && canvasShare > midtoneShare/2:
		if whiteShare == 0 {
			return nil, errUnknownColors // A gray garment on black, or black strokes on gray.
		}
		return combineStrokes(m.selectPixels(isWhite), m.selectPixels(isBlack))
	case whiteShare+blackShare < 0.5:
		return nil, errUnknownColors
	}
	return convertFullMask(m.selectPixels(isLight), "white")
}

// measureCanvasShare returns the share of the most frequent gray. The grays of a feathered edge are spread over all levels.
func (m maskImage) measureCanvasShare() float32 {
	const toleranceLevels = 2
	var counts [256]int
	for offset := 1; offset < len(m.mask.Pix); offset += 4 {
		counts[m.mask.Pix[offset]]++
	}
	grays := counts[maxNoise+1 : 255-maxNoise]
	level := maxNoise + 1 + slices.Index(grays, slices.Max(grays))
	return m.measureShare(isNeutral, func(pixel, _ color.NRGBA) bool {
		return max(int(pixel.G)-level, level-int(pixel.G)) <= toleranceLevels
	})
}

func (m maskImage) interpretTransparentLayer() (*image.Paletted, error) {
	visible, opaque := m.selectPixels(isVisible), m.selectPixels(isOpaque)
	isMostly := func(first, second plane.Plane) bool {
		return first.ComputeMean()+second.ComputeMean() > minMajority*visible.ComputeMean()
	}
	green, red := m.selectPixels(isVisible, isGreen), m.selectPixels(isVisible, isRed)
	white, black := m.selectPixels(isVisible, isWhite), m.selectPixels(isVisible, isBlack)
	isSilhouette := isSolid(opaque)
	hasBothTones := min(white.ComputeMean(), black.ComputeMean()) > minShare*visible.ComputeMean()
	switch {
	case visible.ComputeMean() == 0:
		return nil, errors.New("the mask is fully transparent")
	case isSilhouette && m.measureShare(isOpaque, isUnpainted) > minMajority*opaque.ComputeMean():
		return convertFullMask(opaque, "opaque")
	case isMostly(green, red):
		return combineColoredStrokes(green, red)
	case isMostly(white, black) && (hasBothTones || !isSilhouette):
		return combineStrokes(white, black)
	case isSilhouette:
		return convertFullMask(opaque, "opaque")
	}
	return nil, errUnknownColors
}

func (m maskImage) interpretPaintedPhoto() (*image.Paletted, error) {
	// Paint is greener or redder than the photo is anywhere near it. That excludes the colors that compression and resampling spread,
	// and the edge of a green stroke on a red garment.
	const neighborhoodRadius = 2
	selectPaint := func(isColor pixelTest, sign float32) plane.Plane {
		measureHue := func(source *image.NRGBA) plane.Plane {
			return plane.Generate(source.Rect.Dx(), source.Rect.Dy(), func(x, y int) float32 {
				return sign * (float32(source.NRGBAAt(x, y).G) - float32(source.NRGBAAt(x, y).R))
			})
		}
		hues, limits := measureHue(m.mask), measureHue(m.photo)
		for range neighborhoodRadius {
			widened := plane.New(limits.Width, limits.Height)
			limits.ReduceNeighborhoods(kernel.Maximum, widened.Values)
			limits = widened
		}
		return removeSpecks(m.selectPixels(isColor).MultiplyValues(plane.Generate(hues.Width, hues.Height, func(x, y int) float32 {
			return plane.ConvertBool(hues.GetPixel(x, y) > limits.GetPixel(x, y)+maxNoise)
		})))
	}
	green, red := selectPaint(isGreen, 1), selectPaint(isRed, -1)
	// Resampling also changes the photo's own edges, but only in thin lines.
	if !isOnlyPaint(green, red, m.selectPixels(isUnpainted).Invert().Erode(1)) {
		return nil, errors.New("the mask is a copy of the photo, expected only green strokes on its garment and red ones on its backdrop")
	}
	return combineColoredStrokes(green, red)
}

// isOnlyPaint reports whether there is some green or red, and hardly any other paint beyond their edges.
func isOnlyPaint(green, red, painted plane.Plane) bool {
	const edgeWidth = 4
	colored := green.CombineValues(red, func(first, second float32) float32 { return first + second })
	return removeSpecks(painted.MultiplyValues(colored.Dilate(edgeWidth).Invert())).ComputeMean() < (1-minMajority)*colored.ComputeMean()
}

func removeSpecks(mask plane.Plane) plane.Plane {
	const minAreaShare = 5e-5
	for _, component := range mask.FindComponents() {
		if float64(len(component)) < minAreaShare*float64(len(mask.Values)) {
			for _, index := range component {
				mask.Values[index] = 0
			}
		}
	}
	return mask
}

// isSolid reports whether mask has the thickness of a garment, and not that of strokes.
func isSolid(mask plane.Plane) bool {
	// A garment's area is 6 to 25 times the square of its largest inscribed radius. A stroke's is twice its length in radii.
	const minRadiusShare, maxAreaRatio = 0.03, 35
	radius := slices.Max(mask.Invert().ComputeDistances().Values)
	return radius >= minRadiusShare*float32(max(mask.Width, mask.Height)) &&
		mask.ComputeMean()*float32(len(mask.Values)) <= maxAreaRatio*radius*radius
}

// combineColoredStrokes refuses green and red areas that may as well be a full mask in those colors, which means the opposite.
func combineColoredStrokes(green, red plane.Plane) (*image.Paletted, error) {
	const minGarmentShare = 0.01 // A smaller solid area is the dab of a brush.
	const advice = "; paint the garment white on black, or draw green strokes on the garment and red ones on the backdrop"
	largestRed := red.KeepLargeComponents(1)
	isRedSilhouette := largestRed.ComputeMean() >= minGarmentShare && red.ComputeBorderMedian() == 0 && isSolid(largestRed)
	switch {
	case green.ComputeBorderMedian() > 0:
		return nil, errors.New("most of the mask's border is green, which means garment" + advice)
	case isRedSilhouette && green.MultiplyValues(red.FillHoles(math.MaxInt).Invert()).ComputeMean() == 0: // Green inside it may be a print.
		return nil, errors.New("the mask's solid red area may be the garment, but red means backdrop" + advice)
	}
	return combineStrokes(green, red)
}

func combineStrokes(garment, backdrop plane.Plane) (*image.Paletted, error) {
	return generateMarks(image.Pt(garment.Width, garment.Height), func(x, y int) uint8 {
		return garmentMark*uint8(garment.GetPixel(x, y)) + backdropMark*uint8(backdrop.GetPixel(x, y))
	}), nil
}

// convertFullMask takes the pixels that have the garment's appearance.
func convertFullMask(garment plane.Plane, appearance string) (*image.Paletted, error) {
	switch share := garment.ComputeMean(); {
	case share == 0 || share == 1:
		return nil, errors.New("the mask has only one color, expected a white garment on black")
	case garment.ComputeBorderMedian() > 0:
		return nil, fmt.Errorf("most of the mask's border is %s, which means garment; invert the mask, "+
			"or draw green strokes on the garment and red ones on the backdrop", appearance)
	case !isSolid(garment):
		return nil, fmt.Errorf("the mask's %s area is so thin that it may be strokes or the whole garment; "+
			"draw the garment green and the backdrop red", appearance)
	}
	return combineStrokes(garment, garment.Invert())
}
