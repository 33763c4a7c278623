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
		directory := t.TempDir()
		writeLinePair(t, directory, fileSize)
		pair, _ := decodePendingFiles(t, directory, DecodeFingerprints(nil), modelSize)
		return pair.Signature
	}
	expected := computeSignature(96, 128)
	require.NotNil(t, expected)
	require.Equal(t, expected, computeSignature(96, 32))
	require.Nil(t, computeSignature(32, 32))
}

func TestSketchThatAnEarlierReleaseLeftWithoutSignatureIsDecodedOnceMore(t *testing.T) {
	for _, fileSize := range []int{32, 96} {
		directory, fingerprints := t.TempDir(), DecodeFingerprints(nil)
		writeLinePair(t, directory, fileSize)
		decodePendingFiles(t, directory, fingerprints, 32)
		// These are the stored fields of 2f407166, which computed no signature for a model of 32 pixels.
		earlier := &Fingerprints{files: map[fingerprintKey]fingerprint{}}
		for key, known := range fingerprints.files {
			earlier.files[key] = fingerprint{ContentDigest: known.ContentDigest, FileDigest: known.FileDigest, PixelDigest: known.PixelDigest}
		}
		for _, expectedCount := range []int{1, 0} {
			earlier = DecodeFingerprints(earlier.Encode())
			earlier.DiscardIncompleteDecodings()
			pair, decodedCount := decodePendingFiles(t, directory, earlier, 32)
			require.Equal(t, expectedCount, decodedCount)
			require.Equal(t, fileSize == 96, pair.Signature != nil)
		}
	}
}

func writeLinePair(t *testing.T, directory string, fileSize int) {
	t.Helper()
	sketch := image.NewGray(image.Rect(0, 0, fileSize, fileSize))
	for index := range sketch.Pix {
		if x, y := index%fileSize, index/fileSize; x != y && x != fileSize/3 {
			sketch.Pix[index] = 255
		}
	}
	var content bytes.Buffer
	require.NoError(t, png.Encode(&content, sketch))
	writeFile(t, directory, "photos/a.png", content.Bytes())
	writeFile(t, directory, "sketches/a.png", content.Bytes())
}

// decodePendingFiles returns the directory's only pair, and the number of its files that it has decoded.
func decodePendingFiles(t *testing.T, directory string, fingerprints *Fingerprints, modelSize int) (IdentifiedPair, int) {
	t.Helper()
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
	return pair, len(style.Pairs[0].PendingFiles)
}
