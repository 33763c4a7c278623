package gan

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/outline"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// hasLayout reports whether the networks take the planes of package layout.
func (c *Config) hasLayout() bool {
	return c.isColor() && c.Generator.ChannelCount == finder.ChannelCount+layout.PlaneCount
}

// appendLayout completes the networks' input from the result of a preparer, after any warp.
func (c *Config) appendLayout(prepared []uint8) []uint8 {
	if c.hasLayout() {
		return layout.AppendPlanes(prepared, c.ImageSize)
	}
	return prepared
}

// photoSource varies a style's photos, so that what is learned from them holds for other studios' garments and backdrops.
type photoSource struct {
	pairs    *dataset.Pairs
	preparer preparer
	// hasOnePolarity is set if nearly all gray photos have a garment that is lighter than its backdrop, or nearly all have a
	// darker one. The pairs then cannot show that the style depends on which it is.
	hasOnePolarity bool
}

func newPhotoSource(pairs *dataset.Pairs, preparer preparer) *photoSource {
	const probeCount, minMinorityCount = 128, 8
	source, darkCount := &photoSource{pairs: pairs, preparer: preparer}, 0
	if !pairs.IsColor {
		for probe := range probeCount {
			if outline.IsGarmentDark(pairs.GetPhoto(probe * pairs.GetCount() / probeCount)) {
				darkCount++
			}
		}
		source.hasOnePolarity = min(darkCount, probeCount-darkCount) < minMinorityCount
	}
	return source
}

// preparePhoto prepares photo, and inverts its luminance half of the time if that cannot matter to the style.
func (s *photoSource) preparePhoto(photo []uint8, random *rand.Rand) []uint8 {
	prepared := s.preparer.Prepare(photo)
	if s.hasOnePolarity && random.IntN(2) == 0 {
		for i := outline.LuminanceChannel; i < len(prepared); i += outline.ChannelCount {
			prepared[i], prepared[i+1] = 255-prepared[i], 255-prepared[i+1]
		}
	}
	return prepared
}

// createSamplePhoto returns a prepared photo for the teacher to draw. It decides which photos the discriminator sees.
// With isMirrored, none is a photo that the teacher trained on, so it shows less of what it has memorized.
func (s *photoSource) createSamplePhoto(isMirrored bool, random *rand.Rand) []uint8 {
	photo := s.pairs.GetPhoto(random.IntN(s.pairs.GetCount()))
	if isMirrored {
		photo = mirrorImage(photo, s.pairs.Size)
	}
	if random.IntN(2) == 0 {
		return s.preparePhoto(photo, random)
	}
	if s.pairs.IsColor {
		return warpImage(s.preparePhoto(photo, random), s.pairs.Size, random)
	}
	return s.preparePhoto(warpImage(photo, s.pairs.Size, random), random)
}

// warpImage applies a random affine and elastic warp, which gives shapes that the studio's garment categories lack. It takes
// the nearest pixel, so that edges and noise stay as sharp as in a photo.
func warpImage(pixels []uint8, size int, random *rand.Rand) []uint8 {
	// The deviations are fractions of half the image's size.
	const gridSize, elasticDeviation, scaleDeviation, shearDeviation, shiftDeviation = 4, 0.12, 0.18, 0.08, 0.06
	center := float32(size-1) / 2
	sampleNormal := func(deviation float32) float32 { return deviation * float32(random.NormFloat64()) }
	sampleOffsets := func(slopeX, slopeY float32) plane.Plane {
		shift := sampleNormal(shiftDeviation)
		elastic := plane.Generate(gridSize, gridSize, func(int, int) float32 { return shift + sampleNormal(elasticDeviation) })
		elastic = elastic.Resize(size, size)
		return plane.Generate(size, size, func(x, y int) float32 {
			return slopeX*(float32(x)-center) + slopeY*(float32(y)-center) + center*elastic.Values[y*size+x]
		})
	}
	offsetsX := sampleOffsets(sampleNormal(scaleDeviation), sampleNormal(shearDeviation))
	offsetsY := sampleOffsets(sampleNormal(shearDeviation), sampleNormal(scaleDeviation))
	warped, channelCount := make([]uint8, len(pixels)), len(pixels)/(size*size)
	for index := range size * size {
		x := int(plane.Clamp(float32(index%size)+offsetsX.Values[index], 0, float32(size-1)) + 0.5)
		y := int(plane.Clamp(float32(index/size)+offsetsY.Values[index], 0, float32(size-1)) + 0.5)
		copy(warped[index*channelCount:][:channelCount], pixels[(y*size+x)*channelCount:])
	}
	return warped
}

// mirrorImage exchanges the left and the right of a square image.
func mirrorImage(pixels []uint8, size int) []uint8 {
	mirrored, channelCount := make([]uint8, len(pixels)), len(pixels)/(size*size)
	for index := range size * size {
		copy(mirrored[index*channelCount:][:channelCount], pixels[(index+size-1-2*(index%size))*channelCount:])
	}
	return mirrored
}
