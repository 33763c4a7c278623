package finder

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// ChannelCount is the number of interleaved channels of a prepared photo: the garment's mask, its tone with the contrast
// normalized, its luminance, and each color's distance from the garment's mean chroma.
const ChannelCount = 4

// MaskValue is the first channel of ConvertPrepared on a garment.
const MaskValue = 1.5

// neutralValue is the byte of the last three channels on the backdrop.
const neutralValue = 128

// Prepare returns a square RGB photo as the generators and discriminators take it, without its backdrop.
func (f *Finder) Prepare(photo []uint8) []uint8 {
	channels := plane.DecodeBytes(photo, int(math.Sqrt(float64(len(photo)/3))))
	return ExtractGarment(channels, f.FindMask(channels))
}

// ExtractGarment returns the prepared photo of the garment under mask, whose values may be fractions.
func ExtractGarment(photo []plane.Plane, mask plane.Plane) []uint8 {
	// Pixels on the outline are mixed with the backdrop, so only the core contributes to the statistics and the channels.
	core := mask.Blur(float64(mask.Width) / 180).MapValues(func(value float32) float32 { return plane.Clamp(3*value-2, 0, 1) })
	luminance := plane.ComputeLuminance(photo)
	subtract := func(first, second float32) float32 { return first - second }
	red, blue := photo[0].CombineValues(luminance, subtract), photo[2].CombineValues(luminance, subtract)
	mean, deviation := luminance.ComputeWeightedMoments(core)
	meanRed, _ := red.ComputeWeightedMoments(core)
	meanBlue, _ := blue.ComputeWeightedMoments(core)
	// The constant term keeps sensor noise on a plain garment from being amplified into folds.
	toneScale := 1 / (3*deviation + 0.03)
	prepared := make([]uint8, ChannelCount*len(mask.Values))
	for index, weight := range core.Values {
		encodeValue := func(value float32) uint8 { return uint8(neutralValue + 127*weight*plane.Clamp(value, -1, 1) + 0.5) }
		offsetRed, offsetBlue := red.Values[index]-meanRed, blue.Values[index]-meanBlue
		pixel := prepared[ChannelCount*index:][:ChannelCount]
		pixel[0] = uint8(255*mask.Values[index] + 0.5)
		pixel[1] = encodeValue((luminance.Values[index] - mean) * toneScale)
		pixel[2] = encodeValue(2*luminance.Values[index] - 1)
		pixel[3] = encodeValue(2 * float32(math.Sqrt(float64(offsetRed*offsetRed+offsetBlue*offsetBlue))))
	}
	return prepared
}

// ConvertPrepared writes the network input for the first ChannelCount of every stride bytes. The backdrop is 0 in every channel, and
// the channels have an RMS near 1 on a garment.
func ConvertPrepared(destination []float32, prepared []uint8, stride int) {
	for index := range len(prepared) / stride {
		pixel, values := prepared[index*stride:][:ChannelCount], destination[index*ChannelCount:][:ChannelCount]
		values[0] = float32(pixel[0]) * (MaskValue / 255)
		values[1] = (float32(pixel[1]) - neutralValue) * (3.0 / 127)
		values[2] = (float32(pixel[2]) - neutralValue) * (1.0 / 127)
		values[3] = (float32(pixel[3]) - neutralValue) * (2.0 / 127)
	}
}

// EraseBackdrop removes the ink of sketches that cannot belong to the garment of prepared: ink far from it, and the faint frame
// that a generator's zero padding leaves along the image's border.
func EraseBackdrop(prepared []uint8, size int, sketches ...[]uint8) {
	for index, distance := range plane.DecodeChannel(prepared, size, 0).SelectAbove(0).ComputeDistances().Values {
		x, y := index%size, index/size
		borderDistance := min(x, y, size-1-x, size-1-y)
		if distance > float32(min(size/64+borderDistance*borderDistance/4, size/6)) {
			for _, sketch := range sketches {
				sketch[index] = 0
			}
		}
	}
}
