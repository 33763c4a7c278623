package decoding

import (
	"bufio"
	"encoding/binary"
	"image"
	"image/color"
	"io"
	"math"
	"slices"

	"golang.org/x/image/bmp"
)

// This file reads the BMP variants that golang.org/x/image/bmp refuses: run-length encoding, 16-bit or 32-bit pixels with
// any channel masks, and 24-bit or 32-bit pixels after an unused color table.

const (
	bmpFileHeaderBytes, bmpInfoHeaderBytes = 14, 40

	bmpUncompressed, bmpRunLength8, bmpRunLength4, bmpBitFields = 0, 1, 2, 3
)

// bmpHeader is the start of a file. Masks is valid with bmpBitFields, and its alpha only if it is within InfoBytes.
type bmpHeader struct {
	_                      [10]byte
	PixelOffset, InfoBytes uint32
	Width, Height          int32
	_, BitsPerPixel        uint16
	Compression            uint32
	_                      [20]byte
	Masks                  [4]uint32
}

// readBMPHeader returns nil unless the file is of a variant that this file reads.
func readBMPHeader(file *io.SectionReader) *bmpHeader {
	header := &bmpHeader{}
	if binary.Read(io.NewSectionReader(file, 0, file.Size()), binary.LittleEndian, header) != nil ||
		header.InfoBytes < bmpInfoHeaderBytes {
		return nil
	}
	if header.InfoBytes < bmpInfoHeaderBytes+16 {
		header.Masks[3] = 0
	}
	switch [2]uint32{header.Compression, uint32(header.BitsPerPixel)} {
	case [2]uint32{bmpUncompressed, 16}:
		header.Masks = [4]uint32{0x7c00, 0x03e0, 0x001f}
	case [2]uint32{bmpUncompressed, 24}, [2]uint32{bmpUncompressed, 32}:
		if header.PixelOffset <= bmpFileHeaderBytes+header.InfoBytes {
			return nil
		}
		header.Masks = [4]uint32{0xff0000, 0x00ff00, 0x0000ff}
	case [2]uint32{bmpRunLength8, 8}, [2]uint32{bmpRunLength4, 4}, [2]uint32{bmpBitFields, 16}, [2]uint32{bmpBitFields, 32}:
	default:
		return nil
	}
	return header
}

func (h *bmpHeader) getDimensions() (width, height int) {
	return int(h.Width), max(int(h.Height), -int(h.Height))
}

// getStoredRow maps between displayed and stored row indexes. A positive height means that the last row is stored first.
func (h *bmpHeader) getStoredRow(y int) int {
	if h.Height < 0 {
		return y
	}
	return int(h.Height) - 1 - y
}

func decodeBMPConfig(file *io.SectionReader) (config image.Config, err error) {
	if header := readBMPHeader(file); header != nil {
		config.Width, config.Height = header.getDimensions()
		return config, nil
	}
	return wrapStream(bmp.DecodeConfig)(file)
}

func decodeBMP(file *io.SectionReader) (rowSource, error) {
	switch header := readBMPHeader(file); {
	case header == nil:
		return wrapDecoder(bmp.Decode)(file)
	case header.BitsPerPixel > 8:
		return maskedBMP{header, file}, nil
	default:
		decoded, err := decodeRunLengthBMP(header, file)
		return StandardImage{decoded}, err
	}
}

// maskedBMP is a file whose channels are bit fields of a pixel.
type maskedBMP struct {
	*bmpHeader
	file *io.SectionReader
}

func (m maskedBMP) readRow(y int, row pixelRow) error {
	pixelBytes := int(m.BitsPerPixel) / 8
	rowBytes := (int(m.Width)*pixelBytes + 3) &^ 3
	encoded := ReadBytes(m.file, int64(m.PixelOffset)+int64(m.getStoredRow(y)*rowBytes), rowBytes)
	if encoded == nil {
		return io.ErrUnexpectedEOF
	}
	for x := range row[OpacityPlane] {
		var pixel [4]byte
		copy(pixel[:pixelBytes], encoded[x*pixelBytes:])
		// extractChannel scales a field to the range up to full. An absent field is full.
		extractChannel := func(mask, full uint32) uint32 {
			if mask == 0 {
				return full
			}
			return uint32(uint64(binary.LittleEndian.Uint32(pixel[:])&mask) * uint64(full) / uint64(mask))
		}
		alpha := extractChannel(m.Masks[3], math.MaxUint16)
		row.setPixel(x, extractChannel(m.Masks[0], alpha), extractChannel(m.Masks[1], alpha),
			extractChannel(m.Masks[2], alpha), alpha)
	}
	return nil
}

// decodeRunLengthBMP reads pairs of bytes: a count and a value to repeat, or 0 and a command or a count of literal pixels.
func decodeRunLengthBMP(header *bmpHeader, file *io.SectionReader) (*image.Paletted, error) {
	const endOfRow, endOfImage, move = 0, 1, 2
	width, height := header.getDimensions()
	decoded, colors := image.NewPaletted(image.Rect(0, 0, width, height), nil), make([]byte, 4<<header.BitsPerPixel)
	_, _ = file.ReadAt(colors, bmpFileHeaderBytes+int64(header.InfoBytes)) // A palette may omit its unused entries.
	for entry := range slices.Chunk(colors, 4) {
		decoded.Palette = append(decoded.Palette, color.RGBA{R: entry[2], G: entry[1], B: entry[0], A: 0xff})
	}
	reader := bufio.NewReader(io.NewSectionReader(file, int64(header.PixelOffset), file.Size()))
	pixelsPerByte := 8 / int(header.BitsPerPixel)
	var err error
	var buffer [256]byte
	readPadded := func(byteCount int) []byte {
		_, err = io.ReadFull(reader, buffer[:byteCount+byteCount%2])
		return buffer[:byteCount]
	}
	for x, y := 0, 0; y < height && err == nil; {
		pair := readPadded(2)
		count, values := int(pair[0]), pair[1:]
		switch {
		case count > 0:
		case values[0] == endOfRow:
			x, y = 0, y+1
		case values[0] == endOfImage:
			y = height
		case values[0] == move:
			offsets := readPadded(2)
			x, y = x+int(offsets[0]), y+int(offsets[1])
		default:
			count = int(values[0])
			values = readPadded((count + pixelsPerByte - 1) / pixelsPerByte)
		}
		for index := 0; index < count && x < width; index, x = index+1, x+1 {
			value := values[index/pixelsPerByte%len(values)] << (index % pixelsPerByte * 4) >> (8 - header.BitsPerPixel)
			decoded.SetColorIndex(x, header.getStoredRow(y), value)
		}
	}
	return decoded, err
}
