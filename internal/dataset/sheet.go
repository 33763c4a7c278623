package dataset

import (
	"fmt"
	"image"
	"image/color"
	"io"

	"golang.org/x/image/draw"
	"golang.org/x/image/font"
	"golang.org/x/image/font/gofont/goregular"
	"golang.org/x/image/font/opentype"
	"golang.org/x/image/math/fixed"
)

const (
	sheetCellPixels   = 64
	sheetGapPixels    = 4
	sheetMarginPixels = 12
	sheetFontPixels   = 15
	sheetBackground   = 232
)

// SheetRow is one labelled row of a contact sheet. Build it with NewPhotoRow or NewSketchRow.
type SheetRow struct {
	label        string
	pixels       []uint8
	channelCount int
}

// NewPhotoRow returns a row that shows the concatenated photos.
func NewPhotoRow(label string, photos []uint8) SheetRow {
	return SheetRow{label: label, pixels: photos, channelCount: 1}
}

// NewPhotoRowWithChannels is NewPhotoRow for photos of channelCount channels.
func NewPhotoRowWithChannels(label string, photos []uint8, channelCount int) SheetRow {
	return SheetRow{label: label, pixels: photos, channelCount: channelCount}
}

// NewSketchRow returns a row that shows the concatenated sketches as dark lines on light paper.
func NewSketchRow(label string, sketches []uint8) SheetRow {
	return SheetRow{label: label, pixels: invertPixels(sketches), channelCount: 1}
}

// WriteContactSheet encodes rows of size×size images as one PNG. Each image is enlarged by an integer factor, and
// each row shows at most columnCount images.
func WriteContactSheet(writer io.Writer, rows []SheetRow, size, columnCount int) error {
	if size < 1 || columnCount < 1 {
		return fmt.Errorf("contact sheet size %d and columnCount %d must be positive", size, columnCount)
	}
	face, err := loadLabelFace()
	if err != nil {
		return err
	}
	labelPixels, usedColumnCount := 0, 0
	for _, row := range rows {
		labelPixels = max(labelPixels, font.MeasureString(face, row.label).Ceil())
		usedColumnCount = max(usedColumnCount, min(columnCount, len(row.pixels)/(size*size*row.channelCount)))
	}
	cellPixels := size * max(1, sheetCellPixels/size)
	pitch, left := cellPixels+sheetGapPixels, labelPixels+2*sheetMarginPixels
	sheet := image.NewRGBA(image.Rect(0, 0, left+usedColumnCount*pitch+sheetMarginPixels, len(rows)*pitch+2*sheetMarginPixels))
	draw.Draw(sheet, sheet.Rect, image.NewUniform(color.Gray{Y: sheetBackground}), image.Point{}, draw.Src)
	for rowIndex, row := range rows {
		top := sheetMarginPixels + rowIndex*pitch
		baseline := fixed.P(sheetMarginPixels, top+cellPixels/2+sheetFontPixels/3)
		(&font.Drawer{Dst: sheet, Src: image.Black, Face: face, Dot: baseline}).DrawString(row.label)
		for column := range min(columnCount, len(row.pixels)/(size*size*row.channelCount)) {
			length := size * size * row.channelCount
			source := buildImage(row.pixels[column*length:][:length], size)
			cell := image.Rect(0, 0, cellPixels, cellPixels).Add(image.Pt(left+column*pitch, top))
			draw.NearestNeighbor.Scale(sheet, cell, source, source.Bounds(), draw.Src, nil)
		}
	}
	return pngEncoder.Encode(writer, sheet)
}

func loadLabelFace() (font.Face, error) {
	typeface, err := opentype.Parse(goregular.TTF)
	if err != nil {
		return nil, fmt.Errorf("parse the label font: %w", err)
	}
	return opentype.NewFace(typeface, &opentype.FaceOptions{Size: sheetFontPixels, DPI: 72, Hinting: font.HintingFull})
}
