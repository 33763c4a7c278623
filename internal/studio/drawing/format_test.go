package drawing

import (
	"bytes"
	"encoding/binary"
	"encoding/xml"
	"image"
	"image/draw"
	"image/png"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const formatModelSize = 128

var (
	testFormats = []*apiv1.SketchFormat{{}, {IsSvg: true}, {IsPdf: true}}
	// testFrame gives 554×554 pixels.
	testFrame = frame{formatModelSize, formatModelSize, formatModelSize, 554}
)

func getFile(sketch *apiv1.Sketch) []byte {
	return slices.Concat(sketch.GetPng(), sketch.GetSvg(), sketch.GetPdf())
}

// buildGarmentInk returns an outlined wash with a long line, a short one and a dark frame.
func buildGarmentInk() []uint8 {
	ink := image.NewAlpha(image.Rect(0, 0, formatModelSize, formatModelSize))
	for _, part := range []struct {
		area image.Rectangle
		ink  uint8
	}{
		{image.Rect(20, 10, 100, 120), 255}, {image.Rect(22, 12, 98, 118), 60}, {image.Rect(30, 20, 32, 100), 200},
		{image.Rect(40, 20, 42, 26), 200}, {image.Rect(50, 50, 90, 90), 255}, {image.Rect(62, 62, 78, 78), 60},
	} {
		for y := part.area.Min.Y; y < part.area.Max.Y; y++ {
			copy(ink.Pix[ink.PixOffset(part.area.Min.X, y):], bytes.Repeat([]byte{part.ink}, part.area.Dx()))
		}
	}
	return ink.Pix
}

func encodeFile(t *testing.T, ink []uint8, output frame, format *apiv1.SketchFormat, metadata map[string]string) []byte {
	var sketch apiv1.Sketch
	require.NoError(t, encodeSketch(&sketch, sketchContent{ink: ink, metadata: metadata}, output, format))
	return getFile(&sketch)
}

type svgDocument struct {
	Width  int    `xml:"width,attr"`
	Height int    `xml:"height,attr"`
	MixID  string `xml:"data-sketchmix_mix_id,attr"`
	Layers []struct {
		ID    string `xml:"id,attr"`
		Label string `xml:"http://www.inkscape.org/namespaces/inkscape label,attr"`
		Paths []struct {
			Data string `xml:"d,attr"`
		} `xml:"path"`
	} `xml:"g"`
}

func parseSVG(t *testing.T, file []byte) (document svgDocument, pathCounts map[string]int) {
	require.NoError(t, xml.Unmarshal(file, &document))
	pathCounts = map[string]int{}
	for _, layer := range document.Layers {
		require.Equal(t, layer.ID, layer.Label)
		pathCounts[layer.ID] = len(layer.Paths)
		for _, path := range layer.Paths {
			require.Regexp(t, strings.ReplaceAll(`^(M# #(L# #|C#( #){5})+Z?)+$`, "#", `-?\d+(\.\d+)?`), path.Data)
		}
	}
	return document, pathCounts
}

func TestSVGHasNamedLayersAndDetailRemovesShortStrokes(t *testing.T) {
	t.Parallel()
	output := selectFrame(&decoding.Photo{Width: 300, Height: 400}, formatModelSize, nil)
	document, pathCounts := parseSVG(t, encodeFile(t, buildGarmentInk(), output, &apiv1.SketchFormat{IsSvg: true}, nil))
	require.Equal(t, image.Pt(300, 400), image.Pt(document.Width, document.Height))
	require.Equal(t, map[string]int{"paper": 0, "washes": 1, "lines": 2, "fills": 1, "outline": 1}, pathCounts)
	format := &apiv1.SketchFormat{IsSvg: true, IsTransparent: true, Detail: new(uint32(20))}
	_, pathCounts = parseSVG(t, encodeFile(t, buildGarmentInk(), output, format, nil))
	require.Equal(t, map[string]int{"washes": 1, "lines": 1, "fills": 1, "outline": 1}, pathCounts)
}

func TestPNGFromCurvesHasTheDPIOfItsPage(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		photo                decoding.Photo
		page                 string
		expectedLongerSideMM float64
	}{
		{decoding.Photo{Width: 600, Height: 1000}, "", 277}, {decoding.Photo{Width: 1000, Height: 600}, "A3", 400},
		{decoding.Photo{Width: 1000, Height: 1000}, "letter", 195.9}, {decoding.Photo{Width: 1000, Height: 600}, "100x150", 80},
	} {
		file := encodeFile(t, buildGarmentInk(), selectFrame(&test.photo, formatModelSize, nil), &apiv1.SketchFormat{Page: test.page}, nil)
		_, chunk, _ := bytes.Cut(file, []byte("pHYs"))
		require.InDelta(t, test.expectedLongerSideMM, 1e6/float64(binary.BigEndian.Uint32(chunk)), 0.2, test.page)
	}
}

func TestSizeAndPageAreObeyedAtAndBelowTheModelsSize(t *testing.T) {
	const modelSize, a3WidthMM = 32, 277
	photo := encodeRectanglePhoto(t, image.Rect(0, 0, 64, 64), image.Rect(16, 16, 48, 48))
	for _, size := range []int{1, 12, modelSize, modelSize + 1} {
		file := drawCopy(t, modelSize, photo, &apiv1.SketchFormat{Size: uint32(size), Page: "a3"}).GetPng()
		sketch := decodeGray(t, file)
		require.Equal(t, image.Rect(0, 0, size, size), sketch.Rect)
		require.Less(t, sketch.GrayAt(size/2, size/2).Y, uint8(200))
		_, chunk, hasResolution := bytes.Cut(file, []byte("pHYs"))
		require.True(t, hasResolution, "size %d", size)
		require.InDelta(t, 1000*float64(size)/a3WidthMM, binary.BigEndian.Uint32(chunk), 1)
	}
}

func decodeGray(t *testing.T, file []byte) *image.Gray {
	decoded, err := png.Decode(bytes.NewReader(file))
	require.NoError(t, err)
	gray := image.NewGray(decoded.Bounds())
	draw.Draw(gray, gray.Rect, decoded, image.Point{}, draw.Src)
	return gray
}

func TestPNGOfTheModelsSizeHasTheModelsPixels(t *testing.T) {
	t.Parallel()
	ink := buildGarmentInk()
	output := selectFrame(&decoding.Photo{Width: 96, Height: 128}, formatModelSize, nil)
	for index, luminance := range decodeGray(t, encodeFile(t, ink, output, nil, nil)).Pix {
		require.Equal(t, ink[index/96*formatModelSize+index%96+16], ^luminance)
	}
}

// renderFile returns the picture that an independent program shows, without a warning, for a file of testFrame. A PDF must have
// the page 297x297, on which the sketch has 2 pixels per millimeter.
func renderFile(t *testing.T, file []byte) *image.Gray {
	arguments := []string{"rsvg-convert"}
	if bytes.HasPrefix(file, []byte(pngSignature)) {
		return decodeGray(t, file)
	} else if bytes.HasPrefix(file, []byte(pdfSignature)) {
		arguments = strings.Fields("pdftoppm -png -scale-to 594 -x 20 -y 20 -W 554 -H 554 -")
	}
	if _, err := exec.LookPath(arguments[0]); err != nil {
		t.Skip(err)
	}
	var warnings bytes.Buffer
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = bytes.NewReader(file), &warnings
	rendered, err := command.Output()
	require.Empty(t, warnings.String())
	require.NoError(t, err)
	return decodeGray(t, rendered)
}

func TestEveryFormatShowsTheSamePicture(t *testing.T) {
	t.Parallel()
	noise, smallFrame := make([]uint8, 16*16), frame{16, 16, 16, testFrame.size}
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for name, ink := range map[string][]uint8{
		"garment": buildGarmentInk(), "blank": make([]uint8, len(noise)), "black": bytes.Repeat([]uint8{255}, len(noise)), "noise": noise,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output := smallFrame
			if len(ink) > len(noise) {
				output = testFrame
			}
			expected := decodeGray(t, encodeFile(t, ink, output, nil, nil))
			for _, format := range []*apiv1.SketchFormat{{IsSvg: true}, {IsPdf: true, Page: "297x297"}} {
				rendered, wrongCount := renderFile(t, encodeFile(t, ink, output, format, nil)), 0
				require.Equal(t, expected.Rect, rendered.Rect)
				for index, value := range rendered.Pix {
					if max(value, expected.Pix[index])-min(value, expected.Pix[index]) > 64 {
						wrongCount++
					}
				}
				require.Less(t, wrongCount, len(expected.Pix)/100, format)
			}
		})
	}
}

func TestMetadataStaysTextAndIdentifiesThePhoto(t *testing.T) {
	t.Parallel()
	const mixID = "<\"&é\n) Tj\\\r0 0 999 999 re f"
	encodeSketchOf := func(photoDigest string, format *apiv1.SketchFormat) []byte {
		return encodeFile(t, make([]uint8, formatModelSize*formatModelSize), testFrame, format,
			map[string]string{mixIDKey: mixID, photoKey: photoDigest})
	}
	document, _ := parseSVG(t, encodeSketchOf("a1", &apiv1.SketchFormat{IsSvg: true}))
	require.Equal(t, strings.ReplaceAll(mixID, "\r", "\n"), document.MixID)
	for _, format := range []*apiv1.SketchFormat{{IsSvg: true}, {IsPdf: true, Page: "297x297"}} {
		file := encodeSketchOf("a1", format)
		prefix := file[:min(len(file), SketchPrefixBytes)]
		require.True(t, IsSketch(prefix))
		require.True(t, HasSamePhoto(prefix, encodeSketchOf("a1", format)))
		require.False(t, HasSamePhoto(prefix, encodeSketchOf("b2", format)))
		require.EqualValues(t, 255, slices.Min(renderFile(t, file).Pix))
	}
}

func TestEnlargedPNGKeepsGrainThatHasTooManyNodesForAnEditor(t *testing.T) {
	t.Parallel()
	const size, left, right, minKeptShare = 256, 4, 252, 0.7
	random := rand.New(rand.NewPCG(1, 2))
	grain := plane.Generate(size, size, func(int, int) float32 { return 0.36 + 0.4*float32(random.NormFloat64()) }).Blur(0.8)
	ink := plane.Generate(size, size, func(x, y int) float32 {
		depth := min(min(x, y)-left, right-max(x, y))
		return max(grain.GetRow(y)[x], plane.ConvertBool(depth < 2)) * plane.ConvertBool(depth >= 0)
	})
	enlarged := decodeGray(t, encodeFile(t, plane.EncodeBytes(ink), frame{size, size, size, 2 * size}, nil, nil))
	measureContrast := func(sketch plane.Plane) float32 {
		isInterior := plane.Generate(size, size, func(x, y int) float32 { return plane.ConvertBool(min(x, y) > 16 && max(x, y) < size-16) })
		_, deviation := sketch.ComputeWeightedMoments(isInterior)
		return deviation
	}
	require.Greater(t, measureContrast(plane.DecodeBytes(enlarged.Pix, 2*size)[0].Resize(size, size))/measureContrast(ink), float32(minKeptShare))
}
