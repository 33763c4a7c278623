package decoding

import (
	"bytes"
	"image"
	"io"
)

// The HEIC module does not report the errors of its codec, so this file looks for their causes and their effects.

// hasZeroFilledItem reports whether a coded image holds a run of zeros, as an interrupted copy leaves it. HEVC escapes every third
// zero byte, so only a unit's length prefix has such a run, and never a long one.
func hasZeroFilledItem(file *io.SectionReader) bool {
	const maxZeroCount = 16
	metadata := readMetadata(file)
	isCoded := listCodedItems(findBox(iterateBoxes(metadata), "iinf", 0))
	locations := findBox(iterateBoxes(metadata), "iloc", 0)
	version, sizes := consumeInteger(&locations, fullBoxHeaderBytes)>>24, consumeInteger(&locations, 2)
	idBytes, offsetBytes, lengthBytes, baseBytes, indexBytes := 2<<(version/2&1), sizes>>12, sizes>>8&15, sizes>>4&15, sizes&15
	if version == 0 {
		indexBytes = 0
	}
	remainingBytes := file.Size() // This bounds the work for extents that overlap.
	// The entry count is implied by the length.
	for consumeInteger(&locations, idBytes); len(locations) > 0 && lengthBytes > 0; {
		id, constructionMethod := consumeInteger(&locations, idBytes), consumeInteger(&locations, 2*min(1, version))&15
		consumeInteger(&locations, 2) // The data reference
		base := consumeInteger(&locations, baseBytes)
		for extentCount := consumeInteger(&locations, 2); extentCount > 0 && len(locations) > 0; extentCount-- {
			consumeInteger(&locations, indexBytes)
			offset, length := int64(base+consumeInteger(&locations, offsetBytes)), consumeInteger(&locations, lengthBytes)
			if !isCoded[id] || constructionMethod != 0 || offset < 0 || length < 0 || int64(length) > remainingBytes {
				continue
			}
			remainingBytes -= int64(length)
			if bytes.Contains(ReadBytes(file, offset, length), make([]byte, maxZeroCount)) {
				return true
			}
		}
	}
	return false
}

// listCodedItems returns the set of the IDs of the HEVC items in the payload of an item information box.
func listCodedItems(information []byte) map[int]bool {
	consumeInteger(&information, 2<<min(1, consumeInteger(&information, fullBoxHeaderBytes)>>24)) // The entry count
	isCoded := map[int]bool{}
	for entry := range iterateBoxes(information) {
		idBytes := 2
		if version := consumeInteger(&entry.payload, fullBoxHeaderBytes) >> 24; version > 2 {
			idBytes = 4
		}
		id := consumeInteger(&entry.payload, idBytes)
		consumeInteger(&entry.payload, 2) // The protection index
		isCoded[id] = bytes.HasPrefix(entry.payload, []byte("hvc1"))
	}
	return isCoded
}

// hasUndecodedPixels reports whether a block of the image is 0 in all three planes. That is the content of the codec's new
// buffer, and is no color of the RGB gamut.
func hasUndecodedPixels(decoded image.Image) bool {
	const step = 8 // The smallest coding block
	planes, isYCbCr := decoded.(*image.YCbCr)
	for y := step / 2; isYCbCr && y < planes.Rect.Dy(); y += step {
		for x := step / 2; x < planes.Rect.Dx(); x += step {
			if pixel := planes.YCbCrAt(x, y); pixel.Y|pixel.Cb|pixel.Cr == 0 {
				return true
			}
		}
	}
	return false
}
