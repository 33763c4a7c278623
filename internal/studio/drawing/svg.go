package drawing

import (
	"fmt"
	"html"
	"image"
	"maps"
	"math"
	"slices"
	"strconv"
)

const (
	// traceScale is the number of traced pixels per model pixel. At 4, no corner shows in a curve of the model's pixels.
	traceScale = 4
	// traceTolerancePixels is how far a simplified outline may be from the traced one, in traced pixels.
	traceTolerancePixels = 0.2
	// toneCount is the number of equal steps from paper to black. A tone is then within 11 of 255 levels of the ink.
	toneCount = 12
)

// toneLayers are the groups of an SVG sketch. Each has the tones after the previous group's, up to lastTone. The light ones keep
// pencil and washes, and a designer can delete each as a whole.
var toneLayers = []struct {
	id       string
	lastTone int
}{{"tint", 2}, {"shading", toneCount / 2}, {"lines", toneCount}}

type point struct{ x, y float64 }

// encodeSVG returns the outlines of the model's ink as filled paths.
func encodeSVG(ink []uint8, output frame, isTransparent bool, metadata map[string]string) []byte {
	bounds := output.getBounds()
	output.size = traceScale * output.modelSize
	traced := output.enlargeInk(ink)
	file := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %d %d"`,
		bounds.Dx(), bounds.Dy(), traced.Rect.Dx(), traced.Rect.Dy())
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		file = fmt.Appendf(file, ` data-%s="%s"`, key, html.EscapeString(metadata[key]))
	}
	file = append(file, " preserveAspectRatio=\"none\">\n"...)
	if !isTransparent {
		file = fmt.Appendf(file, "<rect id=\"paper\" width=\"%d\" height=\"%d\" fill=\"#fff\"/>\n", traced.Rect.Dx(), traced.Rect.Dy())
	}
	tone := 1
	for _, layer := range toneLayers {
		file = fmt.Appendf(file, "<g id=\"%s\" fill-rule=\"evenodd\">\n", layer.id)
		for ; tone <= layer.lastTone; tone++ {
			file = appendTonePath(file, traced, tone)
		}
		file = append(file, "</g>\n"...)
	}
	return append(file, "</svg>\n"...)
}

// appendTonePath appends a path, unless it is empty, around the ink that rounds to tone or a darker one. Its opacity darkens the
// paths of the lighter tones below it by one step.
func appendTonePath(file []byte, ink *image.Alpha, tone int) []byte {
	outlines := traceOutlines(ink, uint8(math.Ceil((float64(tone)-0.5)*math.MaxUint8/toneCount)))
	if len(outlines) == 0 {
		return file
	}
	file = fmt.Appendf(file, `<path fill-opacity="%.4g" d="`, 1/float64(toneCount-tone+1))
	for _, outline := range outlines {
		command := byte('M')
		for _, vertex := range simplifyPath(nil, outline) {
			file, command = appendTenths(append(appendTenths(append(file, command), vertex.x), ' '), vertex.y), 'L'
		}
		file = append(file, 'Z')
	}
	return append(file, "\"/>\n"...)
}

// appendTenths appends a coordinate with one decimal. An outline of ink at the edge can lie before 0, outside the view box.
func appendTenths(file []byte, coordinate float64) []byte {
	tenths := int64(math.RoundToEven(10 * max(0, coordinate)))
	return append(strconv.AppendInt(file, tenths/10, 10), '.', byte('0'+tenths%10))
}

// crossing is where an outline passes between a pixel inside it and the adjacent pixel at the offset outward.
type crossing struct{ inside, outward image.Point }

// traceOutlines returns the closed outlines of the pixels at or above minInk, by marching squares.
// Each ends with its first point.
func traceOutlines(ink *image.Alpha, minInk uint8) (outlines [][]point) {
	getInk := func(pixel image.Point) uint8 { return ink.AlphaAt(pixel.X, pixel.Y).A }
	left := image.Pt(-1, 0)
	// Every outline has a crossing to the left of some pixel. isVisited marks those pixels.
	isVisited := make([]bool, len(ink.Pix))
	for index, value := range ink.Pix {
		if value < minInk || isVisited[index] || (index%ink.Stride > 0 && ink.Pix[index-1] >= minInk) {
			continue
		}
		start := crossing{image.Pt(index%ink.Stride, index/ink.Stride), left}
		var outline []point
		for current := start; outline == nil || current != start; {
			inside, outward := current.inside, current.outward
			if outward == left {
				isVisited[ink.PixOffset(inside.X, inside.Y)] = true
			}
			distance := (float64(getInk(inside)-minInk) + 0.5) / float64(getInk(inside)-getInk(inside.Add(outward)))
			outline = append(outline, point{
				float64(inside.X) + 0.5 + distance*float64(outward.X), float64(inside.Y) + 0.5 + distance*float64(outward.Y),
			})
			forward := image.Pt(-outward.Y, outward.X)
			switch ahead := inside.Add(forward); {
			case getInk(ahead.Add(outward)) >= minInk:
				current = crossing{ahead.Add(outward), forward.Mul(-1)}
			case getInk(ahead) >= minInk:
				current.inside = ahead
			default:
				current.outward = forward
			}
		}
		outlines = append(outlines, append(outline, outline[0]))
	}
	return outlines
}

// simplifyPath appends the vertices of path that the Douglas-Peucker algorithm keeps, except the last.
func simplifyPath(kept, path []point) []point {
	first, last := path[0], path[len(path)-1]
	chordX, chordY := last.x-first.x, last.y-first.y
	inverseSquaredLength := 1 / max(chordX*chordX+chordY*chordY, 1e-12)
	farthestIndex, maxSquaredDistance := 0, traceTolerancePixels*traceTolerancePixels
	for i := 1; i < len(path)-1; i++ {
		x, y := path[i].x-first.x, path[i].y-first.y
		if fraction := (x*chordX + y*chordY) * inverseSquaredLength; fraction >= 1 {
			x, y = x-chordX, y-chordY
		} else if fraction > 0 {
			x, y = x-fraction*chordX, y-fraction*chordY
		}
		if squaredDistance := x*x + y*y; squaredDistance > maxSquaredDistance {
			farthestIndex, maxSquaredDistance = i, squaredDistance
		}
	}
	if farthestIndex == 0 {
		return append(kept, first)
	}
	return simplifyPath(simplifyPath(kept, path[:farthestIndex+1]), path[farthestIndex:])
}
