package dataset

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"io"
	"iter"
	"slices"

	"github.com/gen2brain/avif"
	"github.com/gen2brain/heic"
)

// HEIC and AVIF share one container, a tree of boxes. The decoders ignore some of an image's properties, so this file reads
// those.

const (
	// maxContainerHeaderBytes covers the metadata box, which is at the start of the file.
	maxContainerHeaderBytes = 1 << 20
	// fullBoxHeaderBytes is the size of the version and the flags with which some boxes start.
	fullBoxHeaderBytes = 4
	// minHEICWidth is the width below which the HEIC module assumes a wrong row length for the chroma planes.
	minHEICWidth = 128
)

var errMalformedContainer = errors.New("no image properties")

// box is one element of the container.
type box struct {
	kind    string
	payload []byte
}

// iterateBoxes yields the complete boxes at the start of content.
func iterateBoxes(content []byte) iter.Seq[box] {
	const headerBytes = 8
	return func(yield func(box) bool) {
		for rest := content; len(rest) >= headerBytes; {
			size := int(binary.BigEndian.Uint32(rest))
			if size < headerBytes || size > len(rest) || !yield(box{string(rest[4:headerBytes]), rest[headerBytes:size:size]}) {
				return
			}
			rest = rest[size:]
		}
	}
}

// findBox returns the payload of the first box of a kind if it has at least minBytes, and otherwise nil.
func findBox(boxes iter.Seq[box], kind string, minBytes int) []byte {
	for candidate := range boxes {
		if candidate.kind == kind && len(candidate.payload) >= minBytes {
			return candidate.payload
		}
	}
	return nil
}

// consumeInteger removes a big-endian integer from the start of content. Missing bytes count as absent digits.
func consumeInteger(content *[]byte, byteCount int) (value int) {
	byteCount = min(byteCount, len(*content))
	for _, digit := range (*content)[:byteCount] {
		value = value<<8 | int(digit)
	}
	*content = (*content)[byteCount:]
	return value
}

// readImageProperties returns the properties of the primary image in the order of their application, and those of all images.
func readImageProperties(file *io.SectionReader) (primary, all []box) {
	metadata := findBox(iterateBoxes(readBytes(file, 0, int(min(file.Size(), maxContainerHeaderBytes)))), "meta", 0)
	consumeInteger(&metadata, fullBoxHeaderBytes)
	// An item ID has 2 bytes in version 0 of a box, and 4 bytes in later ones.
	getIDBytes := func(header int) int { return 2 << min(1, header>>24) }
	primaryItem := findBox(iterateBoxes(metadata), "pitm", 0)
	primaryID := consumeInteger(&primaryItem, getIDBytes(consumeInteger(&primaryItem, fullBoxHeaderBytes)))
	containers := iterateBoxes(findBox(iterateBoxes(metadata), "iprp", 0))
	all = slices.Collect(iterateBoxes(findBox(containers, "ipco", 0)))
	associations := findBox(containers, "ipma", 0)
	header := consumeInteger(&associations, fullBoxHeaderBytes)
	indexBytes := 1 + header&1
	for consumeInteger(&associations, 4); len(associations) > 0; { // The entry count is implied by the length.
		id := consumeInteger(&associations, getIDBytes(header))
		for range consumeInteger(&associations, 1) {
			// The highest bit marks an essential property, and indexes start at 1.
			if index := consumeInteger(&associations, indexBytes) & (1<<(8*indexBytes-1) - 1); id == primaryID &&
				index > 0 && index <= len(all) {
				primary = append(primary, all[index-1])
			}
		}
	}
	return primary, all
}

// isContainerComplete reports whether the file holds its whole box of media data. The decoders return a blank image otherwise.
func isContainerComplete(file *io.SectionReader) bool {
	const untilEndOfFile, hasLongSize = 0, 1
	for offset, boxCount := int64(0), 0; boxCount < maxChunkCount; boxCount++ {
		header := readBytes(file, offset, 16)
		if header == nil {
			break
		}
		size := uint64(binary.BigEndian.Uint32(header))
		if size == hasLongSize {
			size = binary.BigEndian.Uint64(header[8:])
		}
		if offset += int64(min(size, MaxFileBytes)); size == untilEndOfFile || string(header[4:8]) == "mdat" {
			return offset <= file.Size()
		}
	}
	return false
}

func decodeContainerConfig(file *io.SectionReader) (image.Config, error) {
	if !isContainerComplete(file) {
		return image.Config{}, io.ErrUnexpectedEOF
	}
	properties, _ := readImageProperties(file)
	extents := findBox(slices.Values(properties), "ispe", fullBoxHeaderBytes+8)
	if extents == nil {
		return image.Config{}, errMalformedContainer
	}
	consumeInteger(&extents, fullBoxHeaderBytes)
	return image.Config{Width: consumeInteger(&extents, 4), Height: consumeInteger(&extents, 4)}, nil
}

// decodeHEIC refuses what the module would decode wrongly. The module applies the rotation itself.
func decodeHEIC(file *io.SectionReader) (rowSource, error) {
	properties, all := readImageProperties(file)
	if slices.ContainsFunc(all, func(property box) bool {
		return property.kind == "auxC" && (bytes.Contains(property.payload, []byte("auxid:1")) ||
			bytes.Contains(property.payload, []byte(":alpha")))
	}) {
		return nil, errors.New("transparency")
	}
	decoded, err := heic.Decode(io.NewSectionReader(file, 0, file.Size()))
	if err != nil {
		return nil, err
	}
	if width := decoded.Bounds().Dx(); width < minHEICWidth {
		return nil, fmt.Errorf("width of %d pixels, expected at least %d", width, minHEICWidth)
	}
	repairFirstPixels(decoded)
	const rangeFlagOffset = 10 // after "nclx" and three 16-bit codes
	if slices.ContainsFunc(properties, func(property box) bool {
		payload := property.payload
		return property.kind == "colr" && len(payload) > rangeFlagOffset && string(payload[:4]) == "nclx" &&
			payload[rangeFlagOffset]>>7 == 0
	}) {
		expandVideoRange(decoded)
	}
	return standardImage{decoded}, nil
}

func decodeAVIF(file *io.SectionReader) (rowSource, error) {
	decoded, err := avif.Decode(io.NewSectionReader(file, 0, file.Size()))
	repairFirstPixels(decoded)
	return standardImage{decoded}, err
}

// repairFirstPixels copies the start of the second row to the first. Both modules free their output before they return it, so
// their allocator has overwritten its first bytes.
func repairFirstPixels(decoded image.Image) {
	const overwrittenBytes = 32
	repairPlane := func(plane []uint8, stride int) { copy(plane[:min(overwrittenBytes, stride)], plane[stride:]) }
	switch typed := decoded.(type) {
	case *image.YCbCr:
		repairPlane(typed.Y, typed.YStride)
	case *image.Gray:
		repairPlane(typed.Pix, typed.Stride)
	case *image.NRGBA:
		repairPlane(typed.Pix, typed.Stride)
	case *image.RGBA:
		repairPlane(typed.Pix, typed.Stride)
	}
}

// readAVIFOrientation returns the EXIF orientation that equals the image's counterclockwise rotation followed by its mirroring.
func readAVIFOrientation(file *io.SectionReader) int {
	properties, _ := readImageProperties(file)
	rotation := findBox(slices.Values(properties), "irot", 1)
	orientations := [4]int{1, 8, 3, 6}
	if mirror := findBox(slices.Values(properties), "imir", 1); mirror != nil {
		orientations = [2][4]int{{4, 5, 2, 7}, {2, 7, 4, 5}}[mirror[0]&1] // 0 exchanges top and bottom.
	}
	return orientations[consumeInteger(&rotation, 1)&3]
}
