package freehand

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/image/draw"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	maxPixelCount = 100_000_000
	// minSideLength is the shortest side, after scaling to renderSize, that the filters of this package accept.
	minSideLength = 64
)

// listImages returns the JPEG and PNG files under directory in lexical order, without hidden files.
func listImages(directory string) ([]string, error) {
	var paths []string
	err := filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		isImage := slices.Contains([]string{".jpg", ".jpeg", ".png"}, strings.ToLower(filepath.Ext(path)))
		if err == nil && isImage && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			paths = append(paths, path)
		}
		return err
	})
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("directory %s has no JPEG or PNG files", directory)
	}
	return paths, err
}

// readImage returns the RGB planes of a file on white, scaled so that the longer side is length.
func readImage(path string, length int) ([]plane.Plane, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if header, _, err := image.DecodeConfig(bytes.NewReader(encoded)); err == nil && header.Width*header.Height > maxPixelCount {
		return nil, fmt.Errorf("%s has %dx%d pixels; the limit is %d", path, header.Width, header.Height, maxPixelCount)
	}
	decoded, _, err := image.Decode(bytes.NewReader(encoded))
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	width, height := decoded.Bounds().Dx(), decoded.Bounds().Dy()
	flattened := image.NewRGBA(image.Rect(0, 0, width, height))
	draw.Draw(flattened, flattened.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(flattened, flattened.Rect, decoded, decoded.Bounds().Min, draw.Over)
	longer, channels := max(width, height), make([]plane.Plane, 3)
	for channel := range channels {
		channels[channel] = plane.Generate(width, height, func(x, y int) float32 {
			return float32(flattened.Pix[4*(y*width+x)+channel]) / 255
		}).Resize(max(1, (width*length+longer/2)/longer), max(1, (height*length+longer/2)/longer))
	}
	return channels, nil
}

// padToSquare centers image on a square of zeros.
func padToSquare(image plane.Plane) plane.Plane {
	size := max(image.Width, image.Height)
	square := plane.New(size, size)
	for y := range image.Height {
		copy(square.GetRow(y + (size-image.Height)/2)[(size-image.Width)/2:], image.GetRow(y))
	}
	return square
}

// writeImage writes one gray plane or three RGB planes as a PNG, or as a JPEG if path ends in .jpg.
func writeImage(path string, channels ...plane.Plane) error {
	bounds := image.Rect(0, 0, channels[0].Width, channels[0].Height)
	var picture image.Image = &image.Gray{Pix: plane.EncodeBytes(channels[0]), Stride: bounds.Dx(), Rect: bounds}
	if len(channels) == 3 {
		pixels := plane.EncodeBytes(channels[0], channels[1], channels[2], plane.New(bounds.Dx(), bounds.Dy()).Invert())
		picture = &image.RGBA{Pix: pixels, Stride: 4 * bounds.Dx(), Rect: bounds}
	}
	var encoded bytes.Buffer
	var err error
	if filepath.Ext(path) == ".jpg" {
		err = jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: 90})
	} else {
		err = png.Encode(&encoded, picture)
	}
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o644)
}
