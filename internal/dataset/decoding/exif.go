package decoding

import (
	"encoding/binary"
	"io"
	"iter"
)

// Metadata is optional: every function here treats a malformed structure as an absent one.

const (
	// UprightOrientation is the EXIF orientation of an image that is stored as it is displayed.
	UprightOrientation = 1
	// The orientations from firstTransposedOrientation exchange the width and the height.
	firstTransposedOrientation = 5
	// maxChunkCount bounds the walk over a file's segments or chunks.
	maxChunkCount = 1 << 16
)

// ReadBytes returns length bytes at offset, or nil if the file ends before them.
func ReadBytes(file *io.SectionReader, offset int64, length int) []byte {
	if offset+int64(length) > file.Size() {
		return nil
	}
	buffer := make([]byte, length)
	if count, _ := file.ReadAt(buffer, offset); count < length {
		return nil
	}
	return buffer
}

const exifPrefix = "Exif\x00\x00"

// selectExif returns a chunk's payload without exifPrefix, which JPEG requires and some PNG and WebP writers add.
func selectExif(file *io.SectionReader, offset, length int64) *io.SectionReader {
	if prefixLength := int64(len(exifPrefix)); length >= prefixLength && hasExifPrefix(file, offset) {
		offset, length = offset+prefixLength, length-prefixLength
	}
	return io.NewSectionReader(file, offset, length)
}

func hasExifPrefix(file *io.SectionReader, offset int64) bool {
	return string(ReadBytes(file, offset, len(exifPrefix))) == exifPrefix
}

// jpegSegment locates a segment's payload.
type jpegSegment struct {
	marker         byte
	offset, length int64
}

// iterateJPEGSegments walks the segments (0xff, marker, 16-bit length that includes itself) up to the first scan's header.
func iterateJPEGSegments(file *io.SectionReader) iter.Seq[jpegSegment] {
	return func(yield func(jpegSegment) bool) {
		offset := int64(2)
		for range maxChunkCount {
			header := ReadBytes(file, offset, 4)
			if header == nil {
				return
			}
			if header[0] != 0xff || header[1] == 0xff || header[1] == 0 { // padding between segments
				offset++
				continue
			}
			length := int64(binary.BigEndian.Uint16(header[2:]))
			if length < 2 || !yield(jpegSegment{header[1], offset + 4, length - 2}) || header[1] == startOfScanMarker {
				return
			}
			offset += 2 + length
		}
	}
}

func findJPEGExif(file *io.SectionReader) *io.SectionReader {
	const application1 = 0xe1
	for segment := range iterateJPEGSegments(file) {
		if segment.marker == application1 && hasExifPrefix(file, segment.offset) {
			return selectExif(file, segment.offset, segment.length)
		}
	}
	return nil
}

// findPNGExif walks the chunks (32-bit length, type, payload, checksum).
func findPNGExif(file *io.SectionReader) *io.SectionReader {
	offset := int64(8)
	for range maxChunkCount {
		header := ReadBytes(file, offset, 8)
		if header == nil {
			break
		}
		length := int64(binary.BigEndian.Uint32(header))
		if string(header[4:]) == "eXIf" {
			return selectExif(file, offset+8, length)
		}
		offset += 12 + length
	}
	return nil
}

// findWebPExif walks the chunks (type, 32-bit length, payload padded to an even length).
func findWebPExif(file *io.SectionReader) *io.SectionReader {
	offset := int64(12)
	for range maxChunkCount {
		header := ReadBytes(file, offset, 8)
		if header == nil {
			break
		}
		length := int64(binary.LittleEndian.Uint32(header[4:]))
		if string(header[:4]) == "EXIF" {
			return selectExif(file, offset+8, length)
		}
		offset += 8 + length + length%2
	}
	return nil
}

// readOrientation returns the Orientation tag (1 to 8) of the first directory of a TIFF structure, which may be nil.
func readOrientation(exif *io.SectionReader) int {
	if exif == nil {
		return UprightOrientation
	}
	directory, err := readTIFFDirectory(exif)
	if err != nil {
		return UprightOrientation
	}
	if orientation := directory.getValue(tagOrientation, UprightOrientation); orientation >= 1 && orientation <= 8 {
		return orientation
	}
	return UprightOrientation
}
