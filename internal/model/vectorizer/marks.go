package vectorizer

import "github.com/sketchmix/sketchmix/internal/model/gan/plane"

// maxWrongArea is the largest area, in pixels, of the marks that a drawing may invent or lose without a further attempt.
const maxWrongArea = 80

// markReference holds what the marks of a drawing are compared with. In a sketch without a gray area, pens darken the lines on
// purpose and no mark is wrong, so its reference is nil.
type markReference struct {
	// lightest and darkest are the extrema within shiftRadius. smoothed lacks the checkerboard of generators.
	lightest, darkest, smoothed plane.Plane
	// isOnTone is 1 in the gray areas and on their borders. It omits the lightest ones, whose lines another attempt would turn into tones.
	isOnTone plane.Plane
}

// shiftRadius is the distance within which a shifted or sharper edge is the same mark.
const shiftRadius = 2

func newMarkReference(ink plane.Plane) *markReference {
	const toneRadius, minLightTone, minTone, maxTone, minToneArea = 3, 0.03, 0.1, 0.88, 1000 // Wide or merged strokes are darker or smaller.
	floors := erodePlane(ink, toneRadius)
	findCores := func(minFloor float32) plane.Plane {
		isGray := floors.MapValues(func(floor float32) float32 { return plane.ConvertBool(floor > minFloor && floor < maxTone) })
		return removeSmallComponents(erodePlane(isGray, 1), minToneArea)
	}
	if findCores(minLightTone).ComputeMean() == 0 {
		return nil
	}
	return &markReference{
		lightest: erodePlane(ink, shiftRadius), darkest: dilatePlane(ink, shiftRadius), smoothed: ink.Blur(0.4),
		isOnTone: dilatePlane(findCores(minTone), toneRadius+2),
	}
}

// measureWrongAreas counts the pixels in which rendered is darker or lighter than all of the sketch nearby, or in which the sketch
// is darker than all of rendered nearby.
func (r *markReference) measureWrongAreas(rendered plane.Plane) (totalArea, areaOnTones float64) {
	const maxInventedInk, maxLostInk = 0.13, 0.08
	if r == nil {
		return 0, 0
	}
	darkestDrawn := dilatePlane(rendered, shiftRadius)
	for index, drawn := range rendered.Values {
		isInvented := max(drawn-r.darkest.Values[index], r.lightest.Values[index]-drawn) > maxInventedInk
		if isInvented || r.smoothed.Values[index]-darkestDrawn.Values[index] > maxLostInk {
			totalArea, areaOnTones = totalArea+1, areaOnTones+float64(r.isOnTone.Values[index])
		}
	}
	return totalArea, areaOnTones
}
