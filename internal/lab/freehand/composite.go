package freehand

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// compositor makes training photos for the public finder. segmentByColor labels only easy photos, so the compositor makes
// them hard: it recolors the garments and moves them onto patterned, split and similarly colored backdrops.
type compositor struct {
	garments []garment
	random   *rand.Rand
	// width and height are the size of the photo before it is padded to a square.
	width, height int
}

func (c *compositor) sampleUniform(low, high float32) float32 {
	return low + (high-low)*c.random.Float32()
}

func (c *compositor) sampleBool(probability float64) bool { return c.random.Float64() < probability }

func (c *compositor) sampleGarment() garment { return c.garments[c.random.IntN(len(c.garments))] }

// transformAffine samples channels around (centerX, centerY), with scaleX and scaleY source pixels per result pixel.
func (c *compositor) transformAffine(
	channels []plane.Plane, centerX, centerY, scaleX, scaleY float32, angle float64,
) []plane.Plane {
	sine, cosine := float32(math.Sin(angle)), float32(math.Cos(angle))
	locateSources := func(center, factorX, factorY float32) plane.Plane {
		return plane.Generate(c.width, c.height, func(x, y int) float32 {
			return center + factorX*float32(2*x+1-c.width)/2 + factorY*float32(2*y+1-c.height)/2
		})
	}
	return plane.Remap(channels,
		locateSources(centerX, scaleX*cosine, -scaleX*sine), locateSources(centerY, scaleY*sine, scaleY*cosine))
}

// placeGarment returns g with a random position, scale, rotation and reflection.
func (c *compositor) placeGarment(g garment) garment {
	width, height := float32(g.mask.Width), float32(g.mask.Height)
	scale := max(width/float32(c.width), height/float32(c.height)) * c.sampleUniform(0.75, 1.2)
	scaleX, angle := scale*c.sampleUniform(0.85, 1.2)*float32(1-2*c.random.IntN(2)), 0.08*c.random.NormFloat64()
	if c.sampleBool(0.2) { // Shoes and bags have other shapes than the garments of the photos.
		scaleX, angle = scaleX*c.sampleUniform(1, 1.8), 2*math.Pi*c.random.Float64()
	}
	placed := c.transformAffine([]plane.Plane{g.photo[0], g.photo[1], g.photo[2], g.mask},
		width*c.sampleUniform(0.45, 0.55), height*c.sampleUniform(0.45, 0.55), scaleX, scale, angle)
	return garment{placed[:3], placed[3].MapValues(func(value float32) float32 { return plane.Clamp(value, 0, 1) })}
}

// recolorPhoto permutes the channels of photo and changes their gain and offset.
func (c *compositor) recolorPhoto(photo []plane.Plane) []plane.Plane {
	gain, result := c.sampleUniform(0.4, 1.3), make([]plane.Plane, len(photo))
	offset := c.sampleUniform(0, 1.1) * (1 - gain)
	for channel, source := range c.random.Perm(len(photo)) {
		tint := c.sampleUniform(-0.04, 0.04)
		result[channel] = photo[source].MapValues(func(value float32) float32 {
			return plane.Clamp(gain*value+offset+tint, 0, 1)
		})
	}
	return result
}

// sampleTexture tiles, with reflections, a random square that lies wholly inside a garment or wholly on a backdrop.
func (c *compositor) sampleTexture(isFabric bool) []plane.Plane {
	g := c.sampleGarment()
	excluded := g.mask.SelectAbove(0.5)
	if isFabric {
		excluded = excluded.Invert()
	}
	clearances, centerX, centerY, radius := excluded.ComputeDistances(), 1, 1, 1
	for range 200 {
		x, y := c.random.IntN(g.mask.Width), c.random.IntN(g.mask.Height)
		if limit := min(int(0.7*clearances.GetPixel(x, y))-1, x, y, g.mask.Width-1-x, g.mask.Height-1-y); limit > radius {
			centerX, centerY, radius = x, y, limit
		}
	}
	phaseX, phaseY := c.random.IntN(4*radius), c.random.IntN(4*radius)
	reflectIndex := func(index int) int { return min(index%(4*radius), 4*radius-index%(4*radius)) - radius }
	return plane.MapChannels(g.photo, func(channel plane.Plane) plane.Plane {
		return plane.Generate(c.width, c.height, func(x, y int) float32 {
			return channel.GetPixel(centerX+reflectIndex(x+phaseX), centerY+reflectIndex(y+phaseY))
		})
	})
}

// overlayPlanes returns front over back with the given opacity.
func overlayPlanes(back, front []plane.Plane, opacity plane.Plane) []plane.Plane {
	result := make([]plane.Plane, len(back))
	for channel := range result {
		result[channel] = front[channel].MultiplyValues(opacity)
		for index, value := range back[channel].Values {
			result[channel].Values[index] += (1 - opacity.Values[index]) * value
		}
	}
	return result
}

func (c *compositor) fillGray(luminance float32) []plane.Plane {
	gray := plane.Generate(c.width, c.height, func(int, int) float32 { return luminance })
	return []plane.Plane{gray, gray, gray}
}

// addSecondSurface covers one side of backdrop with another texture, like the floor beside a bed.
func (c *compositor) addSecondSurface(backdrop []plane.Plane) []plane.Plane {
	sine, cosine := math.Sincos(math.Pi/2*float64(c.random.IntN(4)) + 0.2*c.random.NormFloat64())
	distance := float64(c.sampleUniform(0.15, 0.48))
	return overlayPlanes(backdrop, c.sampleTexture(c.sampleBool(0.3)), plane.Generate(c.width, c.height, func(x, y int) float32 {
		position := cosine*(float64(x)/float64(c.width)-0.5) + sine*(float64(y)/float64(c.height)-0.5)
		return plane.Clamp(float32(80*(position-distance)), 0, 1)
	}))
}

// sampleBackdrop never returns the photo's own backdrop if isCut, because that still shows the whole garment.
func (c *compositor) sampleBackdrop(g garment, isCut bool) []plane.Plane {
	backdrop := g.photo
	switch choice := c.random.Float64(); {
	case choice < 0.1 || isCut && choice < 0.6:
		return c.fillGray(1)
	case choice < 0.15 || isCut && choice < 0.75:
		return c.fillGray(max(0, c.sampleUniform(-0.5, 1)))
	case choice < 0.55 || isCut:
		shadow := g.mask.Blur(float64(c.sampleUniform(0.8, 3)))
		darkness, offsetX, offsetY := c.sampleUniform(0, 0.6), c.random.IntN(7)-3, c.random.IntN(7)-4
		texture := c.sampleTexture(c.sampleBool(0.35))
		backdrop = overlayPlanes(texture, c.fillGray(0), plane.Generate(c.width, c.height, func(x, y int) float32 {
			return darkness * shadow.GetPixel(x+offsetX, y+offsetY)
		}))
	}
	for range 2 {
		if c.sampleBool(0.2) {
			backdrop = c.addSecondSurface(backdrop)
		}
	}
	if c.sampleBool(0.2) { // The backdrop takes nearly the garment's color.
		share, matched := c.sampleUniform(0.6, 0.95), make([]plane.Plane, len(backdrop))
		for channel := range matched {
			mean, _ := g.photo[channel].ComputeWeightedMoments(g.mask)
			gain := 1 + share*(min(3, (mean+0.02)/(backdrop[channel].ComputeMean()+0.02))-1)
			matched[channel] = backdrop[channel].MapValues(func(value float32) float32 { return gain * value })
		}
		backdrop = matched
	}
	unevenness, light := c.sampleUniform(0, 0.12), sampleField(c.random, c.width, c.height, 3)
	light = light.MapValues(func(value float32) float32 { return 1 + unevenness*value })
	return plane.MapChannels(backdrop, light.MultiplyValues)
}

// sampleExample returns a padded square photo and its mask.
func (c *compositor) sampleExample() finder.Example {
	g := c.sampleGarment()
	c.width, c.height = finder.Size, finder.Size
	if longer := max(g.mask.Width, g.mask.Height); c.sampleBool(0.75) {
		c.width, c.height = finder.Size*g.mask.Width/longer, finder.Size*g.mask.Height/longer
	}
	g = c.placeGarment(g)
	isCut := c.sampleBool(0.12)
	if isCut { // Straps and heels: what remains are bands along the zeros of a field.
		halfWidth, field := c.sampleUniform(0.15, 0.9), sampleField(c.random, c.width, c.height, 4+c.random.IntN(6))
		g.mask = g.mask.CombineValues(field, func(coverage, value float32) float32 {
			return coverage * plane.Clamp(16*max(halfWidth-max(value, -value), value-1), 0, 1)
		})
	}
	fabric := g.photo
	if c.sampleBool(0.3) {
		fabric = c.recolorPhoto(fabric)
	}
	if c.sampleBool(0.3) { // Panels of another fabric, which may have the backdrop's color.
		threshold, field := c.sampleUniform(0, 1), sampleField(c.random, c.width, c.height, 3+c.random.IntN(6))
		panels := field.MapValues(func(value float32) float32 { return plane.Clamp(12*(value-threshold), 0, 1) })
		if c.sampleBool(0.4) {
			fabric = overlayPlanes(fabric, overlayPlanes(fabric, c.fillGray(1), c.fillGray(c.sampleUniform(0.7, 0.9))[0]), panels)
		} else {
			fabric = overlayPlanes(fabric, c.sampleTexture(true), panels)
		}
	}
	photo := overlayPlanes(c.sampleBackdrop(g, isCut), fabric, g.mask)
	if c.sampleBool(0.1) {
		gray := plane.ComputeLuminance(photo)
		photo = []plane.Plane{gray, gray, gray}
	}
	if c.sampleBool(0.1) {
		deviation := c.sampleUniform(0, 0.04)
		noise := plane.Generate(c.width, c.height, func(int, int) float32 { return deviation * float32(c.random.NormFloat64()) })
		photo = plane.MapChannels(photo, func(channel plane.Plane) plane.Plane {
			return channel.CombineValues(noise, func(value, offset float32) float32 { return value + offset })
		})
	}
	return finder.Example{Photo: plane.MapChannels(photo, padWithBorderMedian), Mask: padToSquare(g.mask)}
}

// padWithBorderMedian pads one channel of a photo as a studio's data set does.
func padWithBorderMedian(channel plane.Plane) plane.Plane {
	median := channel.ComputeBorderMedian()
	centered := channel.MapValues(func(value float32) float32 { return value - median })
	return padToSquare(centered).MapValues(func(value float32) float32 { return plane.Clamp(value+median, 0, 1) })
}
