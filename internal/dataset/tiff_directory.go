package dataset

import (
	"encoding/binary"
	"errors"
	"io"
)

// TIFF tags. EXIF metadata has the same structure and uses tagOrientation.
const (
	tagWidth           = 256
	tagHeight          = 257
	tagBitsPerSample   = 258
	tagCompression     = 259
	tagPhotometric     = 262
	tagFillOrder       = 266
	tagStripOffsets    = 273
	tagOrientation     = 274
	tagSamplesPerPixel = 277
	tagRowsPerStrip    = 278
	tagStripByteCounts = 279
	tagPlanarLayout    = 284
	tagPredictor       = 317
	tagColorMap        = 320
	tagTileWidth       = 322
	tagTileHeight      = 323
	tagTileOffsets     = 324
	tagTileByteCounts  = 325
	tagExtraSamples    = 338
	tagSampleFormat    = 339
	tagJPEGTables      = 347
)

// tiffDirectory is the first image file directory of a TIFF structure.
type tiffDirectory struct {
	file  *io.SectionReader
	order binary.ByteOrder
	// entries maps a tag to its 12 bytes: tag, type, value count, and the values or, beyond 4 bytes, their offset.
	entries map[uint16][]byte
}

func readTIFFDirectory(file *io.SectionReader) (*tiffDirectory, error) {
	const entryBytes = 12
	errTruncated := errors.New("the directory is outside the file")
	header := readBytes(file, 0, 8)
	if header == nil {
		return nil, errTruncated
	}
	directory := &tiffDirectory{file: file, order: binary.BigEndian, entries: map[uint16][]byte{}}
	if string(header[:2]) == "II" {
		directory.order = binary.LittleEndian
	}
	offset := int64(directory.order.Uint32(header[4:]))
	entryCount := readBytes(file, offset, 2)
	if entryCount == nil {
		return nil, errTruncated
	}
	entries := readBytes(file, offset+2, entryBytes*int(directory.order.Uint16(entryCount)))
	if entries == nil {
		return nil, errTruncated
	}
	for ; len(entries) > 0; entries = entries[entryBytes:] {
		directory.entries[directory.order.Uint16(entries)] = entries[:entryBytes]
	}
	return directory, nil
}

// getValues returns up to maxCount values of an unsigned integer tag, or nil if it is absent or malformed.
func (d *tiffDirectory) getValues(tag uint16, maxCount int) []int64 {
	entry := d.entries[tag]
	if entry == nil {
		return nil
	}
	valueBytes := map[uint16]int{1: 1, 3: 2, 4: 4, 7: 1}[d.order.Uint16(entry[2:])]
	storedCount, encoded := int64(d.order.Uint32(entry[4:])), entry[8:]
	count := int(min(storedCount, int64(maxCount)))
	if storedCount*int64(valueBytes) > 4 {
		encoded = readBytes(d.file, int64(d.order.Uint32(encoded)), count*valueBytes)
	}
	if valueBytes == 0 || encoded == nil {
		return nil
	}
	values := make([]int64, count)
	for index := range values {
		switch valueBytes {
		case 1:
			values[index] = int64(encoded[index])
		case 2:
			values[index] = int64(d.order.Uint16(encoded[2*index:]))
		default:
			values[index] = int64(d.order.Uint32(encoded[4*index:]))
		}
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
