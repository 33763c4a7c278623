package drawing

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	svgTrailer = "</svg>\n"
	pngTrailer = "\x00\x00\x00\x00IEND\xae\x42\x60\x82"
	// digestChunkType is ancillary, private and unsafe to copy.
	digestChunkType = "skDG"
)

// encodeDigest returns the SHA-256 digest of sketch as a PNG chunk or an SVG comment, and the trailer of that format.
func encodeDigest(sketch []byte) (encoded, trailer []byte) {
	digest := sha256.Sum256(sketch)
	if dataset.IsGeneratedSketch(sketch) {
		return appendChunk(nil, digestChunkType, digest[:]), []byte(pngTrailer)
	}
	return fmt.Appendf(nil, "<!-- sketchmix_sha256 %x -->\n", digest), []byte(svgTrailer)
}

// removeDigest reverses AddDigest. It returns file itself unless that has a digest that matches all its other bytes.
func removeDigest(file []byte) []byte {
	placeholder, trailer := encodeDigest(file[:min(len(file), SketchPrefixBytes)])
	end := len(file) - len(trailer)
	start := end - len(placeholder)
	if start < 0 {
		return file
	}
	sketch := slices.Concat(file[:start], file[end:])
	if expected, _ := encodeDigest(sketch); !bytes.Equal(expected, file[start:end]) {
		return file
	}
	return sketch
}

// AddDigest returns a PNG or SVG sketch with the digest that IsReplaceable verifies. It is idempotent.
func AddDigest(sketch []byte) []byte {
	sketch = removeDigest(sketch)
	digest, trailer := encodeDigest(sketch)
	return slices.Concat(bytes.TrimSuffix(sketch, trailer), digest, trailer)
}

// IsReplaceable reports whether the file existing is provably an unedited sketch, so that replacement overwrites no edit.
func IsReplaceable(existing, replacement []byte) bool {
	return len(removeDigest(existing)) < len(existing) || bytes.Equal(existing, removeDigest(replacement)) || isEncoderOutput(existing)
}

// isEncoderOutput reports whether file is exactly what encodePNG returns for its pixels, as a sketch of release 178d49d is.
func isEncoderOutput(file []byte) bool {
	const headerBytes, chunkDataOffset, chunkOverheadBytes = 33, 8, 12
	config, err := png.DecodeConfig(bytes.NewReader(file))
	if err != nil || !dataset.IsGeneratedSketch(file) || max(config.Width, config.Height) > MaxSketchSize {
		return false
	}
	decoded, err := png.Decode(bytes.NewReader(file))
	if err != nil {
		return false
	}
	ink := image.NewAlpha(decoded.Bounds())
	gray, isGray := decoded.(*image.Gray)
	if isGray {
		for i, value := range gray.Pix {
			ink.Pix[i] = ^value
		}
	} else {
		draw.Draw(ink, ink.Rect, decoded, image.Point{}, draw.Src)
	}
	chunks := file[headerBytes:] // png.Decode has verified their lengths, and that the empty IEND follows.
	for bytes.HasPrefix(chunks[chunkDataOffset:], []byte("sketchmix_")) {
		chunks = chunks[chunkOverheadBytes+binary.BigEndian.Uint32(chunks):]
	}
	expected, err := encodePNG(ink, !isGray, nil)
	return err == nil && bytes.Equal(expected, slices.Concat(file[:headerBytes], chunks))
}
