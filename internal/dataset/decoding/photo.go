package decoding

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"io"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// Photo is one image file as a model sees it.
type Photo struct {
	// Pixels is in the layout of Pairs.GetPhoto. The file's longer side fills the square, and the other is centered in it.
	Pixels []uint8
	// Width and Height are the file's dimensions after its orientation is applied.
	Width, Height int
	Digest        PixelDigest
}

// DecodePhoto decodes one image file exactly as a training photo is decoded. It waits while the process's other decoders
// use their memory budget.
func DecodePhoto(ctx context.Context, content []byte, size, channelCount int) (*Photo, error) {
	return decodeReducedPhoto(ctx, content, Reduction{Size: size, IsColor: channelCount == dataset.ColorChannelCount, ComputesDigest: true})
}

// DecodeCrop is DecodePhoto for an area of the displayed pixels. The result has no Digest.
func DecodeCrop(ctx context.Context, content []byte, area image.Rectangle, size, channelCount int) (*Photo, error) {
	return decodeReducedPhoto(ctx, content, Reduction{Size: size, Crop: area, IsColor: channelCount == dataset.ColorChannelCount})
}

func decodeReducedPhoto(ctx context.Context, content []byte, target Reduction) (*Photo, error) {
	if err := ValidateSize(target.Size); err != nil {
		return nil, err
	}
	reduced, err := DecodeImage(ctx, OpenBytes(content), target)
	if err != nil {
		return nil, err
	}
	pixels, err := ConvertToPhoto(reduced)
	if err != nil {
		return nil, err
	}
	return &Photo{Pixels: pixels, Width: reduced.Width, Height: reduced.Height, Digest: reduced.PixelDigest}, nil
}

// IsGeneratedSketch reports whether content starts like a PNG that `sketchmix draw` wrote, whose first chunk after the
// header names its mix.
func IsGeneratedSketch(content []byte) bool {
	const chunkTypeOffset = 37
	return len(content) > chunkTypeOffset && bytes.HasPrefix(content[chunkTypeOffset:], []byte("tEXtsketchmix_mix_id"))
}

// OpenBytes returns a reader of content.
func OpenBytes(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

// ValidateSize returns an error unless size is a supported image size of a model.
func ValidateSize(size int) error {
	const maxSize = 1024
	if size < 1 || size > maxSize {
		return fmt.Errorf("model image size %d is outside the range 1 to %d", size, maxSize)
	}
	return nil
}

// HasGeneratedHeader is IsGeneratedSketch for a reader.
func HasGeneratedHeader(content *io.SectionReader) bool {
	const prefixBytes = 64
	return IsGeneratedSketch(ReadBytes(content, 0, prefixBytes))
}
