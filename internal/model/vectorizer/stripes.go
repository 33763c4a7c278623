package vectorizer

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// measureStripeContrasts returns how much each pixel differs from its two neighbors at ±acrossOffset, as a mean over 4 pixels that are
// alongOffset apart. That mean cancels the checkerboard of generators.
func measureStripeContrasts(source plane.Plane, acrossOffset, alongOffset int) plane.Plane {
	const pixelCount = 4
	result, values := plane.New(source.Width, source.Height), source.Values
	sums := make([]float32, len(values)-(pixelCount-1)*alongOffset)
	kernel.ApplyFlat(kernel.CombineFour, kernel.Constants{1, 1, 1, 1}, sums, values, values[alongOffset:], values[2*alongOffset:], values[3*alongOffset:])
	for index := acrossOffset; index < len(sums)-acrossOffset; index++ {
		difference := (sums[index] - (sums[index-acrossOffset]+sums[index+acrossOffset])/2) / pixelCount
		result.Values[index] = max(difference, -difference)
	}
	return result
}

// findLostStripes returns 1 where ink has horizontal or vertical stripes with a period of 2 pixels, and rendered has less than
// minKeptShare of their contrast.
func findLostStripes(rendered, ink plane.Plane, minKeptShare float32) plane.Plane {
	const minContrast = 0.08
	isLost := plane.New(ink.Width, ink.Height)
	for _, offsets := range [][2]int{{1, ink.Width}, {ink.Width, 1}} {
		drawn := measureStripeContrasts(rendered, offsets[0], offsets[1])
		for index, expected := range measureStripeContrasts(ink, offsets[0], offsets[1]).Values {
			if expected > minContrast && drawn.Values[index] < minKeptShare*expected {
				isLost.Values[index] = 1
			}
		}
	}
	return isLost
}
