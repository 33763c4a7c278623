package drawing

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"codeberg.org/go-pdf/fpdf"

	"github.com/sketchmix/sketchmix/internal/model/curve"
)

const pdfSignature = "%PDF-"

// encodePDF returns one page with the sketch in its center, and one optional content group per layer. It paints no paper.
func (s sketchFile) encodePDF(curves curve.Drawing) ([]byte, error) {
	document := fpdf.NewCustom(&fpdf.InitType{UnitStr: "mm", Size: fpdf.SizeType{Wd: s.page.width, Ht: s.page.height}})
	// The same request gives the same bytes, as it does in the other formats.
	document.SetCreationDate(time.Unix(0, 0).UTC())
	document.SetModificationDate(time.Unix(0, 0).UTC())
	document.SetCatalogSort(true)
	document.SetCreator("sketchmix", false)
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(s.metadata)) {
		entries = append(entries, fmt.Sprintf("%s=%+q", key, s.metadata[key]))
	}
	document.SetKeywords(strings.Join(entries, " "), false)
	// The keywords are at the end of the file. IsSketch finds this comment, because the uncompressed page is at its start.
	document.SetCompression(false)
	document.AddPage()
	document.RawWriteStr("% " + strings.Join(entries, " "))

	scale := s.page.getPixelSize(s.size)
	width, height := scale*float64(s.size.X), scale*float64(s.size.Y)
	origin := curve.Point{X: (s.page.width - width) / 2, Y: (s.page.height - height) / 2}
	document.SetLineCapStyle("round")
	document.SetLineJoinStyle("round")
	document.ClipRect(origin.X, origin.Y, width, height, false)
	for _, layer := range curves.Transform(scale, origin) {
		document.BeginLayer(document.AddLayer(layer.Name, true))
		for _, shape := range layer.Shapes {
			drawPDFPath(document, shape)
		}
		document.EndLayer()
	}
	document.ClipEnd()
	var file bytes.Buffer
	err := document.Output(&file)
	return file.Bytes(), err
}

func drawPDFPath(document *fpdf.Fpdf, shape curve.Shape) {
	gray, style := int(^shape.Ink), "F"
	if shape.Width > 0 {
		style = "D"
		document.SetDrawColor(gray, gray, gray)
		document.SetLineWidth(shape.Width)
	} else {
		document.SetFillColor(gray, gray, gray)
	}
	for _, path := range shape.Paths {
		document.MoveTo(path[0][0].X, path[0][0].Y)
		for _, segment := range path {
			if segment.IsLine() {
				document.LineTo(segment[3].X, segment[3].Y)
			} else {
				document.CurveBezierCubicTo(segment[1].X, segment[1].Y, segment[2].X, segment[2].Y, segment[3].X, segment[3].Y)
			}
		}
		if path.IsClosed() {
			document.ClosePath()
		}
	}
	document.DrawPath(style)
}
