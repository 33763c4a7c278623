package decoding

import (
	"bytes"
	"context"
	"encoding/binary"
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

func readColorPhoto(content []byte) ([]uint8, error) {
	return readPhoto(content, 8, dataset.ColorChannelCount)
}

func requireSamePhoto(t *testing.T, original, variant []byte) {
	expected, err := readColorPhoto(original)
	require.NoError(t, err)
	actual, err := readColorPhoto(variant)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// getBoxOffset returns the offset of the size field of the first box of a kind.
func getBoxOffset(content []byte, kind string) int { return bytes.Index(content, []byte(kind)) - 4 }

func addToInteger(field []byte, difference int) {
	binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)+uint32(difference))
}

func TestHEICWithMetadataAfterLargeMediaDataIsRead(t *testing.T) {
	const paddingBytes, baseOffsetPosition = 2 << 20, 20
	original := datasettest.ReadFormatSamples(t)["color_lossy.heic"]
	metaOffset, mediaOffset := getBoxOffset(original, "meta"), getBoxOffset(original, "mdat")
	metadata := slices.Clone(original[metaOffset:mediaOffset])
	media := slices.Concat(original[mediaOffset:], make([]byte, paddingBytes))
	addToInteger(media, paddingBytes)
	addToInteger(metadata[getBoxOffset(metadata, "iloc")+baseOffsetPosition:], -len(metadata))
	requireSamePhoto(t, original, slices.Concat(original[:metaOffset], media, metadata))
}

func TestHEICWithTheGenericMajorBrandIsRead(t *testing.T) {
	original := datasettest.ReadFormatSamples(t)["color_lossy.heic"]
	requireSamePhoto(t, original, slices.Concat(original[:8], []byte("mif1\x00\x00\x00\x00mif1heic"), original[24:]))
}

func TestFailedDecodingIsReported(t *testing.T) {
	samples := datasettest.ReadFormatSamples(t)
	for name, test := range map[string]struct {
		sample, expected string
		damage           func(media []byte)
	}{
		"zeros in HEIC": {"color_lossy.heic", "zeros", func(media []byte) { clear(media[len(media)/2:]) }},
		"other bytes in HEIC": {"color_lossy.heic", "decoder stopped", func(media []byte) {
			copy(media[len(media)/4:], bytes.Repeat([]byte{0xff}, len(media)))
		}},
		"invalid AV1 unit":        {"color_lossy.avif", "decoder stopped", func(media []byte) { media[0] = 0xff }},
		"invalid 10-bit AV1 unit": {"color_lossy_10bit.avif", "decoder stopped", func(media []byte) { media[0] = 0xff }},
	} {
		content := slices.Clone(samples[test.sample])
		test.damage(content[getBoxOffset(content, "mdat")+8:])
		_, err := readColorPhoto(content)
		require.ErrorContains(t, err, test.expected, name)
	}
}

func TestCleanApertureIsCenteredOnItsOffsets(t *testing.T) {
	var payload []byte
	for _, value := range []int32{60, 1, 80, 2, -35, 1, 20, 2} {
		payload = binary.BigEndian.AppendUint32(payload, uint32(value))
	}
	require.Equal(t, image.Rect(10, 40, 70, 80), parseCleanAperture(payload, image.Pt(150, 100)))
}

func TestWebAssemblyDecodersRunInAReusedChildProcess(t *testing.T) {
	for process := idleDecoders.takeProcess(); process != nil; process = idleDecoders.takeProcess() {
		require.Error(t, process.stopProcess())
	}
	content := datasettest.ReadFormatSamples(t)["color_lossy.avif"]
	requireSamePhoto(t, content, content)
	process := idleDecoders.takeProcess()
	require.NotNil(t, process)
	require.Nil(t, idleDecoders.takeProcess())

	require.NoError(t, process.command.Process.Kill())
	idleDecoders.processes = append(idleDecoders.processes, process)
	requireSamePhoto(t, content, content)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := reduceInSubprocess(ctx, OpenBytes(content), Reduction{Size: 8})
	require.ErrorIs(t, err, context.Canceled)
}

func TestWebAssemblyDecodersAreChargedTheirMeasuredMemory(t *testing.T) {
	for name, measuredBytes := range map[string]int64{"color_lossy.avif": 513 << 20, "color_lossy.heic": 280 << 20} {
		fileFormat, err := detectFormat(OpenBytes(datasettest.ReadFormatSamples(t)[name]))
		require.NoError(t, err)
		require.GreaterOrEqual(t, fileFormat.estimateMemoryBytes(image.Config{Width: 3024, Height: 4032}), measuredBytes)
	}
}

func TestJPEGWithoutEndMarkerIsReadOnlyIfComplete(t *testing.T) {
	samples := datasettest.ReadFormatSamples(t)
	original, progressive := samples["color_lossy.jpg"], samples["gray_lossy_progressive.jpg"]
	unterminated := original[:len(original)-2]
	requireSamePhoto(t, original, unterminated)
	requireSamePhoto(t, original, slices.Concat(unterminated, []byte("trailer\xff\xc0SEFT")))
	for name, content := range map[string][]byte{
		"truncated":   original[:len(original)-200],
		"zero-filled": slices.Concat(original[:len(original)-200], make([]byte, 4000)),
		"a scan less": progressive[:bytes.LastIndex(progressive, []byte{0xff, startOfScanMarker})],
	} {
		_, err := readColorPhoto(content)
		require.ErrorContains(t, err, "corrupt", name)
	}
}
