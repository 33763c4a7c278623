// Package outline prepares gray photos of 16 and 32 pixels for the networks. It finds the garment, as the signed distance
// of each pixel from its outline, and expresses the photo's tones relative to the backdrop.
//
// The detector is a small residual network with embedded weights. They are trained on this package's random polygons
// and cameras, and on no studio's data and no garment of the test bed.
package outline

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	// Size is the width and height in pixels of the detector's photos.
	Size = 16
	// MaxDistance bounds the magnitude of a distance, in the detector's pixels.
	MaxDistance = 4.5
)

// The interleaved channels of a prepared photo.
const (
	// DepthChannel is the distance from the outline: above 128 on the garment, and finest near the outline.
	DepthChannel = iota
	// ContrastChannel is the difference from the backdrop under a saturating curve, which shows faint parts of a garment.
	ContrastChannel
	// ToneChannel is the difference from the backdrop as a fraction of the largest possible one.
	ToneChannel
	// ToneDetailChannel is the fine detail of the tone.
	ToneDetailChannel
	// LuminanceChannel is the photo itself. Only it and its detail change when the photo is inverted.
	LuminanceChannel
	LuminanceDetailChannel
	ChannelCount
)

// contrast describes how a photo differs from its backdrop.
type contrast struct {
	// differences are those from the median border pixel, with the sign that makes the garment positive.
	differences plane.Plane
	// typical is the garment's typical difference, and limit the largest one that the backdrop allows.
	typical, limit float32
	isGarmentDark  bool
}

func measureContrast(photo plane.Plane) contrast {
	const minContrast = 0.02 // Keeps the sensor noise of an empty photo from becoming a garment.
	backdrop := photo.ComputeBorderMedian()
	var absoluteSum, squareSum, signedSquareSum float32
	for _, value := range photo.Values {
		difference := value - backdrop
		magnitude := max(difference, -difference)
		absoluteSum, squareSum = absoluteSum+magnitude, squareSum+difference*difference
		signedSquareSum += magnitude * difference
	}
	result, sign := contrast{typical: max(squareSum/(absoluteSum+1e-6), minContrast), limit: 1 - backdrop}, float32(1)
	if signedSquareSum < 0 {
		result.isGarmentDark, result.limit, sign = true, backdrop, -1
	}
	result.limit = max(result.limit, result.typical)
	result.differences = photo.MapValues(func(value float32) float32 { return sign * (value - backdrop) })
	return result
}

func decodePhoto(photo []uint8) plane.Plane {
	return plane.DecodeBytes(photo, int(math.Sqrt(float64(len(photo)))))[0]
}

// IsGarmentDark reports whether the garment in a square gray photo is darker than its backdrop.
func IsGarmentDark(photo []uint8) bool { return measureContrast(decodePhoto(photo)).isGarmentDark }

// compressValue maps any value to (-1, 1), with a slope of 1 at 0.
func compressValue(value float32) float32 {
	return value / float32(math.Sqrt(float64(1+value*value)))
}

// Prepare returns a square gray photo as the generators and discriminators take it.
func Prepare(photo []uint8) []uint8 {
	luminance := decodePhoto(photo)
	measured, size := measureContrast(luminance), luminance.Width
	distances := EstimateDistances(luminance.Resize(Size, Size)).Resize(size, size)
	detail := extractDetail(luminance, distances)
	relativeDetail := detail
	if measured.isGarmentDark {
		relativeDetail = detail.Invert()
	}
	// The offsets leave room for parts of the garment on the other side of the backdrop's luminance.
	return plane.EncodeBytes(
		distances.MapValues(func(distance float32) float32 { return 0.5 - 0.55*compressValue(distance/2) }),
		measured.differences.MapValues(func(difference float32) float32 {
			return 0.3 + 0.7*compressValue(3.5*difference/measured.typical)
		}),
		measured.differences.MapValues(func(difference float32) float32 { return 0.15 + 0.85*difference/measured.limit }),
		relativeDetail, luminance, detail,
	)
}

// extractDetail returns the folds and prints: each pixel's difference from the nearby garment, amplified, around 0.5.
func extractDetail(luminance, distances plane.Plane) plane.Plane {
	// minGainFactor keeps some detail outside the outline, for photos on which the detector fails.
	const sigma, minWeight, minGainFactor = 1.5, 0.02, 0.3
	weights := distances.MapValues(func(distance float32) float32 { return plane.Clamp(-2*distance, minWeight, 1) })
	detail := luminance.MultiplyValues(weights).Blur(sigma)
	for i, weight := range weights.Blur(sigma).Values {
		detail.Values[i] = luminance.Values[i] - detail.Values[i]/weight
	}
	// Some styles draw a fold by its absolute contrast and others by its relative one. The square root serves both. At the
	// smallest size the detail is mostly sensor noise, so it is amplified less.
	_, deviation := detail.ComputeWeightedMoments(weights.MultiplyValues(weights))
	gain := 1.5 * float32(luminance.Width/Size) / float32(math.Sqrt(float64(deviation+0.005)))
	return detail.CombineValues(weights, func(value, weight float32) float32 {
		return 0.5 + 0.5*compressValue(gain*value)*max(weight, minGainFactor)
	})
}
