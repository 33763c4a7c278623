package dataset

import (
	"cmp"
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
	Label        string
	Pixels       []uint8
	channelCount int
	// size is 0 for images of the size that WriteContactSheet is given.
	size int
}

// NewPhotoRow returns a row that shows the concatenated photos.
func NewPhotoRow(label string, photos []uint8) SheetRow {
	return SheetRow{Label: label, Pixels: photos, channelCount: 1}
}

// NewPhotoRowWithChannels is NewPhotoRow for photos of channelCount channels.
func NewPhotoRowWithChannels(label string, photos []uint8, channelCount int) SheetRow {
	return SheetRow{Label: label, Pixels: photos, channelCount: channelCount}
}

// NewSketchRow returns a row that shows the concatenated sketches as dark lines on light paper.
func NewSketchRow(label string, sketches []uint8) SheetRow {
	return SheetRow{Label: label, Pixels: InvertPixels(sketches), channelCount: 1}
}

// NewPairRows returns a row of the photos and a row of the sketches. They keep the image size of pairs.
func NewPairRows(label string, pairs *Pairs) []SheetRow {
	rows := []SheetRow{
		NewPhotoRowWithChannels(label+" photos", pairs.Photos, pairs.GetChannelCount()),
		NewSketchRow(label+" sketches", pairs.Sketches),
	}
	rows[0].size, rows[1].size = pairs.Size, pairs.Size
	return rows
}

// listImages returns up to maxCount images.
func (r SheetRow) listImages(defaultSize, maxCount int) (images []image.Image) {
	size := cmp.Or(r.size, defaultSize)
	length := size * size * r.channelCount
	for index := range min(maxCount, len(r.Pixels)/length) {
		images = append(images, buildImage(r.Pixels[index*length:][:length], size))
	}
	return images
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
	labelPixels, usedColumnCount, maxSize := 0, 0, size
	for _, row := range rows {
		labelPixels = max(labelPixels, font.MeasureString(face, row.Label).Ceil())
		usedColumnCount, maxSize = max(usedColumnCount, len(row.listImages(size, columnCount))), max(maxSize, row.size)
	}
	cellPixels := maxSize * max(1, sheetCellPixels/maxSize)
	pitch, left := cellPixels+sheetGapPixels, labelPixels+2*sheetMarginPixels
	sheet := image.NewRGBA(image.Rect(0, 0, left+usedColumnCount*pitch+sheetMarginPixels, len(rows)*pitch+2*sheetMarginPixels))
	draw.Draw(sheet, sheet.Rect, image.NewUniform(color.Gray{Y: sheetBackground}), image.Point{}, draw.Src)
	for rowIndex, row := range rows {
		top := sheetMarginPixels + rowIndex*pitch
		baseline := fixed.P(sheetMarginPixels, top+cellPixels/2+sheetFontPixels/3)
		(&font.Drawer{Dst: sheet, Src: image.Black, Face: face, Dot: baseline}).DrawString(row.Label)
		for column, source := range row.listImages(size, columnCount) {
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
