package dataset

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/jpeg"
	"math"
	"math/bits"
	"slices"
)

// image/jpeg counts the restart interval of a scan that has only the luma in the units of an interleaved scan, which are larger
// if the chroma is subsampled. In a gray file the two units are equal. So this file splits a progressive JPEG file in two that
// image/jpeg decodes: a gray file with the scans that have only the luma, and a color file with the others.

const (
	jpegBlockSize = 8
	// segmentHeaderBytes is the length of a marker and the length field after it.
	segmentHeaderBytes = 4
	// The offsets in the payload of a frame header. Each component has an ID, its sampling factors and its quantization table.
	componentCountOffset, lumaIDOffset, lumaTableOffset = 5, 6, 8
)

// splitJPEG holds the segments of a progressive file, each scan with its entropy-coded data.
type splitJPEG struct {
	// frame is the payload of the frame header, which graySegments lacks.
	frame                       []byte
	graySegments, colorSegments []byte
	// isDCInterleaved is set if the luma's DC coefficients are in colorSegments, and hasSeparateDC if they are in graySegments.
	isDCInterleaved, hasSeparateDC bool
	// dcSteps holds the first value of each quantization table, by its ID.
	dcSteps map[byte]int
}

// decodeSplitJPEG returns nil unless content is a complete progressive YCbCr file.
func decodeSplitJPEG(content []byte) *image.YCbCr {
	split := splitProgressiveScans(content)
	if split == nil || split.isDCInterleaved == split.hasSeparateDC || split.dcSteps[split.frame[lumaTableOffset]] == 0 {
		return nil
	}
	color, isColor := decodeSegments(split.colorSegments).(*image.YCbCr)
	if !isColor {
		return nil
	}
	var dcScan []byte
	if split.isDCInterleaved {
		dcScan = encodeDCScan(color, split.frame[lumaIDOffset], split.dcSteps[split.frame[lumaTableOffset]])
	}
	grayFrame := slices.Concat(split.frame[:componentCountOffset], []byte{1}, split.frame[lumaIDOffset:lumaTableOffset+1])
	gray, isGray := decodeSegments(encodeSegment(progressiveFrameMarker, grayFrame), dcScan, split.graySegments).(*image.Gray)
	if !isGray {
		return nil
	}
	color.Y, color.YStride = gray.Pix, gray.Stride
	return color
}

// decodeSegments returns nil if image/jpeg refuses the file that consists of segments.
func decodeSegments(segments ...[]byte) image.Image {
	content := slices.Concat([]byte{0xff, startOfImageMarker}, slices.Concat(segments...), []byte{0xff, endOfImageMarker})
	decoded, err := jpeg.Decode(bytes.NewReader(content))
	if err != nil {
		return nil
	}
	return decoded
}

// splitProgressiveScans returns nil unless content is a progressive file whose segments reach the end marker.
func splitProgressiveScans(content []byte) *splitJPEG {
	split := &splitJPEG{dcSteps: map[byte]int{}}
	for rest := bytes.TrimPrefix(content, []byte{0xff, startOfImageMarker}); len(rest) >= 2 && rest[0] == 0xff; {
		marker := rest[1]
		switch {
		case marker == 0xff: // A fill byte.
			rest = rest[1:]
			continue
		case marker == endOfImageMarker && split.frame != nil:
			return split
		case len(rest) < segmentHeaderBytes || (marker >= firstRestartMarker && marker <= endOfImageMarker):
			return nil
		}
		end := 2 + int(binary.BigEndian.Uint16(rest[2:]))
		if end < segmentHeaderBytes || end > len(rest) {
			return nil
		}
		payload := rest[segmentHeaderBytes:end]
		if marker == startOfScanMarker {
			end += len(cutAtMarker(rest[end:]))
		}
		if !split.addSegment(marker, payload, rest[:end]) {
			return nil
		}
		rest = rest[end:]
	}
	return nil
}

// addSegment reports whether the segment is valid as far as the split depends on it.
func (s *splitJPEG) addSegment(marker byte, payload, segment []byte) bool {
	isGray, isColor := true, true
	switch marker {
	case progressiveFrameMarker:
		if len(payload) <= lumaTableOffset {
			return false
		}
		s.frame, isGray = payload, false
	case quantizationMarker:
		const tableLength = jpegBlockSize * jpegBlockSize
		for len(payload) > tableLength {
			id, valueBytes := payload[0]&0xf, 1+int(payload[0]>>4)
			if s.dcSteps[id] = int(payload[1]); valueBytes > 1 {
				s.dcSteps[id] = int(binary.BigEndian.Uint16(payload[1:]))
			}
			payload = payload[min(len(payload), 1+valueBytes*tableLength):]
		}
	case startOfScanMarker:
		// The payload is a count, an ID and a selector of tables per component, and then the index of the first coefficient.
		const firstCoefficientOffset = 3
		if s.frame == nil || len(payload) <= firstCoefficientOffset {
			return false
		}
		hasLuma := payload[1] == s.frame[lumaIDOffset] // A scan lists its components in the order of the frame.
		isGray = hasLuma && payload[0] == 1
		isColor = !isGray
		s.isDCInterleaved = s.isDCInterleaved || (hasLuma && isColor)
		s.hasSeparateDC = s.hasSeparateDC || (isGray && payload[firstCoefficientOffset] == 0)
	}
	if isGray {
		s.graySegments = append(s.graySegments, segment...)
	}
	if isColor {
		s.colorSegments = append(s.colorSegments, segment...)
	}
	return true
}

func encodeSegment(marker byte, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{0xff, marker}, uint16(2+len(payload))), payload...)
}

// encodeDCScan returns a Huffman table and a scan with the DC coefficients of the luma of flat, which has no other coefficients.
// dcStep is their quantization step.
func encodeDCScan(flat *image.YCbCr, componentID byte, dcStep int) []byte {
	// A difference is coded as its bit count in codeLength bits, followed by that many bits.
	const codeLength, maxCodeLength, symbolCount, levelShift = 4, 16, 12, 128
	table := make([]byte, 1+maxCodeLength)
	table[codeLength] = symbolCount
	for symbol := range byte(symbolCount) {
		table = append(table, symbol)
	}
	scan := slices.Concat(encodeSegment(huffmanTableMarker, table), encodeSegment(startOfScanMarker, []byte{1, componentID, 0, 0, 0, 0}))
	var pendingBits, pendingCount, previous int
	writeBits := func(value, count int) {
		pendingBits = pendingBits<<count | value&(1<<count-1)
		for pendingCount += count; pendingCount >= 8; pendingCount -= 8 {
			if scan = append(scan, byte(pendingBits>>(pendingCount-8))); scan[len(scan)-1] == 0xff {
				scan = append(scan, 0)
			}
		}
	}
	for y := 0; y < flat.Rect.Dy(); y += jpegBlockSize {
		for x := 0; x < flat.Rect.Dx(); x += jpegBlockSize {
			coefficient := int(math.Round((float64(flat.Y[flat.YOffset(x, y)]) - levelShift) * jpegBlockSize / float64(dcStep)))
			difference := coefficient - previous
			bitCount := bits.Len(uint(max(difference, -difference)))
			if previous = coefficient; difference < 0 {
				difference--
			}
			writeBits(bitCount, codeLength)
			writeBits(difference, bitCount)
		}
	}
	writeBits(-1, 7) // Ones complete the last byte.
	return scan
}
