package freehand

import (
	"image"
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/image/vector"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// vertex is a point of a garment's right half. x is the distance from its axis, and the image's side is 1.
type vertex struct{ x, y float32 }

// cut is the right half of a symmetric garment.
type cut struct {
	// outline runs from the top of the axis to its bottom.
	outline []vertex
	seams   [][]vertex
	// panel is a polygon of another tone, such as the inside of a collar.
	panel []vertex
}

func (c *compositor) sampleCut() cut {
	if c.sampleBool(0.25) {
		waist, hem, crotch := c.sampleUniform(0.13, 0.19), c.sampleUniform(0.65, 0.94), c.sampleUniform(0.35, 0.48)
		inner := c.sampleUniform(0.02, 0.1)
		outer := inner + c.sampleUniform(0.12, 0.2)
		return cut{
			outline: []vertex{{0, 0.09}, {waist, 0.08}, {waist + 0.04, 0.3}, {outer, hem}, {inner, hem + 0.01}, {0, crotch}},
			seams:   [][]vertex{{{0, 0.14}, {waist, 0.13}}, {{0, 0.14}, {0, crotch}}, {{waist - 0.08, 0.14}, {waist - 0.05, 0.21}, {waist + 0.02, 0.23}}},
			panel:   []vertex{{0, 0.09}, {waist, 0.08}, {0, 0.12}},
		}
	}
	chest, hem, neck := c.sampleUniform(0.14, 0.24), c.sampleUniform(0.78, 0.93), c.sampleUniform(0.05, 0.09)
	hip, neckline := chest*c.sampleUniform(0.9, 1.6), c.sampleUniform(0.16, 0.26)
	shoulder, armpit := vertex{chest + 0.01, 0.15}, vertex{chest, 0.35}
	var sleeve []vertex
	switch choice := c.random.Float64(); {
	case choice < 0.4:
		sleeve = []vertex{{chest + c.sampleUniform(0.12, 0.19), 0.29}, {chest + 0.09, 0.39}}
	case choice < 0.8:
		cuff := vertex{hip + c.sampleUniform(0.04, 0.08), c.sampleUniform(0.65, 0.8)}
		cuff.x = min(cuff.x, 0.38)
		sleeve = []vertex{{chest + 0.11, 0.35}, {cuff.x + 0.08, cuff.y - 0.02}, cuff}
	}
	collar := []vertex{{neck, 0.1}, {0.8 * neck, 0.6*neckline + 0.04}, {0.4 * neck, neckline - 0.01}, {0, neckline}}
	result := cut{
		outline: slices.Concat([]vertex{{0, 0.12}, {neck, 0.1}, shoulder}, sleeve,
			[]vertex{armpit, {chest * c.sampleUniform(0.85, 1), 0.52}, {hip, hem - 0.02}, {hip / 2, hem}, {0, hem}}),
		seams: [][]vertex{collar, {shoulder, {chest - 0.02, 0.26}, armpit}, {{0, hem - 0.04}, {hip, hem - 0.06}}},
		panel: append(slices.Clone(collar), vertex{0, 0.12}),
	}
	if c.sampleBool(0.4) {
		result.seams = append(result.seams, []vertex{{0.012, neckline}, {0.012, hem}},
			[]vertex{{0.05, 0.55}, {0.13, 0.55}, {0.13, 0.65}, {0.05, 0.65}, {0.05, 0.55}})
	}
	return result
}

// fillPolygons returns the coverage of the polygons and of their reflections at the vertical axis.
func fillPolygons(polygons ...[]vertex) plane.Plane {
	rasterizer, coverage := vector.NewRasterizer(renderSize, renderSize), image.NewAlpha(image.Rect(0, 0, renderSize, renderSize))
	for _, polygon := range polygons {
		rasterizer.MoveTo((0.5+polygon[0].x)*renderSize, polygon[0].y*renderSize)
		for _, next := range polygon[1:] {
			rasterizer.LineTo((0.5+next.x)*renderSize, next.y*renderSize)
		}
		rasterizer.ClosePath()
	}
	rasterizer.Draw(coverage, coverage.Rect, image.Opaque, image.Point{})
	return plane.Generate(renderSize, renderSize, func(x, y int) float32 {
		return float32(max(coverage.Pix[y*renderSize+x], coverage.Pix[(y+1)*renderSize-1-x])) / 255
	})
}

func drawSeams(seams [][]vertex, halfWidth float32) plane.Plane {
	var segments [][]vertex
	for _, seam := range seams {
		for index, end := range seam[1:] {
			start := seam[index]
			scale := halfWidth / float32(math.Hypot(float64(end.x-start.x), float64(end.y-start.y)))
			x, y := scale*(end.y-start.y), scale*(start.x-end.x)
			segments = append(segments, []vertex{{start.x + x, start.y + y}, {end.x + x, end.y + y}, {end.x - x, end.y - y}, {start.x - x, start.y - y}})
		}
	}
	return fillPolygons(segments...)
}

func (c *compositor) sampleColor() (color []float32) {
	luminance := c.sampleUniform(0.15, 0.85)
	for range 3 {
		color = append(color, luminance*c.sampleUniform(0.75, 1.15))
	}
	return color
}

// samplePrint returns the coverage of a second color: stripes, an all-over print, a motif or nothing.
func (c *compositor) samplePrint() plane.Plane {
	choice, period, threshold := c.random.Float64(), c.sampleUniform(25, 80), c.sampleUniform(0.3, 1.2)
	field := sampleField(c.random, renderSize, renderSize, 12+c.random.IntN(40))
	return plane.Generate(renderSize, renderSize, func(x, y int) float32 {
		switch {
		case choice < 0.1:
			return plane.Clamp(4*float32(math.Sin(2*math.Pi*float64(y)/float64(period))), 0, 1)
		case choice < 0.25 || choice < 0.5 && math.Hypot(float64(x-renderSize/2), float64(y-2*renderSize/5)) < float64(period):
			return plane.Clamp(6*(field.GetPixel(x, y)-threshold), 0, 1)
		}
		return 0
	})
}

// sampleShading returns the factor by which folds, wrinkles, the weave and uneven light change a fabric's color.
func (c *compositor) sampleShading() plane.Plane {
	light, drape := sampleField(c.random, renderSize, renderSize, 4), sampleField(c.random, renderSize, renderSize, 5)
	creases, weave := sampleField(c.random, renderSize, renderSize, 9), sampleField(c.random, renderSize, renderSize, 200)
	foldDepth, weaveDepth, sharpness := c.sampleUniform(0.05, 0.3), c.sampleUniform(0, 0.03), c.sampleUniform(3, 12)
	wrinkles, wrinkleDepth := sampleField(c.random, renderSize, renderSize, 20+c.random.IntN(60)), c.sampleUniform(0, 0.04)
	checkDepth, checkPeriod := max(0, c.sampleUniform(-1.2, 0.3)), 4+c.random.IntN(8)
	return plane.Generate(renderSize, renderSize, func(x, y int) float32 {
		// A fold is a highlight beside a shadow, along a zero of the field.
		distance := sharpness * creases.GetPixel(x, y/3+renderSize/3)
		fold := 2 * distance / (1 + distance*distance) * plane.Clamp(drape.GetPixel(x, y)+0.4, 0, 1)
		check := plane.ConvertBool(2*(x%checkPeriod) < checkPeriod) - plane.ConvertBool(2*(y%checkPeriod) < checkPeriod)
		return 1 + 0.05*light.GetPixel(x, y) + foldDepth*fold + wrinkleDepth*wrinkles.GetPixel(x, y) +
			weaveDepth*weave.GetPixel(x, y) + checkDepth*check
	})
}

// drawGarment returns a procedural photo of a garment that lies on a plain backdrop.
func drawGarment(random *rand.Rand) garment {
	c := &compositor{random: random, width: renderSize, height: renderSize}
	shape, warpDeviation := c.sampleCut(), c.sampleUniform(3, 9)
	warpX, warpY := sampleField(random, renderSize, renderSize, 6), sampleField(random, renderSize, renderSize, 6)
	layers := plane.Remap(
		[]plane.Plane{fillPolygons(shape.outline).Blur(3), drawSeams(shape.seams, c.sampleUniform(0.002, 0.005)), fillPolygons(shape.panel), c.samplePrint()},
		plane.Generate(renderSize, renderSize, func(x, y int) float32 { return float32(x) + warpDeviation*warpX.GetPixel(x, y) }),
		plane.Generate(renderSize, renderSize, func(x, y int) float32 { return float32(y) + warpDeviation*warpY.GetPixel(x, y) }))
	mask, seams, panel, printed := layers[0].SelectAbove(0.5), layers[1], layers[2], layers[3]
	shading, seamDepth, panelDepth := c.sampleShading(), c.sampleUniform(0.1, 0.5), c.sampleUniform(0, 0.5)
	fabricColor, printColor, backdropColor := c.sampleColor(), c.sampleColor(), c.sampleColor()
	for math.Abs(float64(backdropColor[1]-fabricColor[1])) < 0.25 {
		backdropColor = c.sampleColor()
	}
	coverage, shadow := mask.Blur(0.8), mask.Blur(4)
	photo := make([]plane.Plane, len(fabricColor))
	for channel := range photo {
		photo[channel] = plane.Generate(renderSize, renderSize, func(x, y int) float32 {
			index := y*renderSize + x
			fabric := fabricColor[channel] + printed.Values[index]*(printColor[channel]-fabricColor[channel])
			fabric *= shading.Values[index] * (1 - seamDepth*seams.Values[index]) * (1 - panelDepth*panel.Values[index])
			backdrop := backdropColor[channel] * (1 + 0.03*warpX.Values[index]) * (1 - 0.3*shadow.GetPixel(x-2, y-3))
			return backdrop + coverage.Values[index]*(fabric-backdrop)
		})
	}
	return garment{photo, mask}
}
