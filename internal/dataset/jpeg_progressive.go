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

// image/jpeg counts the restart interval of a scan that has one component in the units of an interleaved scan, which are larger
// if a sampling factor exceeds 1. In a gray file the two units are equal. So this file splits a JPEG file into files that
// image/jpeg decodes: a gray one with the scans of each such component alone, and a color file with the others.

const (
	jpegBlockSize = 8
	// segmentHeaderBytes is the length of a marker and the length field after it.
	segmentHeaderBytes = 4
	// The offsets in the payload of a frame header. Each component has an ID, its sampling factors and its quantization table.
	componentCountOffset, firstComponentOffset, componentBytes = 5, 6, 3
	// yCbCrComponentCount is the number of components of a file that can be split.
	yCbCrComponentCount = 3
	// unitSampling is the value of the sampling factors 1×1.
	unitSampling = 0x11
)

// splitJPEG holds the segments of a file, each scan with its entropy-coded data.
type splitJPEG struct {
	// frame is the payload of the frame header, which graySegments lacks.
	frame         []byte
	frameMarker   byte
	components    [yCbCrComponentCount]splitComponent
	colorSegments []byte
	hasColorScan  bool
	// dcSteps holds the first value of each quantization table, by its ID.
	dcSteps map[byte]int
}

// splitComponent has a gray file unless its sampling is unitSampling.
type splitComponent struct {
	id, sampling, tableID byte
	graySegments          []byte
	// isDCInterleaved is set if the DC coefficients are in colorSegments, and hasSeparateDC if they are in graySegments.
	isDCInterleaved, hasSeparateDC bool
	// dcShift is the number of low bits that the interleaved scans omit from the DC coefficients.
	dcShift int
}

// decodeSplitJPEG returns nil unless content is a complete YCbCr file.
func decodeSplitJPEG(content []byte) *image.YCbCr {
	split := splitProgressiveScans(content)
	if split == nil {
		return nil
	}
	luma := split.components[0]
	if !split.hasColorScan { // image/jpeg needs a scan to allocate the planes, which the gray files then replace.
		if slices.ContainsFunc(split.components[:], func(component splitComponent) bool { return !component.hasSeparateDC }) {
			return nil
		}
		size := image.Rect(0, 0, int(binary.BigEndian.Uint16(split.frame[3:])), int(binary.BigEndian.Uint16(split.frame[1:])))
		segments := bytes.ReplaceAll(split.colorSegments, encodeSegment(split.frameMarker, split.frame),
			encodeSegment(progressiveFrameMarker, split.frame))
		split.colorSegments = slices.Concat(segments, encodeSegment(restartIntervalMarker, []byte{0, 0}),
			encodeDCScan(image.NewGray(size), luma.id, white, 0))
	}
	color, isColor := decodeSegments(split.colorSegments).(*image.YCbCr)
	if !isColor {
		return nil
	}
	for index, pixels := range [...][]uint8{color.Y, color.Cb, color.Cr} {
		component, plane := split.components[index], &image.Gray{Pix: pixels, Stride: color.YStride, Rect: color.Rect}
		if index > 0 {
			last := color.COffset(color.Rect.Dx()-1, color.Rect.Dy()-1)
			plane.Stride, plane.Rect = color.CStride, image.Rect(0, 0, last%color.CStride+1, last/color.CStride+1)
		}
		if component.sampling != unitSampling && !component.decodePlane(plane, split.frameMarker, split.dcSteps[component.tableID]) {
			return nil
		}
	}
	return color
}

// decodePlane overwrites the component's plane of the color file with its gray file, and reports whether that is valid.
func (c splitComponent) decodePlane(plane *image.Gray, frameMarker byte, dcStep int) bool {
	if (!c.isDCInterleaved && !c.hasSeparateDC) || dcStep == 0 {
		return false
	}
	if c.isDCInterleaved && frameMarker != progressiveFrameMarker {
		return !c.hasSeparateDC // A sequential scan has all coefficients.
	}
	var dcScan []byte
	if c.isDCInterleaved {
		dcScan = encodeDCScan(plane, c.id, dcStep, c.dcShift)
	}
	const sampleBits = 8
	frame := binary.BigEndian.AppendUint16([]byte{sampleBits}, uint16(plane.Rect.Dy()))
	frame = append(binary.BigEndian.AppendUint16(frame, uint16(plane.Rect.Dx())), 1, c.id, unitSampling, c.tableID)
	gray, isGray := decodeSegments(encodeSegment(frameMarker, frame), dcScan, c.graySegments).(*image.Gray)
	for y := 0; isGray && y < plane.Rect.Dy(); y++ {
		copy(plane.Pix[y*plane.Stride:], gray.Pix[y*gray.Stride:][:plane.Rect.Dx()])
	}
	return isGray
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

// splitProgressiveScans returns nil unless content is a file whose segments reach the end marker.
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
	switch marker {
	case baselineFrameMarker, extendedFrameMarker, progressiveFrameMarker:
		if s.frame != nil || len(payload) != firstComponentOffset+yCbCrComponentCount*componentBytes {
			return false
		}
		s.frame, s.frameMarker, s.colorSegments = payload, marker, append(s.colorSegments, segment...)
		for index := range s.components {
			component, fields := &s.components[index], payload[firstComponentOffset+index*componentBytes:]
			component.id, component.sampling, component.tableID = fields[0], fields[1], fields[2]
		}
		return true
	case startOfScanMarker:
		return s.frame != nil && s.addScan(payload, segment)
	case quantizationMarker:
		const tableLength = jpegBlockSize * jpegBlockSize
		for len(payload) > tableLength {
			id, valueBytes := payload[0]&0xf, 1+int(payload[0]>>4)
			if s.dcSteps[id] = int(payload[1]); valueBytes > 1 {
				s.dcSteps[id] = int(binary.BigEndian.Uint16(payload[1:]))
			}
			payload = payload[min(len(payload), 1+valueBytes*tableLength):]
		}
	}
	s.colorSegments = append(s.colorSegments, segment...)
	for index := range s.components {
		s.components[index].graySegments = append(s.components[index].graySegments, segment...)
	}
	return true
}

// addScan is addSegment for a scan. Its payload is a count, an ID and a selector of tables per component, the indexes of
// the first and last coefficient, and the numbers of low bits that are missing before and after the scan.
func (s *splitJPEG) addScan(payload, segment []byte) bool {
	if len(payload) == 0 || len(payload) <= 1+2*int(payload[0]) {
		return false
	}
	count := int(payload[0])
	for position := range count {
		index := slices.IndexFunc(s.components[:], func(component splitComponent) bool { return component.id == payload[1+2*position] })
		if index < 0 {
			return false
		}
		component := &s.components[index]
		if count == 1 && component.sampling != unitSampling {
			component.graySegments = append(component.graySegments, segment...)
			component.hasSeparateDC = component.hasSeparateDC || payload[1+2*count] == 0
			return true
		}
		if component.hasSeparateDC {
			return false // The gray file cannot use an interleaved refinement.
		}
		component.isDCInterleaved, component.dcShift = true, int(payload[len(payload)-1]&0xf)
	}
	s.colorSegments, s.hasColorScan = append(s.colorSegments, segment...), true
	return true
}

func encodeSegment(marker byte, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{0xff, marker}, uint16(2+len(payload))), payload...)
}

// encodeDCScan returns a Huffman table and a scan with the DC coefficients of flat, which has no other coefficients.
// dcStep is their quantization step, and their lowest dcShift bits are 0.
func encodeDCScan(flat *image.Gray, componentID byte, dcStep, dcShift int) []byte {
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
			value := flat.GrayAt(x, y).Y
			estimate := (float64(value) - levelShift) * jpegBlockSize / float64(dcStep)
			coefficient := int(math.Round(math.Ldexp(estimate, -dcShift))) << dcShift
			if value == 0 { // Without its low bits, the coefficient can be below black.
				coefficient = int(math.Round(estimate)) >> dcShift << dcShift
			}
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
