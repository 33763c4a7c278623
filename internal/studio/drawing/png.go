package drawing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"maps"
	"math"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/klauspost/compress/zlib"
)

const pngSignature = "\x89PNG\r\n\x1a\n"

// compressors are reused because each allocates about 1 MB.
var compressors = sync.Pool{New: func() any {
	compressor, _ := zlib.NewWriterLevel(nil, zlib.BestSpeed) // The level is valid.
	return compressor
}}

// encodePNG returns black ink on white paper or on transparency. image/png takes several times as long, mostly to select each
// row's filter.
func (s sketchFile) encodePNG(ink *image.Alpha) ([]byte, error) {
	const bitDepth, grayColorType, rgbaColorType = 8, 0, 6
	colorType := byte(grayColorType)
	if s.isTransparent {
		colorType = rgbaColorType
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(ink.Rect.Dx())), uint32(ink.Rect.Dy()))
	file := appendChunk([]byte(pngSignature), "IHDR", append(header, bitDepth, colorType, 0, 0, 0))
	for _, key := range slices.Sorted(maps.Keys(s.metadata)) {
		if text := s.metadata[key]; utf8.RuneCountInString(text) == len(text) {
			file = appendChunk(file, "tEXt", []byte(key+"\x00"+text))
		} else {
			file = appendChunk(file, "iTXt", []byte(key+"\x00\x00\x00\x00\x00"+text))
		}
	}
	const meterUnit = 1
	pixelsPerMeter := binary.BigEndian.AppendUint32(nil, uint32(math.Ceil(1000/s.page.getPixelSize(s.size))))
	file = appendChunk(file, "pHYs", slices.Concat(pixelsPerMeter, pixelsPerMeter, []byte{meterUnit}))
	var compressed bytes.Buffer
	compressor := compressors.Get().(*zlib.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&compressed)
	_, err := compressor.Write(filterRows(ink, s.isTransparent))
	if err := errors.Join(err, compressor.Close()); err != nil {
		return nil, err
	}
	return appendChunk(appendChunk(file, "IDAT", compressed.Bytes()), "IEND", nil), nil
}

// filterRows returns the rows of a PNG file, each as its difference from the row above.
func filterRows(ink *image.Alpha, isTransparent bool) []byte {
	const upFilter = 2
	width, pixelBytes, above := ink.Rect.Dx(), 1, slices.Repeat([]byte{0xff}, ink.Rect.Dx())
	if isTransparent {
		pixelBytes = 4
		clear(above)
	}
	rows := make([]byte, ink.Rect.Dy()*(1+width*pixelBytes))
	for y := range ink.Rect.Dy() {
		row, current := rows[y*(1+width*pixelBytes):], ink.Pix[y*ink.Stride:][:width]
		if row[0] = upFilter; isTransparent {
			subtractBytes(row[pixelBytes:], pixelBytes, current, above)
		} else {
			subtractBytes(row[pixelBytes:], pixelBytes, above, current)
		}
		above = current
	}
	return rows
}

func subtractBytes(result []byte, stride int, left, right []byte) {
	for i, value := range right[:len(left)] {
		result[i*stride] = left[i] - value
	}
}

func appendChunk(file []byte, kind string, data []byte) []byte {
	file = append(append(binary.BigEndian.AppendUint32(file, uint32(len(data))), kind...), data...)
	return binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file[len(file)-len(data)-len(kind):]))
}
