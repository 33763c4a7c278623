package decoding

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// Zeros that a crash or a bad copy has left in a scan are valid Huffman codes. If they yield too few blocks, image/jpeg reports
// that, but if they yield too many, it ignores the rest of the data. An encoder may also write zeros, as padding or for a flat area.
// So a file is damaged only if its decoder needs the zeros, and either they are not the code of a flat area, or data is left over.

const (
	// minZeroRunBytes is half of the smallest disk sector.
	minZeroRunBytes = 256
	// maxProbeCount bounds the additional decodings of a file with many flat areas.
	maxProbeCount = 4
	// probeMarginBytes exceeds what an encoder writes to flush its last bits.
	probeMarginBytes = 4
	// maxPaddingBytes is the amount of leftover data that is tolerated after a flat area.
	maxPaddingBytes = 64
	// trailerHeaderBytes covers the fields of a block in Samsung's trailer, and the shortest name.
	trailerHeaderBytes = 12
)

// zeroRun is the longest run of zeros in the entropy-coded data between two markers, which ends at segmentEnd. dataEnd is the offset
// after its last byte that is not zero.
type zeroRun struct{ start, length, dataEnd, segmentEnd int64 }

// checkZeroRuns returns an error if zeros have replaced a part of a scan. decode must read every valid file.
func checkZeroRuns(content []byte, decode func(*io.SectionReader) (rowSource, error)) error {
	file, runs := OpenBytes(content), listZeroRuns(content)
	if len(runs) == 0 {
		return nil
	}
	slices.SortStableFunc(runs, func(first, second zeroRun) int { return cmp.Compare(second.length, first.length) })
	isFlat := canZerosBeFlat(file)
	for _, run := range runs[:min(len(runs), maxProbeCount)] {
		isNeededFrom := func(offset int64) bool {
			_, err := decode(OpenBytes(slices.Concat(content[:offset], content[run.segmentEnd:])))
			return err != nil
		}
		start := run.start + probeMarginBytes
		if (!isFlat || !isNeededFrom(max(start, run.dataEnd-maxPaddingBytes))) && isNeededFrom(start) {
			return fmt.Errorf("zeros have replaced %d bytes at offset %d", run.length, run.start)
		}
	}
	return nil
}

// canZerosBeFlat returns false if the file has one scan, in which the code of only zeros is not the end of a block of the first
// component. Zeros then repeat one coefficient throughout each such block, which no picture does.
func canZerosBeFlat(file *io.SectionReader) bool {
	// A table is its class and ID, the number of codes of each length, and the symbols in the order of their codes.
	const acClass, symbolsOffset, endOfBlock, selectorOffset = 0x10, 17, 0, 2
	firstSymbols := map[byte]byte{}
	for segment := range iterateJPEGSegments(file) {
		payload := ReadBytes(file, segment.offset, int(segment.length))
		if segment.marker == startOfScanMarker && len(payload) > selectorOffset {
			return firstSymbols[acClass|payload[selectorOffset]&0xf] == endOfBlock || findOnlyScanEnd(file) == 0
		}
		for segment.marker == huffmanTableMarker && len(payload) > symbolsOffset {
			length := symbolsOffset
			for _, count := range payload[1:symbolsOffset] {
				length += int(count)
			}
			firstSymbols[payload[0]], payload = payload[symbolsOffset], payload[min(length, len(payload)):]
		}
	}
	return true
}

// listZeroRuns returns the runs of at least minZeroRunBytes that other data follows, up to the end marker or a trailer.
func listZeroRuns(content []byte) (runs []zeroRun) {
	file := OpenBytes(content)
	offset := file.Size()
	for segment := range iterateJPEGSegments(file) {
		if segment.marker == startOfScanMarker {
			offset = segment.offset + segment.length
		}
	}
	if !mayHaveZeroRun(content[min(offset, file.Size()):]) {
		return nil
	}
	reader := bufio.NewReader(io.NewSectionReader(file, offset, max(0, file.Size()-offset)))
	run := zeroRun{dataEnd: offset}
	for ; ; offset++ {
		value, err := reader.ReadByte()
		var marker byte
		if value == 0 && err == nil && isAtTrailer(reader) {
			if length := offset - run.dataEnd; length > run.length {
				run.start, run.length = run.dataEnd, length
			}
			marker, offset = endOfImageMarker, file.Size()
		} else if err != nil {
			marker = endOfImageMarker
		} else if value == 0xff {
			if next, err := reader.Peek(1); err == nil {
				marker = next[0]
			}
		}
		if marker == 0 {
			if length := offset - run.dataEnd; value != 0 && length > run.length {
				run.start, run.length = run.dataEnd, length
			}
			if value != 0 {
				run.dataEnd = offset + 1
			}
			continue
		}
		if run.segmentEnd = offset; run.length >= minZeroRunBytes {
			runs = append(runs, run)
		}
		if marker == endOfImageMarker {
			return runs
		}
		skippedCount, _ := reader.Discard(measureMarkerSegment(reader))
		offset += int64(skippedCount)
		run = zeroRun{dataEnd: offset + 1}
	}
}

// mayHaveZeroRun is fast, and true if data has minZeroRunBytes consecutive zeros.
func mayHaveZeroRun(data []byte) bool {
	var zeros [minZeroRunBytes / 2]byte
	for chunk := range slices.Chunk(data, len(zeros)) {
		if bytes.Equal(chunk, zeros[:]) {
			return true
		}
	}
	return false
}

// isAtTrailer reports whether reader is after the first byte of a block of the trailer that Samsung's panoramas have in place of the
// end marker. A block starts with two zeros, a 16-bit type, the 32-bit length of its name, and that name.
func isAtTrailer(reader *bufio.Reader) bool {
	const lengthOffset, nameOffset, maxNameBytes = 3, 7, 64
	header, err := reader.Peek(trailerHeaderBytes - 1)
	if err != nil || header[0] != 0 {
		return false
	}
	nameLength := binary.LittleEndian.Uint32(header[lengthOffset:])
	isOutsideName := func(value byte) bool { return value < '0' || value > 'z' }
	return nameLength > 0 && nameLength <= maxNameBytes && !slices.ContainsFunc(header[nameOffset:], isOutsideName)
}

// measureMarkerSegment returns the length of the rest of a marker and its segment. reader is after the marker's first byte.
func measureMarkerSegment(reader *bufio.Reader) int {
	header, err := reader.Peek(segmentHeaderBytes - 1)
	switch {
	case err != nil || header[0] == 0xff: // A fill byte.
		return 0
	case header[0] >= firstRestartMarker && header[0] <= lastRestartMarker:
		return 1
	}
	return 1 + int(binary.BigEndian.Uint16(header[1:]))
}
