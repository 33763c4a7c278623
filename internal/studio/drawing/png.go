package drawing

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/draw"
	"image/png"
	"maps"
	"slices"
	"sync"
	"unicode/utf8"
)

// pngHeaderBytes is the size of the signature and the IHDR chunk, which must come first.
const pngHeaderBytes = 33

// encoderPool reuses compressors, each of which allocates about 1 MB.
type encoderPool struct{ pool sync.Pool }

func (p *encoderPool) Get() *png.EncoderBuffer {
	buffer, _ := p.pool.Get().(*png.EncoderBuffer)
	return buffer
}

func (p *encoderPool) Put(buffer *png.EncoderBuffer) { p.pool.Put(buffer) }

var pngEncoder = png.Encoder{CompressionLevel: png.BestSpeed, BufferPool: &encoderPool{}}

// encodePNG returns black ink on white paper or on transparency. It overwrites ink.
func encodePNG(ink *image.Alpha, isTransparent bool, metadata map[string]string) ([]byte, error) {
	var picture draw.Image = &image.Gray{Pix: ink.Pix, Stride: ink.Stride, Rect: ink.Rect}
	if isTransparent {
		colors := image.NewNRGBA(ink.Rect)
		for i, value := range ink.Pix {
			colors.Pix[4*i+3] = value
		}
		picture = colors
	} else {
		for i, value := range ink.Pix {
			ink.Pix[i] = ^value
		}
	}
	var encoded bytes.Buffer
	if err := pngEncoder.Encode(&encoded, picture); err != nil {
		return nil, err
	}
	return slices.Concat(encoded.Bytes()[:pngHeaderBytes], encodeTextChunks(metadata), encoded.Bytes()[pngHeaderBytes:]), nil
}

// encodeTextChunks returns one chunk per entry: tEXt for ASCII, and otherwise uncompressed iTXt.
func encodeTextChunks(metadata map[string]string) []byte {
	var chunks []byte
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		text := metadata[key]
		body := []byte("tEXt" + key + "\x00" + text)
		if utf8.RuneCountInString(text) != len(text) {
			body = []byte("iTXt" + key + "\x00\x00\x00\x00\x00" + text)
		}
		chunks = append(binary.BigEndian.AppendUint32(chunks, uint32(len(body)-len("tEXt"))), body...)
		chunks = binary.BigEndian.AppendUint32(chunks, crc32.ChecksumIEEE(body))
	}
	return chunks
}
