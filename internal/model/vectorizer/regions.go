package vectorizer

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const (
	// solidInk is the least ink of a solid fill. Lighter regions are washes or shading, on which lines remain visible.
	solidInk = 0.72
	// minToneInk is the least ink of a wash or of shading. It is far below minLineContrast, so that no even tone becomes lines.
	minToneInk = 0.015
	// minGrainInk is the least ink of grain.
	minGrainInk = 0.08
	// maxToneNoise is how far the pixels of a flat tone exceed their lower envelope.
	maxToneNoise = 0.01
	// minFlatShare of the pixels of a wash under lines are within maxToneNoise of their envelope. Grain and dense lines have fewer.
	minFlatShare = 0.22
)

// regions is the ink that is wider than a pen.
type regions struct {
	// solids exceeds 0.5 inside the solid fills.
	solids plane.Plane
	// isOmitted is 1 where lines merge with the outline, and no fill shows it.
	isOmitted plane.Plane
	// tones is the gray under the lines.
	tones plane.Plane
	// washes has the flat tones in ascending order. It is empty if tones is blank or varies continuously.
	washes     []wash
	hasShading bool
	// isGrainy is set if tones has a texture, which must not become lines.
	isGrainy bool
}

func findRegions(ink, isOutline plane.Plane, penWidth float64, options traceOptions) regions {
	radius := min(max(int(0.7*penWidth+1.5), 4), 9)
	if options.keepsTones {
		radius = 3
	}
	opened, means := openPlane(ink.Blur(0.6), radius), ink.Blur(1.5)
	// The blur in opened fills the gaps between dense lines, which the envelope keeps.
	envelope := openPlane(ink, radius)
	solidMask, isNearSolid := findSolids(ink, opened, isOutline, penWidth)
	if options.keepsTones {
		clear(solidMask.Values)
		clear(isNearSolid.Values)
	}
	result := regions{solids: multiplyPlanes(ink, solidMask).Blur(0.5), isOmitted: multiplyPlanes(isNearSolid, dilatePlane(solidMask, 1).Invert())}
	if result.isGrainy = options.isFaintGrain || detectGrain(ink, opened, envelope, means, isNearSolid); result.isGrainy {
		// The opening of a grainy tone is far below its mean. The second operand keeps the blur from spreading it.
		limit := applyFunction(kernel.Combine, kernel.Constants{2.5}, opened, opened)
		result.tones = applyFunction(kernel.Minimum, kernel.Constants{}, openPlane(means, radius), limit)
	} else {
		result.tones = closeHalos(selectEvenTones(ink, opened, envelope, means, isNearSolid, options.keepsTones), means)
	}
	var interior []int
	for index, value := range erodePlane(result.tones, 2).Values {
		if value > minToneInk && isNearSolid.Values[index] == 0 {
			interior = append(interior, index)
		}
	}
	if !result.isGrainy {
		result.washes, result.hasShading = selectWashes(result.tones, ink, interior)
	}
	if count := len(result.washes); count > 0 {
		// What exceeds the darkest wash is left to the lines.
		kernel.ApplyFlat(kernel.Clamp, kernel.Constants{0, result.washes[count-1].level + 0.04}, result.tones.Values, result.tones.Values)
	}
	return result
}

// closeHalos continues tones across narrow holes that are on average as dark. A blend moves a wash's ink into the lines on it.
func closeHalos(tones, means plane.Plane) plane.Plane {
	const radius, minMeanShare = 6, 0.6
	closed := erodePlane(dilatePlane(tones, radius), radius).CombineValues(means, func(tone, mean float32) float32 {
		return min(tone, mean) * plane.ConvertBool(mean > minMeanShare*tone) // The gap between two stripes is no halo.
	})
	return applyFunction(kernel.Maximum, kernel.Constants{}, tones, closed)
}

// detectGrain reports whether much of the ink is uneven gray with no paper showing through, as in pencil shading. Between dense
// lines, the ink deviates more from its mean, and between the lines on a wash, it is flat.
func detectGrain(ink, opened, envelope, means, isNearSolid plane.Plane) bool {
	const minShare, minEvenness, maxEvenness, maxDeviation = 0.35, 0.5, 0.7, 0.13
	// The fainter a grain, the more of it is within maxToneNoise of its envelope. Charcoal has a deviation of 0.05, and up to 26% there.
	const maxFaintDeviation, maxFaintFlatShare = 0.06, 0.3
	var inkSum, openedSum, graySum, deviationSum, grayCount, flatCount float64
	for index, value := range opened.Values {
		if mean := float64(means.Values[index]); isNearSolid.Values[index] == 0 {
			if inkSum += mean; value > minGrainInk {
				openedSum, graySum, grayCount = openedSum+float64(value), graySum+mean, grayCount+1
				deviationSum += math.Abs(float64(ink.Values[index]) - mean)
				if ink.Values[index] < envelope.Values[index]+maxToneNoise {
					flatCount++
				}
			}
		}
	}
	isFaint := deviationSum < maxFaintDeviation*grayCount && flatCount < maxFaintFlatShare*grayCount
	return openedSum > minShare*inkSum && openedSum > minEvenness*graySum && openedSum < maxEvenness*graySum &&
		deviationSum < maxDeviation*grayCount && (isFaint || flatCount < minFlatShare*grayCount)
}

// findSolids returns a mask that includes the regions that are nearly all dark, and wider than the pen. Where lines only
// merge with the outline, a fill would be a blot on it. isNearSolid includes those regions too.
func findSolids(ink, opened, isOutline plane.Plane, penWidth float64) (solidMask, isNearSolid plane.Plane) {
	const minDarkShare, minCoreArea, minDarkGrayArea = 0.82, 5, 300
	sigma := min(max(0.45*penWidth, 2.1), 4)
	darkShares := ink.SelectAbove(0.6).Blur(sigma)
	cores := darkShares.CombineValues(ink.Blur(sigma), func(darkShare, mean float32) float32 {
		return plane.ConvertBool(darkShare > minDarkShare && mean > solidInk*darkShare)
	})
	// Beside much dark gray, they have no border, and are the darkest of the tones.
	isDarkGray := erodePlane(opened, 2).CombineValues(opened, func(least, value float32) float32 {
		return plane.ConvertBool(least > 0.5 && value < solidInk-0.04)
	})
	if area := isDarkGray.ComputeMean() * float32(len(ink.Values)); area > minDarkGrayArea && isDarkGray.ComputeMean() > cores.ComputeMean() {
		clear(cores.Values)
	}
	radius := int(sigma + 2.5)
	merged := dilatePlane(removeSmallComponents(cores, minCoreArea*sigma), radius)
	innerCores := multiplyPlanes(cores, dilatePlane(isOutline.SelectAbove(0.5), int(sigma)).Invert())
	return multiplyPlanes(merged, dilatePlane(removeSmallComponents(innerCores, minCoreArea*sigma), radius+int(sigma))), dilatePlane(merged, 1)
}

// removeSmallComponents changes and returns mask.
func removeSmallComponents(mask plane.Plane, minArea float64) plane.Plane {
	for _, component := range mask.FindComponents() {
		if float64(len(component)) < minArea {
			for _, index := range component {
				mask.Values[index] = 0
			}
		}
	}
	return mask
}

// selectEvenTones keeps the connected parts of opened that are even in the sketch. The others are where dense lines merge, and get
// only the tone that shows between those lines, if any. No tone exceeds envelope by more than its noise.
func selectEvenTones(ink, opened, envelope, means, isNearSolid plane.Plane, keepsTones bool) plane.Plane {
	const minEvenArea, minEvenShare, maxUnevenness, minWashArea, minUnevenArea = 60, 0.2, 1.25, 500, 3000
	tones, interior, floors := plane.New(opened.Width, opened.Height), erodePlane(opened, 2), erodePlane(ink, 3)
	for _, component := range opened.SelectAbove(minToneInk).FindComponents() {
		evenCount, unlinedCount, flatCount, grayCount := 0, 0, 0, 0
		var floorInks histogram
		for _, index := range component {
			if interior.Values[index] > minToneInk && isNearSolid.Values[index] == 0 {
				floorInks.addValue(floors.Values[index])
				if grayCount++; means.Values[index] < maxUnevenness*opened.Values[index] {
					evenCount++
				}
				if floor := floors.Values[index]; floor > minToneInk && means.Values[index] < floor+2*maxToneNoise {
					unlinedCount++
				}
				if lowest := envelope.Values[index]; lowest > minToneInk && ink.Values[index] < lowest+maxToneNoise {
					flatCount++
				}
			}
		}
		isFlatBetweenLines := grayCount >= minWashArea && float64(flatCount) >= minFlatShare*float64(grayCount)
		var maxTone float32
		if keepsTones || unlinedCount >= minWashArea || (evenCount >= minEvenArea && float64(evenCount) >= minEvenShare*float64(grayCount)) {
			maxTone = 1
		} else if floor := floorInks.computeMedian(); floor > minToneInk && (isFlatBetweenLines || grayCount >= minUnevenArea) {
			maxTone = floor
		}
		for _, index := range component {
			lowest := envelope.Values[index]
			tones.Values[index] = min(opened.Values[index], maxTone, lowest+min(lowest/2, 2*maxToneNoise))
		}
	}
	return tones
}

func (r regions) traceSolids(ink plane.Plane) []curve.Shape {
	const minAreaOnGrain = 300 // Smaller ones are part of the grain.
	var values []float32
	for index, value := range erodePlane(r.solids, 1).Values {
		if value > solidInk {
			values = append(values, ink.Values[index])
		}
	}
	if len(values) == 0 || (r.isGrainy && len(values) < minAreaOnGrain) {
		return nil
	}
	level := plane.Plane{Values: values}.ComputeMean()
	return appendFill(nil, r.solids, 0.55*level, level, fillOptions{minArea: 2, fit: curve.FitOptions{Tolerance: 0.4, SmoothingCount: 1.6, CornerCount: 4}})
}
