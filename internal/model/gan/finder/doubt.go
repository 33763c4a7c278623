package finder

import (
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// maxCertainUncertainty is the result of measureUncertainty above which most masks of real photos are wrong.
const maxCertainUncertainty = 0.4

// measureUncertainty returns the area whose logits are within uncertainLogit of 0, relative to the garment's.
func measureUncertainty(logits plane.Plane) float32 {
	isUncertain := logits.MapValues(func(logit float32) float32 { return plane.ConvertBool(max(logit, -logit) < uncertainLogit) })
	return isUncertain.ComputeMean() / (logits.SelectAbove(0).ComputeMean() + 1e-9)
}

// DescribeDoubt returns why the mask of a square RGB photo may be wrong, or "".
func (f *Finder) DescribeDoubt(photo []uint8) string {
	channels := plane.DecodeBytes(photo, int(math.Sqrt(float64(len(photo)/3))))
	reduced := resizePhoto(channels)
	logits, mayBeMotif := f.findReducedLogits(channels, reduced)
	mask := RemoveFragments(logits.SelectAbove(0))
	switch {
	case isRectangleInMargin(reduced, mask):
		return "the garment is drawn as a rectangle; if the photo has a plain margin around its picture, crop that margin"
	case mayBeMotif:
		return "the photo is taken as a picture with a plain margin, and may be a rectangular garment with a motif"
	case hasHead(reduced, mask):
		return "the outline seems to include a person or a hanger"
	case measureUncertainty(logits) > maxCertainUncertainty:
		return "the garment is hard to tell from its backdrop"
	}
	return ""
}

// hasHead reports whether the top of mask is a narrow part with much of a skin's or a wood's color, which the part below it lacks.
func hasHead(photo []plane.Plane, mask plane.Plane) bool {
	// A head is narrower than maxWidthShare of the widest row, and at least minHeightShare of that width high.
	const maxWidthShare, minHeightShare, minSkinShare, minSkinExcess = 0.55, 0.14, 0.2, 0.15
	widths, bounds := make([]float32, Size), mask.FindBounds()
	for index, value := range mask.Values {
		widths[index/Size] += value
	}
	maxWidth := slices.Max(widths)
	shoulderY := slices.IndexFunc(widths, func(width float32) bool { return width >= maxWidthShare*maxWidth })
	if bounds.Empty() || float32(shoulderY-bounds.Min.Y) < minHeightShare*maxWidth {
		return false
	}
	lab := ConvertToLab(photo)
	isSkin := plane.Generate(Size, Size, func(x, y int) float32 {
		lightness, redness, yellowness := lab[0].GetPixel(x, y), lab[1].GetPixel(x, y), lab[2].GetPixel(x, y)
		return plane.ConvertBool(lightness > 20 && redness > 5 && redness < 32 && yellowness > 0.55*redness && yellowness < 3*redness)
	})
	measureSkin := func(top, bottom int) float32 {
		return measureCoverage(isSkin, mask.MultiplyValues(selectRectangle(image.Rect(0, top, Size, bottom))))
	}
	headShare := measureSkin(bounds.Min.Y, shoulderY)
	return headShare >= minSkinShare && headShare-measureSkin(shoulderY, shoulderY+int(maxWidth)) >= minSkinExcess
}
