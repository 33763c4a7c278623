package dataset

import (
	"errors"
	"image"
	"io"

	extendedbmp "github.com/sergeymakinen/go-bmp"
	"golang.org/x/image/bmp"
)

// golang.org/x/image/bmp lacks run-length encoding and 16-bit pixels, so a second decoder reads the files that it refuses.

func decodeBMPConfig(file *io.SectionReader) (image.Config, error) {
	config, err := wrapStream(bmp.DecodeConfig)(file)
	if errors.Is(err, bmp.ErrUnsupported) {
		return wrapStream(extendedbmp.DecodeConfig)(file)
	}
	return config, err
}

func decodeBMP(file *io.SectionReader) (rowSource, error) {
	decoded, err := wrapDecoder(bmp.Decode)(file)
	if errors.Is(err, bmp.ErrUnsupported) {
		return wrapDecoder(extendedbmp.Decode)(file)
	}
	return decoded, err
}
