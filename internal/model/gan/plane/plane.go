// Package plane provides single-channel float images, with the filters and the binary morphology of the one-time training.
// Pixel (x, y) has its center at the coordinates (x, y). Functions return new planes and leave their arguments unchanged.
package plane

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// Plane is a row-major image.
type Plane struct {
	Width, Height int
	Values        []float32
}

// New returns a plane of zeros.
func New(width, height int) Plane {
	return Plane{Width: width, Height: height, Values: make([]float32, width*height)}
}

// Generate returns the plane whose pixel (x, y) is computeValue(x, y).
func Generate(width, height int, computeValue func(x, y int) float32) Plane {
	result := New(width, height)
	for y := range height {
		for x := range width {
			result.Values[y*width+x] = computeValue(x, y)
		}
	}
	return result
}

// DecodeBytes splits a square image of interleaved 8-bit channels into planes with values in [0, 1].
func DecodeBytes(pixels []uint8, size int) []Plane {
	planes := make([]Plane, len(pixels)/(size*size))
	for channel := range planes {
		planes[channel] = DecodeChannel(pixels, size, channel)
	}
	return planes
}

// DecodeChannel returns one plane of DecodeBytes.
func DecodeChannel(pixels []uint8, size, channel int) Plane {
	decoded, channelCount := New(size, size), len(pixels)/(size*size)
	if channelCount == 1 {
		kernel.ConvertBytes(decoded.Values, pixels[:size*size], 1.0/255, 0)
		return decoded
	}
	for index := range decoded.Values {
		decoded.Values[index] = float32(pixels[index*channelCount+channel]) * (1.0 / 255)
	}
	return decoded
}

// EncodeBytes is the inverse of DecodeBytes. It clamps values to [0, 1].
func EncodeBytes(planes ...Plane) []uint8 {
	pixels := make([]uint8, len(planes)*len(planes[0].Values))
	for channel, source := range planes {
		for index, value := range source.Values {
			pixels[index*len(planes)+channel] = EncodeByte(value)
		}
	}
	return pixels
}

// EncodeByte is EncodeBytes for one value.
func EncodeByte(value float32) uint8 { return roundToByte(255 * value) }

func roundToByte(value float32) uint8 { return uint8(min(max(int64(value+0.5), 0), 255)) }

// Clamp limits value to [low, high]. NaN becomes low.
func Clamp(value, low, high float32) float32 {
	if value > high {
		return high
	}
	if value > low {
		return value
	}
	return low
}

// GetRow returns row y as a slice that aliases p.Values.
func (p Plane) GetRow(y int) []float32 { return p.Values[y*p.Width:][:p.Width] }

// GetPixel returns the value of the pixel of p that is nearest to (x, y).
func (p Plane) GetPixel(x, y int) float32 {
	return p.Values[min(max(y, 0), p.Height-1)*p.Width+min(max(x, 0), p.Width-1)]
}

// MapValues applies transform to every pixel.
func (p Plane) MapValues(transform func(value float32) float32) Plane {
	result := New(p.Width, p.Height)
	for index, value := range p.Values {
		result.Values[index] = transform(value)
	}
	return result
}

// CombineValues applies combine to the corresponding pixels of p and other.
func (p Plane) CombineValues(other Plane, combine func(value, otherValue float32) float32) Plane {
	result := New(p.Width, p.Height)
	for index, value := range p.Values {
		result.Values[index] = combine(value, other.Values[index])
	}
	return result
}

// MultiplyValues returns the pixelwise product of p and other.
func (p Plane) MultiplyValues(other Plane) Plane {
	result := New(p.Width, p.Height)
	kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, result.Values, p.Values, other.Values)
	return result
}

// ComputeMean returns the mean of all pixels.
func (p Plane) ComputeMean() float32 {
	var sum float64
	for _, value := range p.Values {
		sum += float64(value)
	}
	return float32(sum / float64(len(p.Values)))
}

// ComputeWeightedMoments returns the mean and the standard deviation under weights. Both are 0 if all weights are 0.
func (p Plane) ComputeWeightedMoments(weights Plane) (mean, deviation float32) {
	sum, squareSum, weightSum := 0.0, 0.0, 1e-9
	for index, value := range p.Values {
		weighted := float64(weights.Values[index] * value)
		sum, squareSum, weightSum = sum+weighted, squareSum+weighted*float64(value), weightSum+float64(weights.Values[index])
	}
	sum /= weightSum
	return float32(sum), float32(math.Sqrt(max(0, squareSum/weightSum-sum*sum)))
}

// ComputeQuantile returns the element of values with the given fraction of the others below it, or 0 if values is empty.
func ComputeQuantile(values []float32, fraction float64) float32 {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	return sorted[int(fraction*float64(len(sorted)-1)+0.5)]
}

// ComputeLuminance returns the ITU-R BT.601 luminance of red, green and blue planes. A single plane is returned as it is.
func ComputeLuminance(channels []Plane) Plane {
	if len(channels) == 1 {
		return channels[0]
	}
	result := New(channels[0].Width, channels[0].Height)
	for index := range result.Values {
		result.Values[index] = 0.299*channels[0].Values[index] + 0.587*channels[1].Values[index] + 0.114*channels[2].Values[index]
	}
	return result
}

// MapChannels applies transform to each plane of channels.
func MapChannels(channels []Plane, transform func(channel Plane) Plane) []Plane {
	results := make([]Plane, len(channels))
	for index, channel := range channels {
		results[index] = transform(channel)
	}
	return results
}

// ComputeBorderMedian returns the median of the outermost pixels of p.
func (p Plane) ComputeBorderMedian() float32 {
	border := slices.Concat(p.GetRow(0), p.GetRow(p.Height-1))
	for y := range p.Height {
		border = append(border, p.GetPixel(0, y), p.GetPixel(p.Width-1, y))
	}
	return ComputeQuantile(border, 0.5)
}
