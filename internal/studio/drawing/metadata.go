package drawing

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"regexp"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// SketchPrefixBytes is how much of a file IsSketch and HasSamePhoto need.
const SketchPrefixBytes = 2048

var photoKeyPattern = regexp.MustCompile(photoKey + `(?:\x00|=")([0-9a-f]+)`)

// buildSketchMetadata returns the provenance of a sketch. Designers send sketches to clients, so it names no studio and no style.
func (g *Generator) buildSketchMetadata(weights map[string]float64, seed uint64) map[string]string {
	provenance := g.buildMetadata(weights, seed)
	var shares []string
	for entry := range strings.SplitSeq(provenance[weightsKey], ",") {
		_, share, _ := strings.Cut(entry, "=")
		shares = append(shares, share)
	}
	metadata := map[string]string{mixIDKey: provenance[mixIDKey], sharesKey: strings.Join(shares, ",")}
	for _, key := range []string{mixNumberKey, modelKey, previewKey, seedKey, versionKey} {
		if value := provenance[key]; value != "" {
			metadata[key] = value
		}
	}
	return metadata
}

// addPhotoDigest returns a copy of metadata for the sketch of photo.
func addPhotoDigest(metadata map[string]string, photo *decoding.Photo) map[string]string {
	const digestBytes = 12
	metadata = maps.Clone(metadata)
	metadata[photoKey] = hex.EncodeToString(photo.Digest[:digestBytes])
	return metadata
}

// IsSketch reports whether a file that begins with prefix is a PNG, SVG or PDF sketch from DrawSketches.
func IsSketch(prefix []byte) bool {
	isVector := bytes.HasPrefix(prefix, []byte("<svg ")) || bytes.HasPrefix(prefix, []byte(pdfSignature))
	return decoding.IsGeneratedSketch(prefix) || (isVector && bytes.Contains(prefix, []byte(mixIDKey)))
}

// HasSamePhoto reports whether two sketches were drawn from the same picture.
func HasSamePhoto(first, second []byte) bool {
	return bytes.Equal(photoKeyPattern.Find(first), photoKeyPattern.Find(second))
}

// RemoveStyleNames returns the bytes that replace the first replacedBytes of file, so that a PNG sketch of release 88e3997 or
// earlier names no style. Both are zero if file needs no change.
func RemoveStyleNames(file []byte) (header []byte, replacedBytes int) {
	const firstChunkOffset, chunkDataOffset, chunkOverheadBytes, maxHeaderBytes = 33, 8, 12, 64 << 10
	if !decoding.IsGeneratedSketch(file) {
		return nil, 0
	}
	header, replacedBytes = bytes.Clone(file[:firstChunkOffset]), firstChunkOffset
	for rest := file[firstChunkOffset:min(len(file), maxHeaderBytes)]; len(rest) >= chunkOverheadBytes; {
		length := chunkOverheadBytes + int64(binary.BigEndian.Uint32(rest))
		if length > int64(len(rest)) {
			break
		}
		if key, _, _ := strings.Cut(string(rest[chunkDataOffset:length]), "\x00"); key != weightsKey && key != revisionsKey {
			header = append(header, rest[:length]...)
		}
		rest, replacedBytes = rest[length:], replacedBytes+int(length)
	}
	if len(header) == replacedBytes {
		return nil, 0
	}
	return header, replacedBytes
}
