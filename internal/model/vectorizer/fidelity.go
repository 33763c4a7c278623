package vectorizer

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// maxLostArea is the largest core area, in pixels, of the tones and textures that a drawing may lose without a second attempt.
const maxLostArea = 60

// measureLostArea returns the core area in which ink is an even tone and rendered has another one, or in which ink is a texture
// that rendered lacks.
func measureLostArea(rendered, ink plane.Plane) float64 {
	const noiseSigma = 0.6 // The blur removes the checkerboard of generators, and two thirds of the finest stripes.
	const evenRadius, maxEvenRange, maxToneError, darkInk = 2, 0.08, 0.045, 0.88
	const textureRadius, minTextureRange, minKeptShare = 4, 0.06, 0.55
	hasLostStripes := findLostStripes(rendered, ink, minKeptShare)
	rendered, ink = rendered.Blur(noiseSigma), ink.Blur(noiseSigma)
	localRanges, inkRanges, renderedRanges := measureRanges(ink, evenRadius), measureRanges(ink, textureRadius), measureRanges(rendered, textureRadius)
	hasWrongTone, hasLostTexture := plane.New(ink.Width, ink.Height), plane.New(ink.Width, ink.Height)
	for index, expected := range ink.Values {
		difference, inkRange := min(rendered.Values[index], darkInk)-min(expected, darkInk), inkRanges.Values[index]
		hasWrongTone.Values[index] = plane.ConvertBool(localRanges.Values[index] < maxEvenRange && max(difference, -difference) > maxToneError)
		hasLostTexture.Values[index] = plane.ConvertBool(inkRange > minTextureRange && renderedRanges.Values[index] < minKeptShare*inkRange)
	}
	// A single lost speck does not survive the second erosion.
	return measureCoreArea(hasWrongTone, 1) + max(measureCoreArea(hasLostTexture, textureRadius+2), measureCoreArea(hasLostStripes, textureRadius))
}

// measureRanges returns the difference between the largest and the least value within radius of each pixel.
func measureRanges(source plane.Plane, radius int) plane.Plane {
	return subtractPlanes(dilatePlane(source, radius), erodePlane(source, radius))
}

// measureCoreArea returns the number of the pixels of mask that an erosion by radius leaves.
func measureCoreArea(mask plane.Plane, radius int) float64 {
	return float64(erodePlane(mask, radius).ComputeMean()) * float64(len(mask.Values))
}

// chooseLines keeps the lines with few pens unless they distort ink or marks and the measured lines are closer, as where a blend has
// dark and faint lines side by side. It returns the rendering of its choice, and the result of computeDistortion for it.
func (p *sketchParts) chooseLines(ink plane.Plane, marks *markReference) (rendered plane.Plane, distortion float64) {
	renderParts := func(parts sketchParts) (_ plane.Plane, distortion, loss float64) {
		rendered := rasterizePlane(parts.buildDrawing(0), ink)
		wrongArea, _ := marks.measureWrongAreas(rendered)
		distortion = computeDistortion(rendered, ink)
		return rendered, distortion, max(distortion, wrongArea/maxWrongArea)
	}
	rendered, distortion, loss := renderParts(*p)
	if loss <= 1 || p.measuredLines == nil {
		return rendered, distortion
	}
	measured := *p
	measured.lines = p.measuredLines
	if candidate, measuredDistortion, measuredLoss := renderParts(measured); measuredLoss < loss {
		*p, rendered, distortion = measured, candidate, measuredDistortion
	}
	return rendered, distortion
}

// computeDistortion exceeds 1 if rendered misplaces too much of ink, or gains or loses too many of its dark pixels.
func computeDistortion(rendered, ink plane.Plane) float64 {
	const maxMisplacedShare, maxUnmatchedShare, minLineInk, darkQuantile = 0.24, 0.04, 0.1, 0.9
	var inks histogram
	var misplacedInk, totalInk float64
	difference := rendered.CombineValues(ink, func(drawn, expected float32) float32 { return drawn - expected }).Blur(1)
	for index, value := range ink.Values {
		misplacedInk, totalInk = misplacedInk+math.Abs(float64(difference.Values[index])), totalInk+float64(value)
		if value > minLineInk {
			inks.addValue(value)
		}
	}
	threshold := max(inks.computeQuantile(darkQuantile)/2, minLineInk/2)
	isDrawn, isExpected := rendered.SelectAbove(threshold), ink.SelectAbove(threshold)
	unmatchedShare := (computeUnmatchedShare(isDrawn, isExpected) + computeUnmatchedShare(isExpected, isDrawn)) / 2
	return max(misplacedInk/max(totalInk, 1)/maxMisplacedShare, unmatchedShare/maxUnmatchedShare)
}

// measureSquaredError returns the mean squared difference after a blur of 1 pixel.
func measureSquaredError(rendered, ink plane.Plane) float32 {
	difference := subtractPlanes(rendered, ink).Blur(1)
	return multiplyPlanes(difference, difference).ComputeMean()
}

// computeUnmatchedShare returns the share of mask that is over 1 pixel away from other.
func computeUnmatchedShare(mask, other plane.Plane) float64 {
	return float64(multiplyPlanes(mask, dilatePlane(other, 1).Invert()).ComputeMean() / max(mask.ComputeMean(), 1e-6))
}

// isFaithful reports whether rendered shows the same picture as ink, which is part of a sketch of the given size. A blur in
// proportion to that size hides the differences in fine textures. The pixels of isOmitted do not count.
func isFaithful(rendered, ink, isOmitted plane.Plane, size int) bool {
	const sizePerSigma, maxRMSError, minCountedInk = 160, 0.105, 0.04
	sigma := float64(size) / sizePerSigma
	const darkInk = 0.85 // Darker inks look alike, and shapes turn the darkest into black.
	difference := rendered.CombineValues(ink, func(drawn, expected float32) float32 {
		return plane.Clamp(drawn, 0, darkInk) - plane.Clamp(expected, 0, darkInk)
	}).MultiplyValues(isOmitted.Invert()).Blur(sigma)
	inkedShare := ink.Blur(sigma).SelectAbove(minCountedInk).ComputeMean()
	return multiplyPlanes(difference, difference).ComputeMean() <= maxRMSError*maxRMSError*inkedShare
}

// blursBoldLines reports whether most of ink is black, and rendered has wide gray regions where black alternates with paper. Such
// regions have the mean ink of the lines, so the other measures favor them.
func blursBoldLines(rendered, ink plane.Plane) bool {
	const minInk, minGrayInk, minBlackShare, radius, minRange, maxBlurredShare = 0.1, 0.2, 0.52, 2, 0.6, 0.05
	inkedShare := ink.SelectAbove(minInk).ComputeMean()
	if ink.SelectAbove(solidInk).ComputeMean() <= minBlackShare*inkedShare {
		return false
	}
	isGray := rendered.MapValues(func(drawn float32) float32 { return plane.ConvertBool(drawn > minGrayInk && drawn < solidInk) })
	hasLinesOnPaper := erodePlane(ink, radius).CombineValues(dilatePlane(ink, radius), func(lightest, darkest float32) float32 {
		return plane.ConvertBool(lightest < minGrayInk && darkest-lightest > minRange)
	})
	return multiplyPlanes(erodePlane(isGray, 1), hasLinesOnPaper).ComputeMean() > maxBlurredShare*inkedShare
}
