package pairfiles

import (
	"bytes"
	"image"
	"image/png"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
)

func TestSignatureOfALargeSketchIsIndependentOfASmallModel(t *testing.T) {
	computeSignature := func(fileSize, modelSize int) *resemblance.Signature {
		sketch := image.NewGray(image.Rect(0, 0, fileSize, fileSize))
		for index := range sketch.Pix {
			if x, y := index%fileSize, index/fileSize; x != y && x != fileSize/3 {
				sketch.Pix[index] = 255
			}
		}
		var content bytes.Buffer
		require.NoError(t, png.Encode(&content, sketch))
		directory, fingerprints := t.TempDir(), DecodeFingerprints(nil)
		writeFile(t, directory, "photos/a.png", content.Bytes())
		writeFile(t, directory, "sketches/a.png", content.Bytes())
		identifyStyle := func() IdentifiedStyle {
			styles, err := scanListing(t, directory).IdentifyPairs(t.Context(), fingerprints, time.Time{})
			require.NoError(t, err)
			require.Len(t, styles[0].Pairs, 1)
			return styles[0]
		}
		style, options := identifyStyle(), LoadOptions{Size: modelSize, ChannelCount: 1}
		require.NoError(t, style.DecodeFiles(t.Context(), style.Pairs[0].PendingFiles, fingerprints, options, func(PendingFile) {}))
		pair := identifyStyle().Pairs[0]
		require.NotEmpty(t, pair.SketchDigest)
		return pair.Signature
	}
	expected := computeSignature(96, 128)
	require.NotNil(t, expected)
	require.Equal(t, expected, computeSignature(96, 32))
	require.Nil(t, computeSignature(32, 32))
}
