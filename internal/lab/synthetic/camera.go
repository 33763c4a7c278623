package synthetic

import (
	"math"
	"math/rand/v2"
)

// Camera is how a studio photographs garments. The zero value shows a plain bright garment on a dark backdrop.
type Camera struct {
	// HasLightBackdrop shows a dark garment on a light backdrop.
	HasLightBackdrop bool
	// BackdropGray moves the backdrop's luminance towards gray and reduces the contrast with it.
	BackdropGray float64
	// PrintProbability is the fraction of procedural garments that have stripes, spots or color blocks.
	PrintProbability float64
	// Lighting is the largest relative change of brightness from the center to one side, in a random direction per photo.
	Lighting float64
	// Vignette is the relative loss of brightness in the corners.
	Vignette float64
	// Clutter is the contrast of objects and mottling behind the garment.
	Clutter float64
	// Blur is the defocus radius in frame units.
	Blur float64
	// ExtraNoise is added to the sensor noise's standard deviation of 0.03.
	ExtraNoise float64
}

// PhotoVariation is the range from which a test bed draws each studio's Camera.
type PhotoVariation int

// The levels of PhotoVariation. Each includes the variation of the levels before it.
const (
	// PlainPhotos gives every studio the zero Camera.
	PlainPhotos PhotoVariation = iota
	// VariedPhotos adds dark and light backdrops, prints, lighting, blur and noise.
	VariedPhotos
	// ClutteredPhotos adds objects behind the garment.
	ClutteredPhotos
)

func sampleCamera(random *rand.Rand, variation PhotoVariation) Camera {
	sampleRange := func(low, high float64) float64 { return sampleUniform(random, low, high) }
	if variation == PlainPhotos {
		return Camera{}
	}
	camera := Camera{
		HasLightBackdrop: random.IntN(2) == 1, BackdropGray: sampleRange(0, 0.25), PrintProbability: sampleRange(0.2, 0.7),
		Lighting: sampleRange(0, 0.2), Vignette: sampleRange(0, 0.2), Blur: max(0, sampleRange(-0.3, 0.3)),
		ExtraNoise: sampleRange(-0.02, 0.015),
	}
	if variation == ClutteredPhotos {
		camera.Clutter = sampleRange(0.1, 0.25)
	}
	return camera
}

// shadeGarment fills the Tone of a procedural garment.
func (camera Camera) shadeGarment(c canvas) {
	sampleRange := func(low, high float64) float64 { return sampleUniform(c.random, low, high) }
	shade, slope := sampleRange(0.4, 0.85), sampleRange(-0.015, 0.015)
	printContrast, fabric := 0.0, drawFlat(c)
	if c.random.Float64() < camera.PrintProbability {
		prints := []pattern{
			newStripes(45*float64(c.random.IntN(4)), sampleRange(3, 5), sampleRange(1, 2)),
			newStripes(90, FrameUnits, sampleRange(4, 8)),
			mapPattern(newNoise(9), func(noise float64) float64 { return clampToUnit(3 * noise) }),
		}
		printContrast, fabric = sampleRange(0.25, 0.5), prints[c.random.IntN(len(prints))](c)
	}
	for index, mask := range c.Mask {
		if mask > 0 {
			at := c.getPixel(index)
			c.Tone[index] = mask * (shade + slope*(at.x-FrameUnits/2)) * (1 - printContrast*fabric(at))
		}
	}
}

// takePhoto fills the garment's Photo from its Tone and Mask.
func (camera Camera) takePhoto(c canvas) {
	scene := camera.drawClutter(c)
	for index, tone := range c.Tone {
		scene[index] = 0.05 + camera.BackdropGray + (1-camera.BackdropGray)*tone + (1-c.Mask[index])*scene[index]
		if camera.HasLightBackdrop {
			scene[index] = 1 - scene[index]
		}
	}
	light := newDirection(sampleUniform(c.random, 0, 360))
	lighting := camera.Lighting * c.random.Float64()
	c.Photo = make([]uint8, len(scene))
	for index, luminance := range scene {
		at := c.getPixel(index)
		if camera.Blur > 0 {
			luminance = c.blurPlane(scene, at, camera.Blur)
		}
		x, y := 2*at.x/FrameUnits-1, 2*at.y/FrameUnits-1
		luminance *= 1 + lighting*(x*light.x+y*light.y) - camera.Vignette*(x*x+y*y)/2
		c.Photo[index] = quantizeUnit(luminance + (0.03+camera.ExtraNoise)*c.random.NormFloat64())
	}
}

// drawClutter returns the backdrop's deviation towards the garment's luminance: mottling, and bars such as rails and shelves.
func (camera Camera) drawClutter(c canvas) []float64 {
	clutter := make([]float64, c.Size*c.Size)
	if camera.Clutter == 0 {
		return clutter
	}
	for range 1 + c.random.IntN(3) {
		center := point{FrameUnits * c.random.Float64(), FrameUnits * c.random.Float64()}
		direction := newDirection(90*math.Round(c.random.Float64()) + 10*c.random.NormFloat64())
		halfLength := sampleUniform(c.random, 1, 10)
		half := point{direction.x * halfLength, direction.y * halfLength}
		c.drawSegment(clutter, point{center.x - half.x, center.y - half.y}, point{center.x + half.x, center.y + half.y},
			sampleUniform(c.random, 0.8, 3))
	}
	mottling := newNoise(5)(c)
	for index := range clutter {
		clutter[index] = camera.Clutter * (clutter[index] + 0.25*mottling(c.getPixel(index)))
	}
	return clutter
}
