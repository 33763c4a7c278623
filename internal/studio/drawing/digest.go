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

// digestFormat is how a file type holds a digest, which precedes the last occurrence of marker.
type digestFormat struct {
	marker string
	encode func(digest [sha256.Size]byte) []byte
}

func getDigestFormat(file []byte) digestFormat {
	formatComment := func(format string) func([sha256.Size]byte) []byte {
		return func(digest [sha256.Size]byte) []byte { return fmt.Appendf(nil, format, digest) }
	}
	switch {
	case bytes.HasPrefix(file, []byte(pngSignature)):
		return digestFormat{pngTrailer, func(digest [sha256.Size]byte) []byte { return appendChunk(nil, digestChunkType, digest[:]) }}
	case bytes.HasPrefix(file, []byte(pdfSignature)): // A comment there moves no object.
		return digestFormat{"startxref\n", formatComment("%% sketchmix_sha256 %x\n")}
	}
	return digestFormat{svgTrailer, formatComment("<!-- sketchmix_sha256 %x -->\n")}
}

// AddDigest returns a PNG, SVG or PDF file with the digest that IsUnedited verifies.
func AddDigest(file []byte) []byte {
	format := getDigestFormat(file)
	start := bytes.LastIndex(file, []byte(format.marker))
	if start < 0 {
		start = len(file)
	}
	return slices.Concat(file[:start], format.encode(sha256.Sum256(file)), file[start:])
}

// IsUnedited reports whether file is exactly a result of AddDigest.
func IsUnedited(file []byte) bool {
	format := getDigestFormat(file)
	end := bytes.LastIndex(file, []byte(format.marker))
	start := end - len(format.encode([sha256.Size]byte{}))
	return start >= 0 && bytes.Equal(file, AddDigest(slices.Concat(file[:start], file[end:])))
}
