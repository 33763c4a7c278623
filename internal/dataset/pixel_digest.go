package dataset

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
	opacities := pixels[opacityPlane]
	for x, luminance := range pixels[luminancePlane] {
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
	row, step := make([]uint8, displayed.X), getOffset(1, 0)-getOffset(0, 0)
	for y := range displayed.Y {
		offset := getOffset(0, y)
		for x := range row {
			row[x] = stored.Pix[offset+x*step]
		}
		digest.Write(row)
	}
	return PixelDigest(digest.Sum(nil))
}
