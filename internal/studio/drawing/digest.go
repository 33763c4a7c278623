package drawing

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

const (
	svgTrailer = "</svg>\n"
	pngTrailer = "\x00\x00\x00\x00IEND\xae\x42\x60\x82"
	// digestChunkType is ancillary, private and unsafe to copy.
	digestChunkType = "skDG"
)

// encodeDigest returns the SHA-256 digest of file as a PNG chunk or an SVG comment, and the trailer of that format.
func encodeDigest(file []byte) (encoded, trailer []byte) {
	digest := sha256.Sum256(file)
	if bytes.HasPrefix(file, []byte(pngSignature)) {
		return appendChunk(nil, digestChunkType, digest[:]), []byte(pngTrailer)
	}
	return fmt.Appendf(nil, "<!-- sketchmix_sha256 %x -->\n", digest), []byte(svgTrailer)
}

// AddDigest returns a PNG or SVG file with the digest that IsUnedited verifies.
func AddDigest(file []byte) []byte {
	digest, trailer := encodeDigest(file)
	return slices.Concat(bytes.TrimSuffix(file, trailer), digest, trailer)
}

// IsUnedited reports whether file is exactly a result of AddDigest.
func IsUnedited(file []byte) bool {
	placeholder, trailer := encodeDigest(file[:min(len(file), len(pngSignature))])
	start := len(file) - len(trailer) - len(placeholder)
	return start >= 0 && bytes.Equal(file, AddDigest(slices.Concat(file[:start], trailer)))
}
