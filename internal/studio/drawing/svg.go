package drawing

import (
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/sketchmix/sketchmix/internal/model/curve"
)

// encodeSVG returns one group per layer. Illustrator names a layer after its id, and Inkscape after its label.
func (s sketchFile) encodeSVG(curves curve.Drawing) []byte {
	const layerFormat = `<g id="%s" inkscape:label="%[1]s" inkscape:groupmode="layer"`
	file := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d"`, s.size.X, s.size.Y)
	for _, key := range slices.Sorted(maps.Keys(s.metadata)) {
		file = fmt.Appendf(file, ` data-%s="%s"`, key, html.EscapeString(s.metadata[key]))
	}
	file = append(file, ` xmlns:inkscape="http://www.inkscape.org/namespaces/inkscape">`+"\n"...)
	if !s.isTransparent {
		file = fmt.Appendf(file, layerFormat+`><rect width="%d" height="%d" fill="#fff"/></g>`+"\n", "paper", s.size.X, s.size.Y)
	}
	for _, layer := range curves {
		file = fmt.Appendf(file, layerFormat+` fill="none" stroke-linecap="round" stroke-linejoin="round">`+"\n", layer.Name)
		for _, shape := range layer.Shapes {
			file = appendSVGPath(file, shape)
		}
		file = append(file, "</g>\n"...)
	}
	return append(file, svgTrailer...)
}

func appendSVGPath(file []byte, shape curve.Shape) []byte {
	if shape.Width > 0 {
		file = fmt.Appendf(file, `<path stroke="#%02x%02[1]x%02[1]x" stroke-width="%.3g" d="`, ^shape.Ink, shape.Width)
	} else {
		file = fmt.Appendf(file, `<path fill="#%02x%02[1]x%02[1]x" d="`, ^shape.Ink)
	}
	for _, path := range shape.Paths {
		file = appendSVGCommand(file, 'M', path[0][0])
		for _, segment := range path {
			if segment.IsLine() {
				file = appendSVGCommand(file, 'L', segment[3])
			} else {
				file = appendSVGCommand(file, 'C', segment[1:]...)
			}
		}
		if path.IsClosed() {
			file = append(file, 'Z')
		}
	}
	return append(file, "\"/>\n"...)
}

func appendSVGCommand(file []byte, command byte, points ...curve.Point) []byte {
	for _, point := range points {
		for _, coordinate := range [...]float64{point.X, point.Y} {
			file, command = strconv.AppendFloat(append(file, command), math.Round(100*coordinate)/100, 'f', -1, 64), ' '
		}
	}
	return file
}
