package decoding

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
)

// TIFF tags. EXIF metadata has the same structure and uses tagOrientation.
const (
	tagWidth             = 256
	tagHeight            = 257
	tagBitsPerSample     = 258
	tagCompression       = 259
	tagPhotometric       = 262
	tagFillOrder         = 266
	tagStripOffsets      = 273
	tagOrientation       = 274
	tagSamplesPerPixel   = 277
	tagRowsPerStrip      = 278
	tagStripByteCounts   = 279
	tagPlanarLayout      = 284
	tagGroup3Options     = 292
	tagPredictor         = 317
	tagColorMap          = 320
	tagTileWidth         = 322
	tagTileHeight        = 323
	tagTileOffsets       = 324
	tagTileByteCounts    = 325
	tagExtraSamples      = 338
	tagSampleFormat      = 339
	tagJPEGTables        = 347
	tagLumaCoefficients  = 529
	tagChromaSubsampling = 530
	tagReferenceRange    = 532
)

// tiffDirectory is the first image file directory of a TIFF structure.
type tiffDirectory struct {
	file  *io.SectionReader
	order binary.ByteOrder
	// fieldBytes is the size of an offset or a value count: 4, or 8 in BigTIFF.
	fieldBytes int
	// entries maps a tag to its entry: tag, type, value count, and the values or, beyond fieldBytes, their offset.
	entries map[uint16][]byte
}

func readTIFFDirectory(file *io.SectionReader) (*tiffDirectory, error) {
	const bigTIFFVersion = 43
	errTruncated := errors.New("the directory is outside the file")
	header := ReadBytes(file, 0, 16)
	if header == nil {
		return nil, errTruncated
	}
	directory := &tiffDirectory{file: file, order: binary.BigEndian, fieldBytes: 4, entries: map[uint16][]byte{}}
	if string(header[:2]) == "II" {
		directory.order = binary.LittleEndian
	}
	countBytes := 2
	if directory.order.Uint16(header[2:]) == bigTIFFVersion {
		directory.fieldBytes, countBytes = 8, 8
	}
	offset, entryBytes := directory.decodeInteger(header[directory.fieldBytes:][:directory.fieldBytes]), 4+2*directory.fieldBytes
	entryCount := ReadBytes(file, offset, countBytes)
	if entryCount == nil {
		return nil, errTruncated
	}
	entries := ReadBytes(file, offset+int64(countBytes), entryBytes*int(min(directory.decodeInteger(entryCount), math.MaxUint16)))
	if entries == nil {
		return nil, errTruncated
	}
	for entry := range slices.Chunk(entries, entryBytes) {
		directory.entries[directory.order.Uint16(entry)] = entry
	}
	return directory, nil
}

// decodeInteger takes 1, 2, 4 or 8 bytes. It saturates at 2⁴⁰, so that no sum or product of the result overflows.
func (d *tiffDirectory) decodeInteger(encoded []byte) int64 {
	switch len(encoded) {
	case 1:
		return int64(encoded[0])
	case 2:
		return int64(d.order.Uint16(encoded))
	case 4:
		return int64(d.order.Uint32(encoded))
	}
	return int64(min(d.order.Uint64(encoded), 1<<40))
}

// getValues returns up to maxCount values of an unsigned integer tag, or nil if it is absent or malformed.
func (d *tiffDirectory) getValues(tag uint16, maxCount int) []int64 {
	entry := d.entries[tag]
	if entry == nil {
		return nil
	}
	valueBytes := map[uint16]int{1: 1, 3: 2, 4: 4, 7: 1, 16: 8}[d.order.Uint16(entry[2:])]
	storedCount, encoded := d.decodeInteger(entry[4:][:d.fieldBytes]), entry[4+d.fieldBytes:]
	count := int(min(storedCount, int64(maxCount)))
	if storedCount*int64(valueBytes) > int64(d.fieldBytes) {
		encoded = ReadBytes(d.file, d.decodeInteger(encoded), count*valueBytes)
	}
	if valueBytes == 0 || encoded == nil {
		return nil
	}
	values := make([]int64, count)
	for index := range values {
		values[index] = d.decodeInteger(encoded[index*valueBytes:][:valueBytes])
	}
	return values
}

// getValue returns the first value of tag, saturated at 2³⁰, or defaultValue.
func (d *tiffDirectory) getValue(tag uint16, defaultValue int) int {
	if values := d.getValues(tag, 1); len(values) == 1 {
		return int(min(values[0], 1<<30))
	}
	return defaultValue
}

// getRationals returns the values of a rational tag, or defaults unless it has as many and no denominator of 0.
func (d *tiffDirectory) getRationals(tag uint16, defaults []float64) []float64 {
	const rationalType, rationalBytes = 5, 8
	entry := d.entries[tag]
	if entry == nil || d.order.Uint16(entry[2:]) != rationalType || d.decodeInteger(entry[4:][:d.fieldBytes]) != int64(len(defaults)) {
		return defaults
	}
	var values []float64
	for encoded := range slices.Chunk(ReadBytes(d.file, d.decodeInteger(entry[4+d.fieldBytes:]), len(defaults)*rationalBytes), rationalBytes) {
		if denominator := d.order.Uint32(encoded[4:]); denominator != 0 {
			values = append(values, float64(d.order.Uint32(encoded))/float64(denominator))
		}
	}
	if len(values) < len(defaults) {
		return defaults
	}
	return values
}
