package decoding

import (
	"crypto/sha256"
	"encoding/binary"
	"image"
	"math"
)

// PixelDigest identifies a picture whatever its file's metadata and lossless format, its layout and the model. It is the SHA-256 of
//
//	4+4 bytes  the displayed width and height, little-endian
//	N bytes    the luminance of each displayed pixel on a white backdrop, in row-major order
//
// Stored assignments of sketches to styles depend on this definition.
type PixelDigest = [sha256.Size]byte

// flattenRow stores the 8-bit luminance of pixels on a white backdrop in luminances.
func flattenRow(luminances []uint8, pixels pixelRow) {
	opacities := pixels[OpacityPlane]
	for x, luminance := range pixels[LuminancePlane] {
		luminances[x] = uint8(min(math.MaxUint8, (uint32(luminance)+math.MaxUint16-uint32(opacities[x]))>>8))
	}
}

// computePixelDigest takes the luminances in the stored orientation.
func computePixelDigest(stored *image.Gray, orientation int) PixelDigest {
	displayed := transposeIfRotated(stored.Rect.Size(), orientation)
	getOffset := func(x, y int) int {
		point := mapToStored(image.Pt(x, y), displayed, orientation)
		return point.Y*stored.Stride + point.X
	}
	digest := sha256.New()
	digest.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(displayed.X)), uint32(displayed.Y)))
	// Several displayed rows are gathered at once, so that a rotated image is read along its stored rows.
	const maxRowCount = 32
	rows, xStep, yStep := make([]uint8, maxRowCount*displayed.X), getOffset(1, 0)-getOffset(0, 0), getOffset(0, 1)-getOffset(0, 0)
	for top := 0; top < displayed.Y; top += maxRowCount {
		rowCount, offset := min(maxRowCount, displayed.Y-top), getOffset(0, top)
		for y := 0; y < rowCount && xStep == 1; y++ {
			digest.Write(stored.Pix[offset+y*yStep:][:displayed.X])
		}
		if xStep != 1 {
			gatherRows(rows[:rowCount*displayed.X], displayed.X, stored.Pix, offset, xStep, yStep)
			digest.Write(rows[:rowCount*displayed.X])
		}
	}
	return PixelDigest(digest.Sum(nil))
}

// gatherRows fills rows of width pixels from those of source at offset + x×xStep + y×yStep.
func gatherRows(rows []uint8, width int, source []uint8, offset, xStep, yStep int) {
	const tileWidth = 32
	for left := 0; left < width; left += tileWidth {
		for y := 0; y*width < len(rows); y++ {
			tile, index := rows[y*width+left:y*width+min(left+tileWidth, width)], offset+left*xStep+y*yStep
			for x := range tile {
				tile[x], index = source[index], index+xStep
			}
		}
	}
}
