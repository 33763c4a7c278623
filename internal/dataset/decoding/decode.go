package decoding

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/png"
	"io"
	"slices"
	"strings"

	"golang.org/x/image/webp"
	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/internal/common/slicepool"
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
	// moduleBaseBytes is the memory of a decoder process before it has read a pixel.
	moduleBaseBytes = 80 << 20
	// decodeBudgetBytes admits one image of the largest size, or six of 12 megapixels.
	decodeBudgetBytes = decodeBytesPerPixel * MaxImagePixels
)

// moduleBytesPerPixel holds the peak memory of each format with a WebAssembly decoder, which keeps several copies of the image.
var moduleBytesPerPixel = map[string]int64{"AVIF": 39, "HEIC": 18}

// decodeBudget bounds the memory of the images that the whole process decodes at once.
var decodeBudget = semaphore.NewWeighted(decodeBudgetBytes)

// format is an image file format. It is recognized by its signature, whatever the file's extension.
type format struct {
	name string
	// hasSignature receives the file's first signatureBytes bytes.
	hasSignature func(header string) bool
	decodeConfig func(file *io.SectionReader) (image.Config, error)
	decode       func(file *io.SectionReader) (rowSource, error)
	// readOrientation returns the EXIF orientation that decode has not applied.
	readOrientation func(file *io.SectionReader) int
}

// signatureBytes covers the list of brands with which HEIC and AVIF files start.
const signatureBytes = 48

var formats = []format{
	{"PNG", matchPrefix("\x89PNG"), wrapStream(png.DecodeConfig), decodePNG, wrapExif(findPNGExif)},
	{"JPEG", matchPrefix("\xff\xd8"), decodeJPEGConfig, decodeJPEG, wrapExif(findJPEGExif)},
	{"WebP", matchPrefix("RIFF"), wrapStream(webp.DecodeConfig), wrapDecoder(decodeWebP), wrapExif(findWebPExif)},
	{"BMP", matchPrefix("BM"), decodeBMPConfig, decodeBMP, getUprightOrientation},
	{"TIFF", matchPrefix("II*\x00", "MM\x00*", "II+\x00", "MM\x00+"), decodeTIFFConfig, decodeTIFF, readOrientation},
	{"AVIF", matchBrand("avif", "avis"), decodeContainerConfig, decodeAVIF, readContainerOrientation},
	{"HEIC", matchBrand("heic", "heix"), decodeContainerConfig, decodeHEIC, getUprightOrientation},
}

// FormatNames lists the supported formats for messages.
const FormatNames = "PNG, JPEG, HEIC, AVIF, TIFF, WebP or BMP"

// ImageExtensions lists the extensions of image files, in lower case.
var ImageExtensions = []string{
	".png", ".jpg", ".jpeg", ".jpe", ".jfif", ".mpo", ".heic", ".heif", ".hif", ".avif", ".tif", ".tiff", ".webp", ".bmp", ".dib",
}

func matchPrefix(prefixes ...string) func(string) bool {
	return func(header string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(header, prefix) })
	}
}

func matchBrand(brands ...string) func(string) bool {
	return func(header string) bool {
		const kindOffset = 4
		return strings.Index(header, "ftyp") == kindOffset &&
			slices.ContainsFunc(brands, func(brand string) bool { return strings.Contains(header, brand) })
	}
}

func wrapStream[T any](decode func(io.Reader) (T, error)) func(*io.SectionReader) (T, error) {
	return func(file *io.SectionReader) (T, error) {
		return decode(bufio.NewReader(io.NewSectionReader(file, 0, file.Size())))
	}
}

func wrapDecoder(decode func(io.Reader) (image.Image, error)) func(*io.SectionReader) (rowSource, error) {
	return wrapStream(func(reader io.Reader) (rowSource, error) {
		decoded, err := decode(reader)
		return StandardImage{decoded}, err
	})
}

// wrapExif takes a function that returns a file's TIFF-structured metadata, or nil.
func wrapExif(findExif func(*io.SectionReader) *io.SectionReader) func(*io.SectionReader) int {
	return func(file *io.SectionReader) int { return readOrientation(findExif(file)) }
}

func getUprightOrientation(*io.SectionReader) int { return UprightOrientation }

// runDecoder describes an error or a panic of decode. One malformed file must not end the agent.
func (f *format) runDecoder(decode func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			cause, _, _ := strings.Cut(err.Error(), "\n") // A stack trace may follow.
			err = fmt.Errorf("corrupt or unsupported %s file (%s); copy it again or export it as PNG", f.name, cause)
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

// DecodeImage decodes file, reduces it and applies its orientation.
func DecodeImage(ctx context.Context, file *io.SectionReader, target Reduction) (*ReducedImage, error) {
	fileFormat, config, err := decodeHeader(file)
	if err != nil {
		return nil, err
	}
	if size := fileFormat.readDisplayedSize(file, config); target.Part != wholeImage && size.X <= size.Y {
		return nil, fmt.Errorf("image of %dx%d pixels is not a side-by-side pair, which is wider than high", size.X, size.Y)
	}
	memoryBytes := fileFormat.estimateMemoryBytes(config)
	if fileFormat.name == "JPEG" {
		memoryBytes = max(memoryBytes, estimateProgressiveJPEGBytes(file))
	}
	memoryBytes = min(decodeBudgetBytes, memoryBytes) // A larger image is decoded alone.
	if err := decodeBudget.Acquire(ctx, memoryBytes); err != nil {
		return nil, err
	}
	defer decodeBudget.Release(memoryBytes)
	if fileFormat.isWebAssembly() {
		return reduceInSubprocess(ctx, file, target)
	}
	return fileFormat.reduceFile(file, target)
}

func (f *format) readDisplayedSize(file *io.SectionReader, config image.Config) image.Point {
	if f.isWebAssembly() {
		return readContainerDisplayedSize(file, config)
	}
	return transposeIfRotated(image.Pt(config.Width, config.Height), f.readOrientation(file))
}

func (f *format) isWebAssembly() bool { return moduleBytesPerPixel[f.name] > 0 }

func (f *format) estimateMemoryBytes(config image.Config) int64 {
	pixelCount := int64(config.Width) * int64(config.Height)
	if f.isWebAssembly() {
		return moduleBaseBytes + pixelCount*moduleBytesPerPixel[f.name]
	}
	return pixelCount * decodeBytesPerPixel
}

// reduceFile decodes and reduces file in this process.
func (f *format) reduceFile(file *io.SectionReader, target Reduction) (reduced *ReducedImage, err error) {
	err = f.runDecoder(func() error {
		decoded, err := f.decode(file)
		if err == nil {
			if reduced, err = ReduceImage(decoded, f.readOrientation(file), target); !f.isWebAssembly() {
				releaseSamples(decoded)
			}
		}
		return err
	})
	return reduced, err
}

// samplePool holds the buffers of the JPEG and PNG decoders' results.
var samplePool slicepool.Pool[uint8]

// releaseSamples lets a later file reuse the first or only buffer of decoded.
func releaseSamples(decoded rowSource) {
	switch typed := decoded.(type) {
	case *plainPNG:
		samplePool.PutSlice(typed.rows)
	case StandardImage:
		switch standard := typed.Image.(type) {
		case *image.Gray:
			samplePool.PutSlice(standard.Pix)
		case *image.YCbCr:
			samplePool.PutSlice(standard.Y)
		}
	}
}

func detectFormat(file *io.SectionReader) (*format, error) {
	if file.Size() == 0 {
		return nil, errors.New("file is empty; copy it again")
	}
	if file.Size() > MaxFileBytes {
		return nil, fmt.Errorf("file exceeds the limit of %d bytes; scale it down or compress it", MaxFileBytes)
	}
	header := make([]byte, min(signatureBytes, file.Size()))
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	}
	for index := range formats {
		if formats[index].hasSignature(string(header)) {
			return &formats[index], nil
		}
	}
	return nil, errors.New("content is not " + FormatNames + "; export it in one of these formats")
}

// decodeWebP reads the file to its declared end, because the orientation follows the pixels and a truncated file would lose it.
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
	expandVideoRange(decoded)
	return decoded, nil
}

// expandVideoRange expands luma from 16..235 and chroma from 16..240, as in lossy WebP. The image package assumes JPEG's
// range of 0..255, which would turn white paper gray.
func expandVideoRange(decoded image.Image) {
	expandPlane := func(plane []uint8, zero, expandedZero, length float64) {
		var table [256]uint8
		for value := range table {
			table[value] = RoundToByte(expandedZero + (float64(value)-zero)*White/length)
		}
		for index, value := range plane {
			plane[index] = table[value]
		}
	}
	switch typed := decoded.(type) {
	case *image.Gray:
		expandPlane(typed.Pix, 16, 0, 219)
	case *image.YCbCr:
		expandPlane(typed.Y, 16, 0, 219)
		expandPlane(typed.Cb, 128, 128, 224)
		expandPlane(typed.Cr, 128, 128, 224)
	case *image.NYCbCrA:
		expandVideoRange(&typed.YCbCr)
	}
}
