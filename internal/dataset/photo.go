package dataset

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"io"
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
	return decodeReducedPhoto(ctx, content, reduction{size: size, isColor: channelCount == ColorChannelCount, computesDigest: true})
}

// DecodeCrop is DecodePhoto for an area of the displayed pixels. The result has no Digest.
func DecodeCrop(ctx context.Context, content []byte, area image.Rectangle, size, channelCount int) (*Photo, error) {
	return decodeReducedPhoto(ctx, content, reduction{size: size, crop: area, isColor: channelCount == ColorChannelCount})
}

func decodeReducedPhoto(ctx context.Context, content []byte, target reduction) (*Photo, error) {
	if err := validateSize(target.size); err != nil {
		return nil, err
	}
	reduced, err := decodeImage(ctx, openBytes(content), target)
	if err != nil {
		return nil, err
	}
	pixels, err := convertToPhoto(reduced)
	if err != nil {
		return nil, err
	}
	return &Photo{Pixels: pixels, Width: reduced.width, Height: reduced.height, Digest: reduced.pixelDigest}, nil
}

// ReadPhoto decodes one image file to size×size luminance values.
func ReadPhoto(reader io.Reader, size int) ([]uint8, error) {
	return ReadPhotoWithChannels(reader, size, 1)
}

// ReadPhotoWithChannels is DecodePhoto for a stream.
func ReadPhotoWithChannels(reader io.Reader, size, channelCount int) ([]uint8, error) {
	content, err := io.ReadAll(io.LimitReader(reader, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	photo, err := DecodePhoto(context.Background(), content, size, channelCount)
	if err != nil {
		return nil, err
	}
	return photo.Pixels, nil
}

// IsGeneratedSketch reports whether content starts like a PNG that `sketchmix draw` wrote, whose first chunk after the
// header names its mix.
func IsGeneratedSketch(content []byte) bool {
	const chunkTypeOffset = 37
	return len(content) > chunkTypeOffset && bytes.HasPrefix(content[chunkTypeOffset:], []byte("tEXtsketchmix_mix_id"))
}

func openBytes(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

func validateSize(size int) error {
	const maxSize = 1024
	if size < 1 || size > maxSize {
		return fmt.Errorf("model image size %d is outside the range 1 to %d", size, maxSize)
	}
	return nil
}
