package dataset

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"io"
	"slices"
	"strings"

	"golang.org/x/image/bmp"
	"golang.org/x/image/webp"
	"golang.org/x/sync/semaphore"
)

// Limits on one image file. They are checked before any pixel is decoded.
const (
	// MaxImagePixels is the largest width×height. An A3 page at 600 dpi has 70 million pixels.
	MaxImagePixels = 80_000_000
	// MaxImageSidePixels is the largest width or height.
	MaxImageSidePixels = 65_535
	// MaxFileBytes is the largest file size.
	MaxFileBytes = 512 << 20
)

const (
	// decodeBytesPerPixel is the size of the widest decoded pixel, which is 16-bit RGBA.
	decodeBytesPerPixel = 8
	// decodeBudgetBytes admits one image of the largest size, or six of 12 megapixels.
	decodeBudgetBytes = decodeBytesPerPixel * MaxImagePixels
)

// decodeBudget bounds the memory of the images that the whole process decodes at once.
var decodeBudget = semaphore.NewWeighted(decodeBudgetBytes)

// format is an image file format. It is recognized by its signature, whatever the file's extension.
type format struct {
	name         string
	signatures   []string
	decodeConfig func(file *io.SectionReader) (image.Config, error)
	decode       func(file *io.SectionReader) (rowSource, error)
	// findExif returns the file's TIFF-structured metadata, or nil.
	findExif func(file *io.SectionReader) *io.SectionReader
}

var formats = []format{
	newLibraryFormat("PNG", "\x89PNG", png.DecodeConfig, png.Decode, findPNGExif),
	newLibraryFormat("JPEG", "\xff\xd8", jpeg.DecodeConfig, jpeg.Decode, findJPEGExif),
	newLibraryFormat("WebP", "RIFF", webp.DecodeConfig, decodeWebP, findWebPExif),
	newLibraryFormat("BMP", "BM", bmp.DecodeConfig, bmp.Decode, func(*io.SectionReader) *io.SectionReader { return nil }),
	{"TIFF", []string{"II*\x00", "MM\x00*"}, decodeTIFFConfig, decodeTIFF, func(file *io.SectionReader) *io.SectionReader { return file }},
}

func newLibraryFormat(name, signature string, decodeConfig func(io.Reader) (image.Config, error),
	decode func(io.Reader) (image.Image, error), findExif func(*io.SectionReader) *io.SectionReader,
) format {
	openStream := func(file *io.SectionReader) io.Reader {
		return bufio.NewReader(io.NewSectionReader(file, 0, file.Size()))
	}
	return format{
		name: name, signatures: []string{signature}, findExif: findExif,
		decodeConfig: func(file *io.SectionReader) (image.Config, error) { return decodeConfig(openStream(file)) },
		decode: func(file *io.SectionReader) (rowSource, error) {
			decoded, err := decode(openStream(file))
			return standardImage{decoded}, err
		},
	}
}

const formatNames = "PNG, JPEG, TIFF, WebP or BMP"

var imageExtensions = []string{".png", ".jpg", ".jpeg", ".jpe", ".jfif", ".tif", ".tiff", ".webp", ".bmp", ".dib"}

// runDecoder describes an error or a panic of decode. One malformed file must not end the agent.
func (f *format) runDecoder(decode func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("corrupt or unsupported %s file (%s); copy it again or export it as PNG", f.name, err.Error())
		}
	}()
	return decode()
}

// decodeHeader returns the file's format and its dimensions, which are within the limits.
func decodeHeader(file *io.SectionReader) (fileFormat *format, config image.Config, err error) {
	if fileFormat, err = detectFormat(file); err != nil {
		return nil, config, err
	}
	err = fileFormat.runDecoder(func() (err error) {
		if config, err = fileFormat.decodeConfig(file); err == nil && min(config.Width, config.Height) < 1 {
			err = fmt.Errorf("%dx%d pixels", config.Width, config.Height)
		}
		return err
	})
	if err == nil && (max(config.Width, config.Height) > MaxImageSidePixels || config.Width*config.Height > MaxImagePixels) {
		err = fmt.Errorf("image of %dx%d pixels exceeds the limit of %d pixels in total and %d per side; scale it down",
			config.Width, config.Height, MaxImagePixels, MaxImageSidePixels)
	}
	if err != nil {
		return nil, image.Config{}, err
	}
	return fileFormat, config, nil
}

// decodeImage decodes file, reduces it and applies its orientation.
func decodeImage(ctx context.Context, file *io.SectionReader, target reduction) (reduced *reducedImage, err error) {
	fileFormat, config, err := decodeHeader(file)
	if err != nil {
		return nil, err
	}
	if target.part != wholeImage && config.Width <= config.Height {
		return nil, fmt.Errorf("image of %dx%d pixels is not a side-by-side pair, which is wider than high", config.Width, config.Height)
	}
	memoryBytes := min(decodeBudgetBytes, int64(config.Width)*int64(config.Height)*decodeBytesPerPixel)
	if err := decodeBudget.Acquire(ctx, memoryBytes); err != nil {
		return nil, err
	}
	defer decodeBudget.Release(memoryBytes)
	err = fileFormat.runDecoder(func() error {
		decoded, err := fileFormat.decode(file)
		if err == nil {
			reduced, err = reduceImage(decoded, target)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return reduced.applyOrientation(readOrientation(fileFormat.findExif(file))), nil
}

func detectFormat(file *io.SectionReader) (*format, error) {
	if file.Size() == 0 {
		return nil, errors.New("file is empty; copy it again")
	}
	if file.Size() > MaxFileBytes {
		return nil, fmt.Errorf("file exceeds the limit of %d bytes; scale it down or compress it", MaxFileBytes)
	}
	header := make([]byte, min(4, file.Size()))
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	}
	for index := range formats {
		if slices.ContainsFunc(formats[index].signatures, func(signature string) bool { return strings.HasPrefix(string(header), signature) }) {
			return &formats[index], nil
		}
	}
	return nil, errors.New("content is not " + formatNames + "; export it in one of these formats")
}

// decodeWebP expands the luma of lossy WebP from its range of 16 to 235. The image package assumes JPEG's range of
// 0 to 255, which would turn white paper gray. It also reads the file to its declared end, because the orientation
// follows the pixels and a truncated file would lose it.
func decodeWebP(reader io.Reader) (image.Image, error) {
	header := make([]byte, 8) // "RIFF" and the length of the rest
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, err
	}
	rest := &io.LimitedReader{R: reader, N: int64(binary.LittleEndian.Uint32(header[4:]))}
	decoded, err := webp.Decode(io.MultiReader(bytes.NewReader(header), rest))
	if err != nil {
		return nil, err
	}
	if _, err := io.CopyN(io.Discard, rest, rest.N); err != nil {
		return nil, io.ErrUnexpectedEOF
	}
	var luma []uint8
	switch lossy := decoded.(type) {
	case *image.YCbCr:
		luma = lossy.Y
	case *image.NYCbCrA:
		luma = lossy.Y
	}
	for index, value := range luma {
		luma[index] = uint8(min(255, (max(0, int(value)-16)*255+219/2)/219))
	}
	return decoded, nil
}
