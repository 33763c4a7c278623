package dataset

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/tiff"
	"pgregory.net/rapid"
)

func readSketch(t testing.TB, content []byte, size int) ([]uint8, error) {
	reduced, err := decodeImage(t.Context(), openBytes(content), reduction{size: size, isSketch: true})
	if err != nil {
		return nil, err
	}
	return convertToSketch(reduced, size)
}

func encodePNG(t require.TestingT, source image.Image) []byte {
	var encoded bytes.Buffer
	require.NoError(t, pngEncoder.Encode(&encoded, source))
	return encoded.Bytes()
}

func drawGray(width, height int, getLuminance func(x, y int) uint8) *image.Gray {
	gray := image.NewGray(image.Rect(0, 0, width, height))
	for index := range gray.Pix {
		gray.Pix[index] = getLuminance(index%width, index/width)
	}
	return gray
}

// getTonedGarment returns the luminance of a 16×16 sketch whose toned garment covers 77% of the frame.
func getTonedGarment(x, y int) uint8 {
	switch min(x, y, 15-x, 15-y) {
	case 0:
		return 255
	case 1:
		return 20
	default:
		return 225
	}
}

func readFormatSamples(t testing.TB) map[string][]byte {
	paths, err := filepath.Glob("testdata/formats/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	samples := map[string][]byte{}
	for _, path := range paths {
		samples[filepath.Base(path)], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return samples
}

func TestEveryFormatGivesThePixelsOfTheCleanFile(t *testing.T) {
	samples := readFormatSamples(t)
	for name, content := range samples {
		t.Run(name, func(t *testing.T) {
			picture, _, _ := strings.Cut(strings.TrimSuffix(name, ".png"), "_")
			readPixels := func(content []byte) ([]uint8, error) {
				if picture == "color" {
					return ReadPhotoWithChannels(bytes.NewReader(content), 8, ColorChannelCount)
				}
				return readSketch(t, content, 16)
			}
			expected, err := readPixels(samples[picture+".png"])
			require.NoError(t, err)
			actual, err := readPixels(content)
			require.NoError(t, err)
			if strings.Contains(name, "lossy") {
				require.InDeltaSlice(t, expected, actual, 4)
			} else {
				require.Equal(t, expected, actual)
			}
		})
	}
}

func TestTruncatedFileIsRefusedOrComplete(t *testing.T) {
	for name, content := range readFormatSamples(t) {
		expected, err := readSketch(t, content, 4)
		require.NoError(t, err)
		for length := len(content) - 1; length > 0; length -= 1 + (len(content)-length)/8 {
			if actual, err := readSketch(t, content[:length], 4); err == nil {
				require.Equal(t, expected, actual, "%s truncated to %d of %d bytes", name, length, len(content))
			}
		}
	}
}

func TestLossyWebPPhotoKeepsTheFullRange(t *testing.T) {
	samples := readFormatSamples(t)
	expected, err := ReadPhoto(bytes.NewReader(samples["gray.png"]), 16)
	require.NoError(t, err)
	actual, err := ReadPhoto(bytes.NewReader(samples["gray_lossy.webp"]), 16)
	require.NoError(t, err)
	require.InDeltaSlice(t, expected, actual, 4)
}

func TestColorGivesTheSamePhotoInPNGAndTIFF(t *testing.T) {
	colored := image.NewNRGBA(image.Rect(0, 0, 9, 7))
	_, _ = rand.NewChaCha8([32]byte{}).Read(colored.Pix)
	premultiplied := image.NewRGBA64(colored.Rect)
	draw.Draw(premultiplied, colored.Rect, colored, image.Point{}, draw.Src)
	expected, err := ReadPhoto(bytes.NewReader(encodePNG(t, colored)), 9)
	require.NoError(t, err)
	for _, source := range []image.Image{colored, premultiplied} {
		var encoded bytes.Buffer
		require.NoError(t, tiff.Encode(&encoded, source, nil))
		actual, err := ReadPhoto(&encoded, 9)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestColorGivesTheSameLuminanceInPNGAndJPEG(t *testing.T) {
	red := image.NewPaletted(image.Rect(0, 0, 8, 8), color.Palette{color.RGBA{R: 255, A: 255}})
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, red, nil))
	for _, content := range [][]byte{encodePNG(t, red), encoded.Bytes()} {
		photo, err := ReadPhoto(bytes.NewReader(content), 1)
		require.NoError(t, err)
		require.Equal(t, []uint8{76}, photo)
	}
}

// The reference enlarges the padded image to a common multiple of both grids and averages whole pixels.
func TestReductionEqualsExactAreaAverage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		width, height := rapid.IntRange(1, 12).Draw(t, "width"), rapid.IntRange(1, 12).Draw(t, "height")
		size := rapid.IntRange(1, 6).Draw(t, "size")
		pixels := rapid.SliceOfN(rapid.Uint8(), width*height, width*height).Draw(t, "pixels")
		source := standardImage{drawGray(width, height, func(x, y int) uint8 { return pixels[y*width+x] })}
		reduced, err := reduceImage(source, uprightOrientation, reduction{size: size})
		require.NoError(t, err)
		side := max(width, height)
		luminances, coverages := make([]float64, size*size), make([]float64, size*size)
		for y := range 2 * size * height {
			for x := range 2 * size * width {
				index := (y+(side-height)*size)/(2*side)*size + (x+(side-width)*size)/(2*side)
				luminances[index] += float64(pixels[y/(2*size)*width+x/(2*size)]) / float64(4*side*side)
				coverages[index] += 1 / float64(4*side*side)
			}
		}
		for index, actual := range reduced.cells {
			require.InDelta(t, luminances[index], actual.planes[luminancePlane], 1e-6)
			require.InDelta(t, coverages[index], actual.coverage, 1e-6)
		}
	})
}

func TestPhotoIsPaddedWithItsBackgroundAndAlignedWithItsSketch(t *testing.T) {
	isGarment := func(x, y int) bool { return x >= 3 && x < 6 && y >= 2 && y < 7 }
	drawScene := func(scale int, background, garment uint8) []byte {
		return encodePNG(t, drawGray(10*scale, 16*scale, func(x, y int) uint8 {
			if isGarment(x/scale, y/scale) {
				return garment
			}
			return background
		}))
	}
	photo, err := ReadPhoto(bytes.NewReader(drawScene(7, 40, 200)), 16)
	require.NoError(t, err)
	sketch, err := readSketch(t, drawScene(3, 255, 0), 16)
	require.NoError(t, err)
	for index := range photo {
		expected := [2]uint8{40, 0}
		if isGarment(index%16-3, index/16) {
			expected = [2]uint8{200, 255}
		}
		require.Equal(t, expected, [2]uint8{photo[index], sketch[index]}, "pixel %d", index)
	}
}

func TestOffWhiteScanGivesTheSketchOfTheCleanFile(t *testing.T) {
	clean := drawGray(16, 16, getTonedGarment)
	expected := invertPixels(clean.Pix)
	unchanged, err := readSketch(t, encodePNG(t, clean), 16)
	require.NoError(t, err)
	require.Equal(t, expected, unchanged)
	random := rand.New(rand.NewPCG(1, 2))
	for _, paper := range []float64{250, 235, 200, 150} {
		scan := drawGray(128, 128, func(x, y int) uint8 {
			return roundToByte(float64(getTonedGarment(x/8, y/8))*paper/255 + 3*random.NormFloat64())
		})
		actual, err := readSketch(t, encodePNG(t, scan), 16)
		require.NoError(t, err)
		require.InDeltaSlice(t, expected, actual, 2, "paper luminance %v", paper)
	}
}

func TestCutOutPhotoContrastsWithItsBackdrop(t *testing.T) {
	for garment, backdrop := range map[uint8]uint8{30: 255, 250: 0} {
		cutOut := image.NewNRGBA(image.Rect(0, 0, 3, 3))
		cutOut.SetNRGBA(1, 1, color.NRGBA{R: garment, G: garment, B: garment, A: 255})
		photo, err := ReadPhoto(bytes.NewReader(encodePNG(t, cutOut)), 3)
		require.NoError(t, err)
		require.Equal(t, []uint8{backdrop, garment}, photo[3:5])
	}
}

// encodePNGHeader returns a PNG that declares its dimensions and holds no pixels.
func encodePNGHeader(t *testing.T, width, height uint32) []byte {
	header := encodePNG(t, image.NewGray(image.Rect(0, 0, 1, 1)))[:33]
	binary.BigEndian.PutUint32(header[16:], width)
	binary.BigEndian.PutUint32(header[20:], height)
	binary.BigEndian.PutUint32(header[29:], crc32.ChecksumIEEE(header[12:29]))
	return header
}

func TestUnusableSketchIsRefusedWithItsCause(t *testing.T) {
	valid := encodePNG(t, drawGray(16, 16, getTonedGarment))
	inverted := drawGray(16, 16, func(x, y int) uint8 { return 255 - getTonedGarment(x, y) })
	for expected, content := range map[string][]byte{
		"file is empty":                          nil,
		"content is not PNG, JPEG":               []byte("<html>"),
		"corrupt or unsupported PNG":             valid[:len(valid)/2],
		"sketch is blank":                        encodePNG(t, drawGray(16, 16, func(int, int) uint8 { return 240 })),
		"not dark lines on light paper":          encodePNG(t, inverted),
		"10000x8001 pixels exceeds the limit of": encodePNGHeader(t, 10_000, 8001),
		"70000x1 pixels exceeds the limit of":    encodePNGHeader(t, 70_000, 1),
	} {
		_, err := readSketch(t, content, 16)
		require.ErrorContains(t, err, expected)
	}
}

func TestWrittenSketchIsDarkOnLightPaper(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, WriteSketch(&encoded, []uint8{0, 255, 55, 0}, 2))
	decoded, err := png.Decode(&encoded)
	require.NoError(t, err)
	require.Equal(t, []uint8{255, 0, 200, 255}, decoded.(*image.Gray).Pix)
	require.ErrorContains(t, WriteSketch(io.Discard, []uint8{0}, 2), "expected 4")
}

func TestContactSheetEnlargesEachImage(t *testing.T) {
	var encoded bytes.Buffer
	pixels := slices.Repeat([]uint8{1}, 3*16*16)
	require.NoError(t, WriteContactSheet(&encoded, []SheetRow{NewPhotoRow("", pixels), NewSketchRow("", pixels[:256])}, 16, 2))
	decoded, err := png.Decode(&encoded)
	require.NoError(t, err)
	require.Equal(t, 2*64*64, bytes.Count(decoded.(*image.RGBA).Pix, []byte{1, 1, 1}))
	require.Equal(t, 64*64, bytes.Count(decoded.(*image.RGBA).Pix, []byte{254, 254, 254}))
}

func FuzzReadOrientation(f *testing.F) {
	for _, content := range readFormatSamples(f) {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, fileFormat := range formats {
			orientation := fileFormat.readOrientation(openBytes(content))
			require.True(t, orientation >= 1 && orientation <= 8, "orientation %d", orientation)
		}
	})
}

func FuzzDecodeImage(f *testing.F) {
	for _, content := range readFormatSamples(f) {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if photo, err := DecodePhoto(t.Context(), content, 16, ColorChannelCount); err != nil {
			require.NotContains(t, err.Error(), "runtime error")
		} else {
			require.Len(t, photo.Pixels, 16*16*ColorChannelCount)
		}
		if sketch, err := readSketch(t, content, 16); err == nil {
			require.Len(t, sketch, 16*16)
		}
	})
}
