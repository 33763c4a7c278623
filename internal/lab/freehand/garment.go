// Package freehand makes photo/sketch pairs from a directory of garment photos, with sketches that are displaced as people
// displace theirs, and scores generated sketches against references that may be displaced.
package freehand

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// garment is an RGB photo with the mask of its garment. Lengths in this package are pixels of a photo whose longer side is
// about renderSize.
type garment struct {
	photo []plane.Plane
	mask  plane.Plane
}

const renderSize = 532

// segmentByColor masks the largest region whose color differs from that of the photo's border. It reports false if the
// region is not a plausible garment. It uses no trained weights, so it is independent of the models that are scored.
func segmentByColor(photo []plane.Plane) (garment, bool) {
	const borderWidth, minThreshold, maxRaggedness = 10, 3.2, 50
	width, height := photo[0].Width, photo[0].Height
	border := plane.Generate(width, height, func(x, y int) float32 {
		return plane.ConvertBool(min(x, y, width-1-x, height-1-y) < borderWidth)
	})
	blurred := plane.MapChannels(photo, func(channel plane.Plane) plane.Plane { return channel.Blur(3) })
	_, distances := finder.CompareWithBackdrop(blurred, border)
	threshold := distances.ComputeOtsuThreshold()
	mask := distances.SelectAbove(threshold).Erode(3).Dilate(3).KeepLargeComponents(1)
	mask = mask.Dilate(3).Erode(3).FillHoles(width * height).Blur(2).SelectAbove(0.5)
	area := mask.ComputeMean()
	perimeter := area - mask.Erode(1).ComputeMean()
	borderShare, _ := mask.ComputeWeightedMoments(border)
	isCompact := perimeter*perimeter*float32(width*height) < maxRaggedness*area
	return garment{photo, mask}, threshold >= minThreshold && area > 0.2 && area < 0.7 && borderShare < 0.04 && isCompact
}

// sampleField returns a smooth random field with mean 0, standard deviation 1 and about cellCount features per axis.
func sampleField(random *rand.Rand, width, height, cellCount int) plane.Plane {
	controls := plane.Generate(cellCount, cellCount, func(int, int) float32 { return float32(random.NormFloat64()) })
	locateCell := func(index, length int) float32 { return (float32(index)+0.5)*float32(cellCount)/float32(length) - 0.5 }
	field := plane.Remap([]plane.Plane{controls},
		plane.Generate(width, height, func(x, _ int) float32 { return locateCell(x, width) }),
		plane.Generate(width, height, func(_, y int) float32 { return locateCell(y, height) }))[0]
	mean, deviation := field.ComputeWeightedMoments(plane.New(width, height).Invert())
	return field.MapValues(func(value float32) float32 { return (value - mean) / deviation })
}

// displaceOutline returns g as a person would copy it: with details omitted, other proportions and a smooth distortion. At strength
// 1 the outline moves by 4.5% of the image on average, as in the QMUL Shoe-V2 sketches.
func (g garment) displaceOutline(random *rand.Rand, strength float64) garment {
	const omittedShare, logScaleMean, logScaleDeviation, logAspectDeviation = 0.3, -0.17, 0.1, 0.18
	const shiftDeviation, warpDeviation = 0.01, 0.046
	if strength == 0 {
		return g
	}
	width, height := g.mask.Width, g.mask.Height
	field := sampleField(random, width, height, 5)
	kept := field.SelectAbove(plane.ComputeQuantile(field.Resize(64, 64).Values, min(1, omittedShare*strength))).Blur(5)
	blurWidely := func(image plane.Plane) plane.Plane {
		return image.Resize(width/4, height/4).Blur(3).Resize(width, height)
	}
	weights := g.mask.MapValues(func(value float32) float32 { return value + 1e-3 })
	weightSums := blurWidely(weights)
	channels := plane.MapChannels(g.photo, func(channel plane.Plane) plane.Plane {
		result := blurWidely(channel.MultiplyValues(weights))
		for index, share := range kept.Values {
			result.Values[index] = share*channel.Values[index] + (1-share)*result.Values[index]/weightSums.Values[index]
		}
		return result
	})
	logScale, logAspect := logScaleMean+logScaleDeviation*random.NormFloat64(), logAspectDeviation*random.NormFloat64()
	var sources [2]plane.Plane
	for axis, length := range [2]float64{float64(width), float64(height)} {
		scale := math.Exp(strength * (logScale + (float64(axis)-0.5)*logAspect))
		shift, warp := shiftDeviation*random.NormFloat64(), sampleField(random, width, height, 5)
		sources[axis] = plane.Generate(width, height, func(x, y int) float32 {
			offset := strength * float64(max(width, height)) * (shift + warpDeviation*float64(warp.GetPixel(x, y)))
			return float32((float64([2]int{x, y}[axis])-length/2)/scale + length/2 + offset)
		})
	}
	warped := plane.Remap(append(channels, g.mask), sources[0], sources[1])
	return garment{warped[:3], warped[3].SelectAbove(0.5)}
}
