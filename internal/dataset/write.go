package dataset

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Names of the two subdirectories of a data set.
const (
	PhotosDirectory   = "photos"
	SketchesDirectory = "sketches"
)

// encoderBuffers reuses the PNG encoder's compressor, which is far larger than a model-size image.
type encoderBuffers struct{ pool sync.Pool }

func (b *encoderBuffers) Get() *png.EncoderBuffer {
	buffer, _ := b.pool.Get().(*png.EncoderBuffer)
	return buffer
}

func (b *encoderBuffers) Put(buffer *png.EncoderBuffer) { b.pool.Put(buffer) }

var pngEncoder = png.Encoder{CompressionLevel: png.BestSpeed, BufferPool: &encoderBuffers{}}

// WritePhoto encodes size×size luminance values as a grayscale PNG.
func WritePhoto(writer io.Writer, photo []uint8, size int) error {
	if size < 1 || len(photo) != size*size {
		return fmt.Errorf("image has %d pixels, expected %d for size %d", len(photo), size*size, size)
	}
	return pngEncoder.Encode(writer, &image.Gray{Pix: photo, Stride: size, Rect: image.Rect(0, 0, size, size)})
}

// WriteSketch encodes size×size ink values as a grayscale PNG of dark lines on light paper.
func WriteSketch(writer io.Writer, sketch []uint8, size int) error {
	return WritePhoto(writer, invertPixels(sketch), size)
}

// WritePairs writes pair i to directory/photos/NNNNNN.png and directory/sketches/NNNNNN.png, with NNNNNN = i.
func WritePairs(directory string, pairs *Pairs) error {
	if err := writeImages(filepath.Join(directory, PhotosDirectory), pairs.Photos, pairs.Size); err != nil {
		return err
	}
	return writeImages(filepath.Join(directory, SketchesDirectory), invertPixels(pairs.Sketches), pairs.Size)
}

func writeImages(directory string, luminance []uint8, size int) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range len(luminance) / (size * size) {
		group.Go(func() error {
			var encoded bytes.Buffer
			if err := WritePhoto(&encoded, getImage(luminance, index, size), size); err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(directory, fmt.Sprintf("%06d.png", index)), encoded.Bytes(), 0o600)
		})
	}
	return group.Wait()
}

// invertPixels converts ink to luminance or luminance to ink, in a new slice.
func invertPixels(pixels []uint8) []uint8 {
	inverted := make([]uint8, len(pixels))
	for index, value := range pixels {
		inverted[index] = 255 - value
	}
	return inverted
}
