package decoding

import (
	"bytes"
	"errors"
	"slices"
)

const maxCodeBits = 16

var errInvalidScan = errors.New("invalid, missing or surplus data")

// huffmanTable holds the number of codes of each length from 1, and the symbols in the order of their codes.
type huffmanTable struct{ codeCounts, symbols []byte }

func (f *jpegFrame) readHuffmanTables(payload []byte) error {
	for len(payload) > maxCodeBits {
		table, end := huffmanTable{codeCounts: payload[1:][:maxCodeBits]}, 1+maxCodeBits
		for _, count := range table.codeCounts {
			end += int(count)
		}
		if end > len(payload) {
			break
		}
		table.symbols = payload[1+maxCodeBits : end]
		f.huffmanTables[payload[0]], payload = table, payload[end:]
	}
	if len(payload) > 0 {
		return errInvalidSegment
	}
	return nil
}

// entropyReader reads the bits of a scan. After the end of the data or an invalid code, it returns zeros.
type entropyReader struct {
	data      []byte
	current   byte
	bitCount  int
	isInvalid bool
}

func (r *entropyReader) readBit() int {
	if r.bitCount == 0 {
		switch {
		case len(r.data) > 0 && r.data[0] != 0xff:
			r.current, r.data = r.data[0], r.data[1:]
		case len(r.data) > 1 && r.data[1] == 0: // A stuffed byte
			r.current, r.data = 0xff, r.data[2:]
		default:
			r.current, r.isInvalid = 0, true
		}
		r.bitCount = 8
	}
	r.bitCount--
	return int(r.current >> r.bitCount & 1)
}

func (r *entropyReader) readBits(count int) (value int) {
	for range count {
		value = value<<1 | r.readBit()
	}
	return value
}

// readSigned reads a number whose magnitude has count bits.
func (r *entropyReader) readSigned(count int) int {
	value := r.readBits(count)
	if count > 0 && value>>(count-1) == 0 {
		return value + 1 - 1<<count
	}
	return value
}

// readSymbol returns the two halves of the next symbol.
func (r *entropyReader) readSymbol(table huffmanTable) (zeroCount, bitCount int) {
	// rank is the code's distance from the first code of its length.
	rank, firstIndex := 0, 0
	for _, count := range table.codeCounts {
		if rank = rank<<1 | r.readBit(); rank < int(count) {
			symbol := int(table.symbols[firstIndex+rank])
			return symbol >> 4, symbol & 0xf
		}
		rank, firstIndex = rank-int(count), firstIndex+int(count)
	}
	r.isInvalid = true
	return 0, 0
}

type scanComponent struct {
	*jpegComponent
	dcTable, acTable huffmanTable
	// unitWidth and unitHeight are the numbers of its blocks in a minimum coded unit.
	unitWidth, unitHeight int
	predictedDC           int
}

// jpegScan codes the coefficients from first to last, without their lowest shift bits. A refinement adds one bit to each.
type jpegScan struct {
	entropyReader
	components         []scanComponent
	first, last, shift int
	isRefinement       bool
	// columnCount and rowCount are in minimum coded units.
	columnCount, rowCount int
	// emptyBlockCount is the number of blocks, from the current one, that have no further new coefficient.
	emptyBlockCount int
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// findComponent returns the index of the first component with id that scan does not have yet, or -1. Some encoders give
// all components one ID.
func (f *jpegFrame) findComponent(id byte, scan *jpegScan) int {
	for index := range f.components {
		component := &f.components[index]
		if component.id == id && !slices.ContainsFunc(scan.components, func(used scanComponent) bool { return used.jpegComponent == component }) {
			return index
		}
	}
	return -1
}

// readScanHeader parses a count, an ID and a selector of tables per component, and three bytes for the progression.
func (f *jpegFrame) readScanHeader(header []byte) (*jpegScan, error) {
	const progressionBytes, acClass = 3, 0x10
	if len(header) == 0 || header[0] == 0 || len(header) != 1+2*int(header[0])+progressionBytes || f.width*f.height > MaxImagePixels {
		return nil, errInvalidSegment
	}
	scan, progression := &jpegScan{last: blockLength - 1}, header[len(header)-progressionBytes:]
	if f.isProgressive {
		scan.first, scan.last = int(progression[0]), int(progression[1])
		scan.isRefinement, scan.shift = progression[2]>>4 != 0, int(progression[2]&0xf)
	}
	for fields := range slices.Chunk(header[1:len(header)-progressionBytes], 2) {
		index := f.findComponent(fields[0], scan)
		if index < 0 || scan.first > scan.last || scan.last >= blockLength {
			return nil, errInvalidSegment
		}
		component, unitWidthPixels, unitHeightPixels := &f.components[index], blockSide*f.maxHorizontalFactor, blockSide*f.maxVerticalFactor
		unitWidth, unitHeight := component.horizontalFactor, component.verticalFactor
		scan.columnCount, scan.rowCount = divideRoundingUp(f.width, unitWidthPixels), divideRoundingUp(f.height, unitHeightPixels)
		if component.blocks == nil {
			component.blockStride, component.steps = scan.columnCount*unitWidth, f.quantizationTables[component.tableID]
			component.blocks = make([]jpegBlock, component.blockStride*scan.rowCount*unitHeight)
		}
		if header[0] == 1 { // The unit of a scan of one component is one block.
			scan.columnCount = divideRoundingUp(f.width*unitWidth, unitWidthPixels)
			scan.rowCount, unitWidth, unitHeight = divideRoundingUp(f.height*unitHeight, unitHeightPixels), 1, 1
		}
		scan.components = append(scan.components, scanComponent{
			jpegComponent: component, dcTable: f.huffmanTables[fields[1]>>4], acTable: f.huffmanTables[acClass|fields[1]&0xf],
			unitWidth: unitWidth, unitHeight: unitHeight,
		})
	}
	return scan, nil
}

func (f *jpegFrame) decodeScan(header, data []byte) error {
	const restartMarkerCount = lastRestartMarker - firstRestartMarker + 1
	scan, err := f.readScanHeader(header)
	if err != nil {
		return err
	}
	unitCount, interval := scan.columnCount*scan.rowCount, f.restartInterval
	if interval == 0 {
		interval = unitCount
	}
	for start := 0; start < unitCount; start += interval {
		scan.entropyReader, scan.emptyBlockCount = entropyReader{data: data}, 0
		for index := range scan.components {
			scan.components[index].predictedDC = 0
		}
		for unit := start; unit < min(start+interval, unitCount) && !scan.isInvalid; unit++ {
			scan.decodeUnit(unit%scan.columnCount, unit/scan.columnCount)
		}
		var hasMarker bool
		data, hasMarker = bytes.CutPrefix(scan.data, []byte{0xff, firstRestartMarker + byte(start/interval%restartMarkerCount)})
		if scan.isInvalid || (!hasMarker && len(data) > 0) {
			return errInvalidScan
		}
	}
	return nil
}

func (s *jpegScan) decodeUnit(column, row int) {
	for index := range s.components {
		component := &s.components[index]
		for y := row * component.unitHeight; y < (row+1)*component.unitHeight; y++ {
			for x := column * component.unitWidth; x < (column+1)*component.unitWidth; x++ {
				s.decodeBlock(component, &component.blocks[y*component.blockStride+x])
			}
		}
	}
}

func (s *jpegScan) decodeBlock(component *scanComponent, block *jpegBlock) {
	const longZeroRun = 15
	if s.first == 0 && s.isRefinement {
		block[0] |= int16(s.readBit() << s.shift)
	} else if s.first == 0 {
		_, bitCount := s.readSymbol(component.dcTable)
		component.predictedDC += s.readSigned(bitCount)
		block[0] = int16(component.predictedDC << s.shift)
	}
	position := max(1, s.first)
	for position <= s.last && s.emptyBlockCount == 0 {
		zeroCount, bitCount := s.readSymbol(component.acTable)
		if bitCount == 0 && zeroCount < longZeroRun {
			s.emptyBlockCount = 1<<zeroCount + s.readBits(zeroCount)
			break
		}
		value := s.readSigned(bitCount)
		if position = s.skipZeros(block, position, zeroCount); position > s.last {
			s.isInvalid = s.isInvalid || value != 0
			return
		}
		block[position] = int16(value << s.shift)
		position++
	}
	if s.emptyBlockCount > 0 {
		s.emptyBlockCount--
		s.skipZeros(block, position, blockLength)
	}
}

// skipZeros returns the position of the zero coefficient that follows zeroCount others, or one after last. A refinement has a
// correction bit for each nonzero coefficient on the way.
func (s *jpegScan) skipZeros(block *jpegBlock, position, zeroCount int) int {
	if !s.isRefinement {
		return position + zeroCount
	}
	for ; position <= s.last; position++ {
		if value := block[position]; value != 0 {
			block[position] += int16(s.readBit()<<s.shift) * min(1, max(-1, value))
		} else if zeroCount--; zeroCount < 0 {
			break
		}
	}
	return position
}
