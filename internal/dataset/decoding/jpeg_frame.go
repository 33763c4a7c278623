package decoding

// This file and jpeg_scan.go read the Huffman-coded JPEG files that image/jpeg refuses: those with any sampling factors, also in
// CMYK, and subsampled ones with restart markers in scans of one component. They follow ITU-T T.81. image/jpeg is faster, and has
// already refused the file, so they tolerate no damage.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image/color"
	"io"
	"math"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	blockSide, blockLength = 8, 64
	maxJPEGTableCount      = 4
	cmykComponentCount     = 4
	// segmentHeaderBytes is the length of a marker and the length field after it.
	segmentHeaderBytes = 4
	// The offsets in the payload of a frame header. Each component has an ID, its sampling factors and its quantization table.
	componentCountOffset, firstComponentOffset, componentBytes = 5, 6, 3
)

var errInvalidSegment = errors.New("invalid segment")

// jpegBlock holds coefficients in zigzag order, and after transformBlock samples in row-major order.
type jpegBlock [blockLength]int16

type jpegComponent struct {
	id, tableID                      byte
	horizontalFactor, verticalFactor int
	// blocks is nil before the component's first scan. Each row has blockStride of them.
	blocks      []jpegBlock
	blockStride int
	// steps is the quantization table at the time of that scan.
	steps [blockLength]uint16
}

// jpegFrame is a rowSource once decodeJPEGFrame has returned it.
type jpegFrame struct {
	width, height                          int
	maxHorizontalFactor, maxVerticalFactor int
	isProgressive                          bool
	components                             []jpegComponent
	// adobeTransform holds the color transform of an Adobe segment, if there is one.
	adobeTransform     []byte
	hasJFIFSegment     bool
	restartInterval    int
	quantizationTables [maxJPEGTableCount][blockLength]uint16
	// huffmanTables is by class and ID, as in a segment.
	huffmanTables map[byte]huffmanTable
}

func decodeJPEGFrame(content []byte) (*jpegFrame, error) {
	frame := &jpegFrame{huffmanTables: map[byte]huffmanTable{}}
	for content = bytes.TrimPrefix(content, []byte{0xff, startOfImageMarker}); ; {
		header, rest, err := frame.readToScan(content)
		if err != nil {
			return nil, err
		} else if header == nil {
			return frame, frame.transformBlocks()
		}
		data := cutAtMarker(rest)
		if err := frame.decodeScan(header, data); err != nil {
			return nil, fmt.Errorf("marker %#x: %w", startOfScanMarker, err)
		}
		content = rest[len(data):]
	}
}

// readToScan reads segments, and returns the next scan's header and what follows it. header is nil at the end of the image.
func (f *jpegFrame) readToScan(content []byte) (header, rest []byte, err error) {
	for rest = content; len(rest) >= 2 && rest[0] == 0xff; {
		marker := rest[1]
		switch {
		case marker == 0xff: // A fill byte
			rest = rest[1:]
			continue
		case marker == endOfImageMarker:
			return nil, nil, nil
		case len(rest) < segmentHeaderBytes:
			return nil, nil, io.ErrUnexpectedEOF
		}
		end := 2 + int(binary.BigEndian.Uint16(rest[2:]))
		if end < segmentHeaderBytes || end > len(rest) {
			return nil, nil, errInvalidSegment
		} else if marker == startOfScanMarker {
			return rest[segmentHeaderBytes:end], rest[end:], nil
		} else if err := f.readSegment(marker, rest[segmentHeaderBytes:end]); err != nil {
			return nil, nil, fmt.Errorf("marker %#x: %w", marker, err)
		}
		rest = rest[end:]
	}
	return nil, nil, io.ErrUnexpectedEOF
}

func (f *jpegFrame) readSegment(marker byte, payload []byte) error {
	const jfifMarker, adobeMarker, transformOffset = 0xe0, 0xee, 11
	switch {
	case isFrameMarker(marker):
		return f.readFrameHeader(marker, payload)
	case marker == quantizationMarker:
		return f.readQuantizationTables(payload)
	case marker == huffmanTableMarker:
		return f.readHuffmanTables(payload)
	case marker == restartIntervalMarker && len(payload) == 2:
		f.restartInterval = int(binary.BigEndian.Uint16(payload))
	case marker == jfifMarker && bytes.HasPrefix(payload, []byte("JFIF\x00")):
		f.hasJFIFSegment = true
	case marker == adobeMarker && bytes.HasPrefix(payload, []byte("Adobe")) && len(payload) > transformOffset:
		f.adobeTransform = payload[transformOffset:][:1]
	case marker < jfifMarker:
		return errInvalidSegment
	}
	return nil
}

func isFrameMarker(marker byte) bool {
	return marker >= baselineFrameMarker && marker <= progressiveFrameMarker
}

func (f *jpegFrame) readFrameHeader(marker byte, payload []byte) error {
	const sampleBits, maxFactor = 8, 4
	if f.components != nil || len(payload) <= firstComponentOffset || payload[0] != sampleBits {
		return errInvalidSegment
	}
	count := int(payload[componentCountOffset])
	if count == 2 || count > cmykComponentCount || len(payload) != firstComponentOffset+count*componentBytes {
		return errInvalidSegment
	}
	f.isProgressive = marker == progressiveFrameMarker
	f.height, f.width = int(binary.BigEndian.Uint16(payload[1:])), int(binary.BigEndian.Uint16(payload[3:]))
	for fields := payload[firstComponentOffset:]; len(fields) > 0; fields = fields[componentBytes:] {
		horizontal, vertical := int(fields[1]>>4), int(fields[1]&0xf)
		if min(horizontal, vertical) < 1 || max(horizontal, vertical) > maxFactor || fields[2] >= maxJPEGTableCount {
			return errInvalidSegment
		}
		f.maxHorizontalFactor, f.maxVerticalFactor = max(f.maxHorizontalFactor, horizontal), max(f.maxVerticalFactor, vertical)
		f.components = append(f.components, jpegComponent{id: fields[0], tableID: fields[2], horizontalFactor: horizontal, verticalFactor: vertical})
	}
	return nil
}

func (f *jpegFrame) readQuantizationTables(payload []byte) error {
	for len(payload) > 0 {
		id, valueBytes := payload[0]&0xf, 1+int(payload[0]>>4)
		if id >= maxJPEGTableCount || valueBytes > 2 || len(payload) <= valueBytes*blockLength {
			return errInvalidSegment
		}
		var table [blockLength]uint16
		for offset, value := range payload[1:][:valueBytes*blockLength] {
			table[offset/valueBytes] = table[offset/valueBytes]<<8 | uint16(value)
		}
		f.quantizationTables[id], payload = table, payload[1+valueBytes*blockLength:]
	}
	return nil
}

func (f *jpegFrame) transformBlocks() error {
	if len(f.components) == 0 {
		return io.ErrUnexpectedEOF
	}
	for _, component := range f.components {
		if component.steps[0] == 0 {
			return fmt.Errorf("component %d has no scan or no quantization table", component.id)
		}
		for index := range component.blocks {
			transformBlock(&component.blocks[index], &component.steps)
		}
	}
	return nil
}

// zigzagIndexes holds the row-major index of each coefficient, and cosines the basis of the transform by frequency and position.
var zigzagIndexes, cosines = func() (indexes []int, basis [blockSide][blockSide]float64) {
	for diagonal := range 2*blockSide - 1 {
		for step := max(0, diagonal-blockSide+1); step <= min(diagonal, blockSide-1); step++ {
			x, y := step, diagonal-step
			if diagonal%2 == 1 {
				x, y = y, x
			}
			indexes = append(indexes, y*blockSide+x)
			basis[y][x] = math.Sqrt(float64(1+min(y, 1))/blockSide) * math.Cos(float64((2*x+1)*y)*math.Pi/(2*blockSide))
		}
	}
	return indexes, basis
}()

// transformBlock applies the inverse discrete cosine transform.
func transformBlock(block *jpegBlock, steps *[blockLength]uint16) {
	const levelShift = 128
	var rows [blockSide][blockSide]float64
	for position, index := range zigzagIndexes {
		if block[position] != 0 {
			for x, cosine := range &cosines[index%blockSide] {
				rows[index/blockSide][x] += float64(block[position]) * float64(steps[position]) * cosine
			}
		}
	}
	for index := range block {
		sample := float64(levelShift)
		for frequency := range rows {
			sample += rows[frequency][index%blockSide] * cosines[frequency][index/blockSide]
		}
		block[index] = int16(RoundToByte(sample))
	}
}

func (f *jpegFrame) getDimensions() (width, height int) { return f.width, f.height }

// isYCbCr reports whether the first three components are luma and chroma.
func (f *jpegFrame) isYCbCr() bool {
	isColor := len(f.components) == dataset.ColorChannelCount
	switch {
	case isColor && f.hasJFIFSegment:
		return true
	case f.adobeTransform != nil:
		return len(f.components) > 1 && f.adobeTransform[0] != 0
	}
	return isColor && f.components[0].id != 'R'
}

func (f *jpegFrame) readRow(y int, row pixelRow) error {
	isYCbCr := f.isYCbCr()
	for x := range row[OpacityPlane] {
		samples := [cmykComponentCount]uint8{3: 0xff} // CMYK files store the complement of each ink.
		for index := range max(len(f.components), dataset.ColorChannelCount) {
			component := &f.components[min(index, len(f.components)-1)]
			column, line := x*component.horizontalFactor/f.maxHorizontalFactor, y*component.verticalFactor/f.maxVerticalFactor
			samples[index] = uint8(component.blocks[line/blockSide*component.blockStride+column/blockSide][line%blockSide*blockSide+column%blockSide])
		}
		red, green, blue := samples[0], samples[1], samples[2]
		if isYCbCr {
			if red, green, blue = color.YCbCrToRGB(red, green, blue); len(f.components) == cmykComponentCount {
				red, green, blue = ^red, ^green, ^blue
			}
		}
		applyBlack := func(value uint8) uint32 { return uint32(value) * 0x101 * uint32(samples[3]) / 0xff }
		row.setPixel(x, applyBlack(red), applyBlack(green), applyBlack(blue), math.MaxUint16)
	}
	return nil
}
