package decoding

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"slices"

	"golang.org/x/image/ccitt"
	"golang.org/x/image/tiff/lzw"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// This file reads the first page of a TIFF. golang.org/x/image/tiff refuses CMYK, gray with alpha and JPEG
// compression, which image editors and office scanners write, and it inverts some fax-compressed files.

const (
	compressionNone       = 1
	compressionHuffman    = 2
	compressionGroup3     = 3
	compressionGroup4     = 4
	compressionLZW        = 5
	compressionJPEG       = 7
	compressionDeflate    = 8
	compressionPackBits   = 32773
	compressionOldDeflate = 32946
)

// tiffDecoder decodes a grid of blocks. A block is a strip or a tile.
type tiffDecoder struct {
	*tiffDirectory
	pixelFormat             *tiffPixelFormat
	compression             int
	blockWidth, blockHeight int
	blockCount              int // per plane
	offsets, byteCounts     []int64
	width, height           int
	// band holds one row of blocks, which ends above the image's row bandEnd.
	band    []pixelRow
	bandEnd int
}

func decodeTIFFConfig(file *io.SectionReader) (image.Config, error) {
	directory, err := readTIFFDirectory(file)
	if err != nil {
		return image.Config{}, err
	}
	return image.Config{Width: directory.getValue(tagWidth, 0), Height: directory.getValue(tagHeight, 0)}, nil
}

// decodeTIFF requires that the dimensions from decodeTIFFConfig are within the limits.
func decodeTIFF(file *io.SectionReader) (rowSource, error) {
	directory, err := readTIFFDirectory(file)
	if err != nil {
		return nil, err
	}
	d := &tiffDecoder{tiffDirectory: directory, compression: directory.getValue(tagCompression, compressionNone)}
	if d.pixelFormat, err = readTIFFPixelFormat(directory); err != nil {
		return nil, err
	}
	width, height := d.getValue(tagWidth, 0), d.getValue(tagHeight, 0)
	if err := d.readBlockLayout(width, height); err != nil {
		return nil, err
	}
	d.width, d.height = width, height
	return d, nil
}

func (d *tiffDecoder) getDimensions() (width, height int) { return d.width, d.height }

func (d *tiffDecoder) readRow(y int, row pixelRow) error {
	for len(d.band) < min(d.blockHeight, d.height) {
		d.band = append(d.band, newPixelRow(d.width, len(row)))
	}
	if y >= d.bandEnd {
		if err := d.decodeBand(y / d.blockHeight); err != nil {
			return err
		}
	}
	for plane := range row {
		copy(row[plane], d.band[y%d.blockHeight][plane])
	}
	return nil
}

func (d *tiffDecoder) decodeBand(bandIndex int) error {
	decodeBlock := d.decodeSampleBlock
	if d.compression == compressionJPEG {
		decodeBlock = d.decodeJPEGBlock
	} else if d.pixelFormat.unitSize != (image.Point{}) {
		decodeBlock = d.decodeSubsampledBlock
	}
	blockIndex := bandIndex * ((d.width-1)/d.blockWidth + 1)
	d.bandEnd = min((bandIndex+1)*d.blockHeight, d.height)
	for left := 0; left < d.width; left += d.blockWidth {
		visible := image.Rect(left, bandIndex*d.blockHeight, min(left+d.blockWidth, d.width), d.bandEnd)
		if err := decodeBlock(blockIndex, visible); err != nil {
			return fmt.Errorf("strip or tile %d: %w", blockIndex, err)
		}
		blockIndex++
	}
	return nil
}

func (d *tiffDecoder) readBlockLayout(width, height int) error {
	const minTileSide, maxTileOverhang = 16, 1024
	offsetsTag, byteCountsTag := uint16(tagStripOffsets), uint16(tagStripByteCounts)
	d.blockWidth, d.blockHeight = width, min(height, max(1, d.getValue(tagRowsPerStrip, height)))
	if d.entries[tagTileWidth] != nil {
		offsetsTag, byteCountsTag = tagTileOffsets, tagTileByteCounts
		d.blockWidth, d.blockHeight = d.getValue(tagTileWidth, 0), d.getValue(tagTileHeight, 0)
		if min(d.blockWidth, d.blockHeight) < minTileSide || max(d.blockWidth-width, d.blockHeight-height) > maxTileOverhang {
			return fmt.Errorf("tiles of %dx%d pixels", d.blockWidth, d.blockHeight)
		}
	}
	d.blockCount = ((width-1)/d.blockWidth + 1) * ((height-1)/d.blockHeight + 1)
	expectedCount := d.blockCount * d.pixelFormat.planeCount
	d.offsets, d.byteCounts = d.getValues(offsetsTag, expectedCount), d.getValues(byteCountsTag, expectedCount)
	if len(d.offsets) < expectedCount || len(d.byteCounts) < expectedCount {
		return fmt.Errorf("%d offsets and %d lengths of strips or tiles, expected %d", len(d.offsets),
			len(d.byteCounts), expectedCount)
	}
	return nil
}

func (d *tiffDecoder) decompressBlock(blockIndex int) (io.Reader, error) {
	var stored io.Reader = io.NewSectionReader(d.file, d.offsets[blockIndex], d.byteCounts[blockIndex])
	if d.getValue(tagFillOrder, 1) == 2 {
		stored = reversedBitsReader{stored}
	}
	compressed := bufio.NewReader(stored)
	switch {
	case d.compression == compressionGroup3 && d.getValue(tagGroup3Options, 0)&1 != 0:
		return nil, errors.New("two-dimensional Group 3 compression")
	case d.compression == compressionGroup3 || d.compression == compressionHuffman:
		return &faxRowReader{source: compressed, width: d.blockWidth, hasEndOfLine: d.compression == compressionGroup3}, nil
	case d.compression == compressionGroup4:
		return ccitt.NewReader(compressed, ccitt.MSB, ccitt.Group4, d.blockWidth, d.blockHeight, faxOptions), nil
	case d.compression == compressionNone:
		return compressed, nil
	case d.compression == compressionLZW:
		return lzw.NewReader(compressed, lzw.MSB, 8), nil
	case d.compression == compressionDeflate || d.compression == compressionOldDeflate:
		return zlib.NewReader(compressed)
	case d.compression == compressionPackBits:
		return &packBitsReader{source: compressed}, nil
	}
	return nil, fmt.Errorf("compression %d", d.compression)
}

// decodeSampleBlock streams the block row by row, from one reader per plane.
func (d *tiffDecoder) decodeSampleBlock(blockIndex int, visible image.Rectangle) error {
	layout := d.pixelFormat
	planes := make([]io.Reader, layout.planeCount)
	for plane := range planes {
		var err error
		if planes[plane], err = d.decompressBlock(plane*d.blockCount + blockIndex); err != nil {
			return err
		}
	}
	encoded := make([]byte, (d.blockWidth*layout.sampleCount/layout.planeCount*layout.bitsPerSample+7)/8)
	samples := make([]uint16, visible.Dx()*layout.sampleCount)
	for y := range visible.Dy() {
		for plane, reader := range planes {
			if _, err := io.ReadFull(reader, encoded); err != nil {
				return err
			}
			layout.unpackPlane(encoded, plane, samples)
		}
		layout.convertRow(samples, d.band[y].selectColumns(visible.Min.X, visible.Max.X))
	}
	return nil
}

// decodeSubsampledBlock reads rows of units. A unit is the luma of its pixels in row-major order, and then their two chroma samples.
func (d *tiffDecoder) decodeSubsampledBlock(blockIndex int, visible image.Rectangle) error {
	reader, err := d.decompressBlock(blockIndex)
	if err != nil {
		return err
	}
	unitSize := d.pixelFormat.unitSize
	lumaCount := unitSize.X * unitSize.Y
	encoded := make([]byte, divideRoundingUp(d.blockWidth, unitSize.X)*(lumaCount+2))
	var samples []uint16
	for y := range visible.Dy() {
		if y%unitSize.Y == 0 {
			if _, err := io.ReadFull(reader, encoded); err != nil {
				return err
			}
		}
		samples = samples[:0]
		for x := range visible.Dx() {
			unit := encoded[x/unitSize.X*(lumaCount+2):]
			samples = append(samples, uint16(unit[y%unitSize.Y*unitSize.X+x%unitSize.X]), uint16(unit[lumaCount]), uint16(unit[lumaCount+1]))
		}
		d.pixelFormat.convertRow(samples, d.band[y].selectColumns(visible.Min.X, visible.Max.X))
	}
	return nil
}

// decodeJPEGBlock decodes a block that is a JPEG stream, with its tables optionally stored once in the directory.
func (d *tiffDecoder) decodeJPEGBlock(blockIndex int, visible image.Rectangle) error {
	const markerBytes, maxTableBytes = 2, 4096
	prefix := []byte("\xff\xd8")
	if photometric := d.pixelFormat.photometric; photometric == photometricRGB || photometric == photometricCMYK {
		// The segment that declares no color transform.
		prefix = append(prefix, "\xff\xee\x00\x0eAdobe\x00\x64\x00\x00\x00\x00\x00"...)
	}
	if tables := d.getValues(tagJPEGTables, maxTableBytes); len(tables) > 2*markerBytes {
		for _, value := range tables[markerBytes : len(tables)-markerBytes] {
			prefix = append(prefix, byte(value))
		}
	}
	start := d.offsets[blockIndex] + markerBytes
	stream := slices.Concat(prefix, ReadBytes(d.file, start, int(max(0, min(d.byteCounts[blockIndex], d.file.Size()-start)))))
	config, err := jpeg.DecodeConfig(bytes.NewReader(stream))
	if err != nil {
		return err
	}
	if config.Width != d.blockWidth || config.Height < visible.Dy() || config.Height > d.blockHeight {
		return fmt.Errorf("JPEG of %dx%d pixels, expected %dx%d", config.Width, config.Height, d.blockWidth, d.blockHeight)
	}
	if err := checkZeroRuns(stream, wrapDecoder(jpeg.Decode)); err != nil {
		return err
	}
	block, err := jpeg.Decode(bytes.NewReader(stream))
	if err != nil {
		return err
	}
	if inks, isCMYK := block.(*image.CMYK); isCMYK {
		inks.Pix = dataset.InvertPixels(inks.Pix) // The decoder assumes Adobe's inverted samples.
	}
	for y := range visible.Dy() {
		_ = StandardImage{block}.readRow(y, d.band[y].selectColumns(visible.Min.X, visible.Max.X)) // It cannot fail.
	}
	return nil
}

// packBitsReader decodes runs. A header n of 0 to 127 precedes n+1 literal bytes, and -127 to -1 precedes one byte
// that is repeated 1-n times.
type packBitsReader struct {
	source  *bufio.Reader
	pending []byte
}

func (r *packBitsReader) Read(destination []byte) (int, error) {
	for len(r.pending) == 0 {
		header, err := r.source.ReadByte()
		if err != nil {
			return 0, err
		}
		if header < 128 {
			r.pending = make([]byte, header+1)
			_, err = io.ReadFull(r.source, r.pending)
		} else if header > 128 {
			var value byte
			value, err = r.source.ReadByte()
			r.pending = slices.Repeat([]byte{value}, 257-int(header))
		}
		if err != nil {
			return 0, err
		}
	}
	count := copy(destination, r.pending)
	r.pending = r.pending[count:]
	return count, nil
}
