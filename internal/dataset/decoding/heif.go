package decoding

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/color"
	"io"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/gen2brain/avif"
	"github.com/gen2brain/heic"
)

// HEIC and AVIF share one container, a tree of boxes. The decoders ignore some of an image's properties, so this file reads
// those.

const (
	// maxContainerHeaderBytes bounds the metadata box.
	maxContainerHeaderBytes = 16 << 20
	// fullBoxHeaderBytes is the size of the version and the flags with which some boxes start.
	fullBoxHeaderBytes = 4
	// minHEICWidth is the width below which the HEIC module assumes a wrong row length for the chroma planes.
	minHEICWidth = 128
)

var (
	errMalformedContainer = errors.New("no image properties")
	errIncompleteDecoding = errors.New("the decoder stopped before the end of the image")
)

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
	metadata := readMetadata(file)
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

// locateBox returns the position of the payload of the first top-level box of a kind, or false unless the file holds all of it.
func locateBox(file *io.SectionReader, kind string) (start, end int64, isFound bool) {
	const untilEndOfFile, hasLongSize, shortHeaderBytes, longHeaderBytes = 0, 1, 8, 16
	for range maxChunkCount {
		header := ReadBytes(file, end, shortHeaderBytes)
		if header == nil {
			break
		}
		size := uint64(binary.BigEndian.Uint32(header))
		start = end + shortHeaderBytes
		if longSize := ReadBytes(file, start, longHeaderBytes-shortHeaderBytes); size == hasLongSize && longSize != nil {
			start, size = end+longHeaderBytes, binary.BigEndian.Uint64(longSize)
		} else if size == untilEndOfFile {
			size = uint64(file.Size() - end)
		}
		if end += int64(min(size, MaxFileBytes+1)); end < start || end > file.Size() {
			break
		}
		if string(header[4:]) == kind {
			return start, end, true
		}
	}
	return 0, 0, false
}

// readMetadata returns the boxes inside the metadata box, which Samsung's cameras write after the media data.
func readMetadata(file *io.SectionReader) []byte {
	start, end, _ := locateBox(file, "meta")
	metadata := ReadBytes(file, start, int(min(end-start, maxContainerHeaderBytes)))
	consumeInteger(&metadata, fullBoxHeaderBytes)
	return metadata
}

func decodeContainerConfig(file *io.SectionReader) (image.Config, error) {
	if _, _, isFound := locateBox(file, "mdat"); !isFound { // The decoders would return a blank image.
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

// readContainerDisplayedSize applies the clean aperture and the rotation to the result of decodeContainerConfig.
func readContainerDisplayedSize(file *io.SectionReader, config image.Config) image.Point {
	stored := image.Rect(0, 0, config.Width, config.Height)
	properties, _ := readImageProperties(file)
	if area := parseCleanAperture(findBox(slices.Values(properties), "clap", 0), stored.Size()).Intersect(stored); !area.Empty() {
		stored = area
	}
	return transposeIfRotated(stored.Size(), readContainerOrientation(file))
}

// decodeHEIC refuses what the module would decode wrongly. The module applies the rotation itself.
func decodeHEIC(file *io.SectionReader) (rowSource, error) {
	properties, all := readImageProperties(file)
	if hasAlphaItem(all) {
		return nil, errors.New("transparency")
	}
	if hasZeroFilledItem(file) {
		return nil, errors.New("part of the coded image is zeros")
	}
	// The module refuses the generic major brand mif1, even with heic as a compatible one.
	const brandOffset, brand = 8, "heic"
	decoded, err := heic.Decode(io.MultiReader(io.NewSectionReader(file, 0, brandOffset), strings.NewReader(brand),
		io.NewSectionReader(file, int64(brandOffset+len(brand)), file.Size())))
	if err != nil {
		return nil, err
	}
	if hasUndecodedPixels(decoded) {
		return nil, errIncompleteDecoding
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
	return StandardImage{decoded}, nil
}

// decodeAVIF applies the clean aperture, which the module ignores.
func decodeAVIF(file *io.SectionReader) (rowSource, error) {
	decoded, err := avif.Decode(io.NewSectionReader(file, 0, file.Size()))
	if err != nil {
		return nil, err
	}
	repairFirstPixels(decoded)
	properties, all := readImageProperties(file)
	// The module reports success if the codec fails, and returns zeros.
	if _, _, _, opacity := decoded.At(decoded.Bounds().Dx()/2, decoded.Bounds().Dy()/2).RGBA(); opacity == 0 && !hasAlphaItem(all) {
		return nil, errIncompleteDecoding
	}
	aperture := findBox(slices.Values(properties), "clap", 0)
	if aperture == nil {
		return StandardImage{decoded}, nil
	}
	area := parseCleanAperture(aperture, decoded.Bounds().Size())
	if area.Empty() || !area.In(decoded.Bounds()) {
		return nil, fmt.Errorf("clean aperture %v is not inside the image %v", area, decoded.Bounds())
	}
	return StandardImage{croppedImage{decoded.(image.RGBA64Image), area}}, nil
}

func hasAlphaItem(properties []box) bool {
	return slices.ContainsFunc(properties, func(property box) bool {
		return property.kind == "auxC" && (bytes.Contains(property.payload, []byte("auxid:1")) ||
			bytes.Contains(property.payload, []byte(":alpha")))
	})
}

// parseCleanAperture takes four fractions: the width, the height, and the two offsets of the center from the image's.
func parseCleanAperture(payload []byte, size image.Point) image.Rectangle {
	var values [4]float64
	for index := range values {
		numerator := int32(consumeInteger(&payload, 4))
		values[index] = float64(numerator) / float64(max(1, consumeInteger(&payload, 4)))
	}
	round := func(value float64) int { return int(math.Round(value)) }
	corner := image.Pt(round(values[2]+(float64(size.X)-values[0])/2), round(values[3]+(float64(size.Y)-values[1])/2))
	return image.Rectangle{corner, corner.Add(image.Pt(round(values[0]), round(values[1])))}
}

// croppedImage is an area of an image, moved to the origin, as far as StandardImage reads it.
type croppedImage struct {
	image.RGBA64Image
	area image.Rectangle
}

func (c croppedImage) Bounds() image.Rectangle { return c.area.Sub(c.area.Min) }

func (c croppedImage) RGBA64At(x, y int) color.RGBA64 {
	return c.RGBA64Image.RGBA64At(x+c.area.Min.X, y+c.area.Min.Y)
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

// readContainerOrientation returns the EXIF orientation that equals the image's counterclockwise rotation followed by its mirroring.
func readContainerOrientation(file *io.SectionReader) int {
	properties, _ := readImageProperties(file)
	rotation := findBox(slices.Values(properties), "irot", 1)
	orientations := [4]int{1, 8, 3, 6}
	if mirror := findBox(slices.Values(properties), "imir", 1); mirror != nil {
		orientations = [2][4]int{{4, 5, 2, 7}, {2, 7, 4, 5}}[mirror[0]&1] // 0 exchanges top and bottom.
	}
	return orientations[consumeInteger(&rotation, 1)&3]
}
