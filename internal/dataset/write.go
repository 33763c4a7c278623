package dataset

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/common/parallel"
)

// encoderBuffers reuses the PNG encoder's compressor, which is far larger than a model-size image.
type encoderBuffers struct{ pool sync.Pool }

func (b *encoderBuffers) Get() *png.EncoderBuffer {
	buffer, _ := b.pool.Get().(*png.EncoderBuffer)
	return buffer
}

func (b *encoderBuffers) Put(buffer *png.EncoderBuffer) { b.pool.Put(buffer) }

var pngEncoder = png.Encoder{CompressionLevel: png.BestSpeed, BufferPool: &encoderBuffers{}}

// WritePhoto encodes size×size gray or color pixels as an opaque PNG.
func WritePhoto(writer io.Writer, photo []uint8, size int) error {
	if size < 1 || (len(photo) != size*size && len(photo) != ColorChannelCount*size*size) {
		return fmt.Errorf("image has %d values, expected %d per channel for size %d", len(photo), size*size, size)
	}
	return pngEncoder.Encode(writer, buildImage(photo, size))
}

// buildImage takes size×size gray or color pixels.
func buildImage(pixels []uint8, size int) image.Image {
	bounds := image.Rect(0, 0, size, size)
	if len(pixels) == size*size {
		return &image.Gray{Pix: pixels, Stride: size, Rect: bounds}
	}
	colored := &image.RGBA{Pix: make([]uint8, 0, 4*size*size), Stride: 4 * size, Rect: bounds}
	for pixel := range slices.Chunk(pixels, ColorChannelCount) {
		colored.Pix = append(append(colored.Pix, pixel...), 0xff)
	}
	return colored
}

// WriteSketch encodes size×size ink values as a grayscale PNG of dark lines on light paper.
func WriteSketch(writer io.Writer, sketch []uint8, size int) error {
	return WritePhoto(writer, InvertPixels(sketch), size)
}

// WritePairs writes pair i to directory/photos/NNNNNN.png and directory/sketches/NNNNNN.png, with NNNNNN = i.
func WritePairs(directory string, pairs *Pairs) error {
	if err := writeImages(filepath.Join(directory, PhotosDirectory), pairs.Photos, pairs.Size,
		pairs.GetChannelCount()); err != nil {
		return err
	}
	return writeImages(filepath.Join(directory, SketchesDirectory), InvertPixels(pairs.Sketches), pairs.Size, 1)
}

func writeImages(directory string, pixels []uint8, size, channelCount int) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	length := size * size * channelCount
	count := len(pixels) / length
	return parallel.RunIndexes(count, count, func(index int) error {
		var encoded bytes.Buffer
		if err := WritePhoto(&encoded, pixels[index*length:][:length], size); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(directory, fmt.Sprintf("%06d.png", index)), encoded.Bytes(), 0o600)
	})
}

// InvertPixels converts ink to luminance or luminance to ink, in a new slice.
func InvertPixels(pixels []uint8) []uint8 {
	inverted := make([]uint8, len(pixels))
	for index, value := range pixels {
		inverted[index] = 255 - value
	}
	return inverted
}

// Names of a data set's subdirectories. They match in any case.
const (
	PhotosDirectory   = "photos"
	SketchesDirectory = "sketches"
	StylesDirectory   = "styles"
)
