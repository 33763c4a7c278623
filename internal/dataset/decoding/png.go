package decoding

// This file reads the PNG files of scanners and drawing programs, which have 8-bit samples and no interlacing, about 1.5 times as fast as
// image/png. It leaves every other or irregular file to that package.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/png"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/zlib"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

const pngSignature = "\x89PNG\r\n\x1a\n"

// pngChannelCounts is by the color types for gray, RGB and RGB with opacity.
var pngChannelCounts = map[byte]int{0: 1, 2: 3, 6: 4}

// plainPNG is a rowSource of RGB pixels, with or without opacity.
type plainPNG struct {
	width, height, channelCount int
	// rows holds a row of zeros, and then each row's filter type and samples.
	rows []uint8
}

func decodePNG(file *io.SectionReader) (rowSource, error) {
	content := ReadBytes(file, 0, int(file.Size()))
	if decoded := decodePlainPNG(content); decoded != nil {
		return decoded, nil
	}
	return wrapDecoder(png.Decode)(OpenBytes(content))
}

// readPNGChunks returns the header and the compressed samples, or nil unless the chunks are intact and need no interpretation.
func readPNGChunks(content []byte) (header, compressed []byte) {
	const headerLength, overheadBytes = 13, 12
	rest, isPNG := bytes.CutPrefix(content, []byte(pngSignature))
	for previousKind := ""; isPNG && len(rest) >= overheadBytes; {
		end := overheadBytes + int(binary.BigEndian.Uint32(rest))
		if end > len(rest) || crc32.ChecksumIEEE(rest[4:end-4]) != binary.BigEndian.Uint32(rest[end-4:]) {
			break
		}
		kind, payload := string(rest[4:8]), rest[8:end-4]
		switch {
		case kind == "IHDR" && header == nil && len(payload) == headerLength:
			header = payload
		case header == nil || kind == "IHDR" || kind == "PLTE" || kind == "tRNS" || (kind == "IDAT" && compressed != nil && previousKind != kind):
			return nil, nil
		case kind == "IDAT":
			if compressed == nil {
				compressed = make([]byte, 0, len(rest))
			}
			compressed = append(compressed, payload...)
		case kind == "IEND" && len(payload) == 0:
			return header, compressed
		}
		previousKind, rest = kind, rest[end:]
	}
	return nil, nil
}

// zlibReaders saves the allocation of a 32 KB window, which is most of the cost of a small file.
var zlibReaders sync.Pool

func openZlibStream(compressed []byte) (io.Reader, error) {
	if reader, isReused := zlibReaders.Get().(io.Reader); isReused {
		return reader, reader.(zlib.Resetter).Reset(bytes.NewReader(compressed), nil)
	}
	return zlib.NewReader(bytes.NewReader(compressed))
}

// decodePlainPNG returns nil unless content is such a file.
func decodePlainPNG(content []byte) rowSource {
	const sampleBits = 8
	header, compressed := readPNGChunks(content)
	if header == nil || header[8] != sampleBits || pngChannelCounts[header[9]] == 0 || !bytes.Equal(header[10:], []byte{0, 0, 0}) {
		return nil
	}
	p := &plainPNG{width: int(binary.BigEndian.Uint32(header)), height: int(binary.BigEndian.Uint32(header[4:])), channelCount: pngChannelCounts[header[9]]}
	samples, err := openZlibStream(compressed)
	if err != nil {
		return nil
	}
	defer zlibReaders.Put(samples)
	if min(p.width, p.height) < 1 || max(p.width, p.height) > MaxImageSidePixels || p.width*p.height > MaxImagePixels {
		return nil
	}
	stride := p.getStride()
	p.rows = samplePool.GetSlice((p.height + 1) * stride)
	clear(p.rows[:stride])
	for y := range p.height {
		row := p.rows[(y+1)*stride:][:stride]
		if _, err := io.ReadFull(samples, row); err != nil || !reverseFilter(row[0], row[1:], p.getRow(y-1), p.channelCount) {
			return nil
		}
	}
	if surplusCount, err := io.CopyN(io.Discard, samples, 1); surplusCount > 0 || !errors.Is(err, io.EOF) { // This verifies the checksum.
		return nil
	}
	if p.channelCount > 1 && !p.isOpaqueGray() {
		return p
	}
	for y := 0; y < p.height && p.channelCount > 1; y++ {
		row := p.getRow(y)
		for x := range row[:p.width] {
			row[x] = row[x*p.channelCount]
		}
	}
	return StandardImage{&image.Gray{Pix: p.rows[stride+1:], Stride: stride, Rect: image.Rect(0, 0, p.width, p.height)}}
}

func (p *plainPNG) getStride() int { return 1 + p.width*p.channelCount }

func (p *plainPNG) getRow(y int) []uint8 { return p.rows[(y+1)*p.getStride()+1 : (y+2)*p.getStride()] }

func (p *plainPNG) isOpaqueGray() bool {
	for y := range p.height {
		var difference uint8
		for row := p.getRow(y); len(row) >= dataset.ColorChannelCount; row = row[p.channelCount:] {
			if difference |= (row[0] ^ row[1]) | (row[0] ^ row[2]); p.channelCount > dataset.ColorChannelCount {
				difference |= ^row[dataset.ColorChannelCount]
			}
		}
		if difference != 0 {
			return false
		}
	}
	return true
}

// reverseFilter returns false for an unknown filter.
func reverseFilter(filter byte, row, above []uint8, channelCount int) bool {
	const noFilter, leftFilter, upperFilter, meanFilter, paethFilter = 0, 1, 2, 3, 4
	above = above[:len(row)]
	switch filter {
	case noFilter:
	case upperFilter:
		for index, upper := range above {
			row[index] += upper
		}
	case leftFilter:
		for channel := range channelCount {
			for index, left := channel, uint8(0); index < len(row); index += channelCount {
				left += row[index]
				row[index] = left
			}
		}
	case meanFilter:
		for channel := range channelCount {
			for index, left := channel, uint8(0); index < len(row); index += channelCount {
				left = row[index] + uint8((uint(left)+uint(above[index]))/2)
				row[index] = left
			}
		}
	case paethFilter:
		for channel := range channelCount {
			reversePaethFilter(row[channel:], above[channel:], channelCount)
		}
	default:
		return false
	}
	return true
}

// reversePaethFilter adds to every step-th sample the neighbor that is closest to left + upper - corner. That is the higher or the lower
// of left and upper, unless the corner lies in the middle third between them. This form needs no absolute values, and compiles
// to conditional moves.
func reversePaethFilter(row, above []uint8, step int) {
	above = above[:len(row)]
	var left, corner int
	for index := 0; index < len(row); index += step {
		upper := int(above[index])
		low, high, threshold, prediction := min(left, upper), max(left, upper), 3*corner-upper-left, corner
		if high <= threshold {
			prediction = low
		}
		if threshold <= low {
			prediction = high
		}
		left, corner = (int(row[index])+prediction)&math.MaxUint8, upper
		row[index] = uint8(left)
	}
}

func (p *plainPNG) getDimensions() (width, height int) { return p.width, p.height }

func (p *plainPNG) readRow(y int, row pixelRow) error {
	samples := p.getRow(y)
	for x := range row[OpacityPlane] {
		pixel := (*[dataset.ColorChannelCount]uint8)(samples[x*p.channelCount:])
		red, green, blue, opacity := uint32(pixel[0])*byteScale, uint32(pixel[1])*byteScale, uint32(pixel[2])*byteScale, uint32(math.MaxUint8)
		if p.channelCount > dataset.ColorChannelCount {
			opacity = uint32(samples[x*p.channelCount+dataset.ColorChannelCount])
			red, green, blue = red*opacity/math.MaxUint8, green*opacity/math.MaxUint8, blue*opacity/math.MaxUint8
		}
		row.setPixel(x, red, green, blue, opacity*byteScale)
	}
	return nil
}
