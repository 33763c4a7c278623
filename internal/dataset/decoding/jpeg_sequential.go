package decoding

// This file reads the JPEG files of cameras and scanners, which have one sequential scan, about three times as fast as image/jpeg. Stored
// digests require exactly that package's samples. So it declines any irregular file, and its transform rounds at the same steps.
// journal/image-import.md has the measurements.

import (
	"bytes"
	"encoding/binary"
	"image"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	// lookupBits is the length of the codes that take one table lookup.
	lookupBits = 10
	// maxBlockBytes exceeds the size of a coded block, and the bits that a bitReader reads ahead.
	maxBlockBytes = 512
)

// codeEntry describes the code with which some lookupBits bits start.
type codeEntry struct {
	// value is the coefficient if its bits are among these too. bitCount then includes them, and magnitudeBits is 0.
	value int16
	// bitCount is 0 for a longer or an invalid code.
	bitCount, magnitudeBits uint8
	// step is the distance from the previous coefficient, or endOfBlockStep.
	step uint32
}

const endOfBlockStep = 1 << 8

type codeTable struct {
	entries [1 << lookupBits]codeEntry
	huffmanTable
	isAC bool
}

// describeSymbol returns the zero value for a symbol that a sequential scan of 8-bit samples lacks.
func (t *codeTable) describeSymbol(symbol byte, codeBits int) codeEntry {
	const maxMagnitudeBits, longZeroRun = 11, 0xf0
	entry := codeEntry{bitCount: uint8(codeBits), magnitudeBits: symbol & 0xf, step: uint32(symbol>>4) + 1}
	switch {
	case t.isAC && symbol == 0:
		entry.step = endOfBlockStep
	case entry.magnitudeBits > maxMagnitudeBits, !t.isAC && entry.step > 1, t.isAC && entry.magnitudeBits == 0 && symbol != longZeroRun:
		return codeEntry{}
	}
	return entry
}

// extendMagnitude returns the number in the first bitCount of bits. bitCount is positive.
func extendMagnitude(bits uint64, bitCount uint8) int32 {
	isPositive := int32(int64(bits) >> 63)
	return int32(bits>>((64-bitCount)&63)) + ^isPositive&(1-1<<(bitCount&31))
}

// newCodeTable returns nil if source has no code, or more than a prefix code can.
func newCodeTable(source huffmanTable, isAC bool) *codeTable {
	table, code, symbols := &codeTable{huffmanTable: source, isAC: isAC}, 0, source.symbols
	for index, count := range source.codeCounts {
		codeBits := index + 1
		if code *= 2; code+int(count) > 1<<codeBits {
			return nil
		}
		for _, symbol := range symbols[:count] {
			for suffix := 0; codeBits <= lookupBits && suffix < 1<<(lookupBits-codeBits); suffix++ {
				entry, prefix := table.describeSymbol(symbol, codeBits), code<<(lookupBits-codeBits)|suffix
				if entry.magnitudeBits > 0 && entry.bitCount+entry.magnitudeBits <= lookupBits {
					entry.value = int16(extendMagnitude(uint64(prefix)<<(64-lookupBits+codeBits), entry.magnitudeBits))
					entry.bitCount, entry.magnitudeBits = entry.bitCount+entry.magnitudeBits, 0
				}
				table.entries[prefix] = entry
			}
			code++
		}
		symbols = symbols[count:]
	}
	if len(source.symbols) == 0 || len(source.symbols) > 1<<8 {
		return nil
	}
	return table
}

// findLongCode returns the entry of the code with which bits start.
func (t *codeTable) findLongCode(bits uint64) codeEntry {
	firstCode, firstIndex := 0, 0
	for index, count := range t.codeCounts {
		if rank := int(bits>>(63-index)) - firstCode; rank < int(count) {
			return t.describeSymbol(t.symbols[firstIndex+rank], index+1)
		}
		firstCode, firstIndex = 2*(firstCode+int(count)), firstIndex+int(count)
	}
	return codeEntry{}
}

// sequentialComponent decodes one component into its plane.
type sequentialComponent struct {
	dcTable, acTable *codeTable
	// steps is in zigzag order.
	steps                 [blockLength]int32
	unitWidth, unitHeight int
	plane                 []uint8
	stride                int
	predictedDC           int32
}

// sequentialScan reads the data of one restart interval after another.
type sequentialScan struct {
	// data is the interval without its stuffed bytes, followed by maxBlockBytes of any value.
	data                []byte
	bitOffset, bitCount int
	// coefficients is in row-major order, and zero between two blocks.
	coefficients [blockLength]int32
}

// rowMajorIndexes is zigzagIndexes as an array.
var rowMajorIndexes = func() (indexes [blockLength]uint8) {
	for position, index := range zigzagIndexes {
		indexes[position] = uint8(index)
	}
	return indexes
}()

// loadInterval takes the data up to the next marker, and returns the rest from that marker on.
func (s *sequentialScan) loadInterval(stuffed []byte) (rest []byte) {
	s.data, rest = s.data[:0], stuffed
	for {
		end := bytes.IndexByte(rest, 0xff)
		if end < 0 || end+1 == len(rest) {
			rest = nil
			break
		} else if rest[end+1] != 0 {
			s.data, rest = append(s.data, rest[:end]...), rest[end:]
			break
		}
		s.data, rest = append(s.data, rest[:end+1]...), rest[end+2:]
	}
	s.bitOffset, s.bitCount = 0, 8*len(s.data)
	s.data = append(s.data, make([]byte, maxBlockBytes)...)
	return rest
}

// decodeCoefficients returns the set of the row-major indexes of the block's coded coefficients, or 0 for invalid data.
func (s *sequentialScan) decodeCoefficients(component *sequentialComponent) (indexSet uint64) {
	// maxSymbolBits is the longest code with the longest magnitude.
	const maxSymbolBits = 27
	data, offset, table, position := s.data, uint(s.bitOffset), component.dcTable, ^uint32(0)
	// bits holds the data from offset on, and is valid for a symbol that starts before reloadOffset.
	var bits uint64
	var reloadOffset uint
	for {
		if offset >= reloadOffset {
			bits, reloadOffset = binary.BigEndian.Uint64(data[offset/8:])<<(offset%8), offset+64-8-maxSymbolBits
		}
		entry := table.entries[bits>>(64-lookupBits)]
		if entry.bitCount == 0 {
			if entry = table.findLongCode(bits); entry.bitCount == 0 {
				return 0
			}
		}
		value := int32(entry.value)
		if bits, offset = bits<<(entry.bitCount&63), offset+uint(entry.bitCount); entry.magnitudeBits != 0 {
			value, bits, offset = extendMagnitude(bits, entry.magnitudeBits), bits<<(entry.magnitudeBits&63), offset+uint(entry.magnitudeBits)
		}
		if position += entry.step; position >= blockLength {
			if entry.step != endOfBlockStep {
				return 0
			}
			break
		}
		index := rowMajorIndexes[position] % blockLength
		s.coefficients[index], indexSet, table = value*component.steps[position], indexSet|1<<index, component.acTable
		if position == blockLength-1 {
			break
		}
	}
	if s.bitOffset = int(offset); s.bitOffset > s.bitCount {
		return 0
	}
	component.predictedDC += s.coefficients[0]
	s.coefficients[0] = component.predictedDC
	return indexSet
}

// decodeUnit reports whether the minimum coded unit is valid.
func (s *sequentialScan) decodeUnit(components []sequentialComponent, column, row int) bool {
	for index := range components {
		component := &components[index]
		for y := row * component.unitHeight; y < (row+1)*component.unitHeight; y++ {
			for x := column * component.unitWidth; x < (column+1)*component.unitWidth; x++ {
				indexSet := s.decodeCoefficients(component)
				if indexSet == 0 {
					return false
				}
				storeSamples(component.plane[blockSide*(y*component.stride+x):], component.stride, &s.coefficients, indexSet)
			}
		}
	}
	return true
}

// decodeSequentialJPEG returns nil unless content is a regular gray or YCbCr file with one sequential scan.
func decodeSequentialJPEG(content []byte) image.Image {
	frame := &jpegFrame{huffmanTables: map[byte]huffmanTable{}}
	header, rest, err := frame.readToScan(bytes.TrimPrefix(content, []byte{0xff, startOfImageMarker}))
	if err != nil || header == nil {
		return nil
	}
	components := frame.listSequentialComponents(header)
	if components == nil {
		return nil
	}
	columnCount := divideRoundingUp(frame.width, blockSide*components[0].unitWidth)
	unitCount := columnCount * divideRoundingUp(frame.height, blockSide*components[0].unitHeight)
	// The chroma has one block per unit. The luma's capacity includes it, for releaseSamples.
	samples := samplePool.GetSlice(unitCount * (components[0].unitWidth*components[0].unitHeight + len(components) - 1) * blockLength)
	for index := range components {
		component := &components[index]
		component.stride = columnCount * blockSide * component.unitWidth
		length := unitCount * component.unitWidth * component.unitHeight * blockLength
		component.plane, samples = samples[:length], samples[length:]
	}
	scan, interval := &sequentialScan{}, frame.restartInterval
	if interval == 0 {
		interval, scan.data = unitCount, make([]byte, 0, len(rest)+maxBlockBytes)
	}
	for start := 0; start < unitCount; start += interval {
		expectedMarker := firstRestartMarker + byte(start/interval%(lastRestartMarker-firstRestartMarker+1))
		if start+interval >= unitCount {
			expectedMarker = endOfImageMarker
		}
		var hasMarker bool
		if rest, hasMarker = bytes.CutPrefix(scan.loadInterval(rest), []byte{0xff, expectedMarker}); !hasMarker {
			return nil
		}
		for index := range components {
			components[index].predictedDC = 0
		}
		for unit := start; unit < min(start+interval, unitCount); unit++ {
			if !scan.decodeUnit(components, unit%columnCount, unit/columnCount) {
				return nil
			}
		}
		if scan.bitCount-scan.bitOffset >= 8 {
			return nil
		}
	}
	bounds, luma := image.Rect(0, 0, frame.width, frame.height), components[0]
	if len(components) == 1 {
		return &image.Gray{Pix: luma.plane, Stride: luma.stride, Rect: bounds}
	}
	return &image.YCbCr{
		Y: luma.plane, Cb: components[1].plane, Cr: components[2].plane, YStride: luma.stride, CStride: components[1].stride, Rect: bounds,
		SubsampleRatio: subsampleRatios[image.Pt(luma.unitWidth, luma.unitHeight)],
	}
}

// subsampleRatios is by the luma's sampling factors.
var subsampleRatios = map[image.Point]image.YCbCrSubsampleRatio{
	{1, 1}: image.YCbCrSubsampleRatio444, {2, 1}: image.YCbCrSubsampleRatio422, {1, 2}: image.YCbCrSubsampleRatio440, {2, 2}: image.YCbCrSubsampleRatio420,
}

// listSequentialComponents returns nil unless the scan of header is one that decodeSequentialJPEG reads.
func (f *jpegFrame) listSequentialComponents(header []byte) (components []sequentialComponent) {
	const progressionBytes, acClass = 3, 0x10
	count := len(f.components)
	// Segments that contradict each other leave it to image/jpeg whether the components are red, green and blue.
	isYCbCr := count == dataset.ColorChannelCount && f.components[0].id != 'R' && !bytes.Equal(f.adobeTransform, []byte{0})
	if f.isProgressive || (count != 1 && !isYCbCr) || len(header) != 1+2*count+progressionBytes || int(header[0]) != count ||
		f.width*f.height == 0 || f.width*f.height > MaxImagePixels {
		return nil
	}
	tables := map[byte]*codeTable{}
	for selector, source := range f.huffmanTables {
		if tables[selector] = newCodeTable(source, selector&acClass != 0); tables[selector] == nil || selector&^acClass > 1 {
			return nil
		}
	}
	for index, source := range f.components {
		id, selectors, maxFactor := header[1+2*index], header[2+2*index], 2-min(index, 1)
		component := sequentialComponent{
			dcTable: tables[selectors>>4], acTable: tables[acClass|selectors&0xf], unitWidth: source.horizontalFactor, unitHeight: source.verticalFactor,
		}
		if slices.IndexFunc(f.components, func(other jpegComponent) bool { return other.id == id }) != index ||
			component.dcTable == nil || component.acTable == nil || max(component.unitWidth, component.unitHeight) > maxFactor {
			return nil
		}
		if count == 1 {
			component.unitWidth, component.unitHeight = 1, 1
		}
		for position, step := range f.quantizationTables[source.tableID] {
			component.steps[position] = int32(step)
		}
		components = append(components, component)
	}
	return components
}
