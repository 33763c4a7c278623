package importing

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/slicepool"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/cleanup"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// Version must increase with any change to the result of a request, or to the files of a Cache.
const Version = 5

// Importer has the contract of ImportImage, and may run it on another machine.
type Importer func(ctx context.Context, request []byte, content *io.SectionReader) (result []byte, err error)

// ErrNotDelegated is the result of an Importer that leaves the file to its caller, which then needs no encoding of the result.
var ErrNotDelegated = errors.New("the file is imported in this process")

type importerKey struct{}

// WithImporter returns a context in which importer decodes the data set's files. Its error counts as a read error of the file.
func WithImporter(ctx context.Context, importer Importer) context.Context {
	return context.WithValue(ctx, importerKey{}, importer)
}

// Request selects the form of one image.
type Request struct {
	Version           int
	Size              int
	Part              decoding.Part
	IsColor, IsSketch bool
}

func (r Request) countPixelBytes() int {
	if r.IsColor {
		return r.Size * r.Size * dataset.ColorChannelCount
	}
	return r.Size * r.Size
}

// imageResult holds either an image or, in Failure, why the file is unusable.
type imageResult struct {
	Pixels        []uint8
	FileDigest    uint64
	PixelDigest   decoding.PixelDigest
	Width, Height int

	Failure                        string
	IsUndecodable, IsNotLightPaper bool
}

// ImportImage does all the work of importing one file. request and result are opaque, and result depends only on request and content.
// An unusable file is part of result. err is a read error, the end of ctx, or a request from another version of this package.
func ImportImage(ctx context.Context, request []byte, content *io.SectionReader) (result []byte, err error) {
	var decoded Request
	if err := DecodeGob(request, &decoded); err != nil || decoded.Version != Version || decoded.Part > decoding.RightHalf {
		return nil, fmt.Errorf("the import request has version %d and part %d, expected version %d", decoded.Version, decoded.Part, Version)
	}
	if err := decoding.ValidateSize(decoded.Size); err != nil {
		return nil, err
	}
	imported, err := decoded.convertLocalContent(ctx, content)
	if err != nil {
		return nil, err
	}
	return EncodeGob(imported), nil
}

// convertLocalContent is convertContent, and fails after any read error.
func (r Request) convertLocalContent(ctx context.Context, content *io.SectionReader) (imageResult, error) {
	source := &ErrorRecordingReader{Source: content}
	imported, err := r.convertContent(ctx, io.NewSectionReader(source, 0, content.Size()))
	return imported, errors.Join(err, source.Err)
}

// ImportContent returns the image of one file, or why the file is unusable.
func (r Request) ImportContent(ctx context.Context, content *io.SectionReader) (*Image, error) {
	result, err := r.runImporter(ctx, content)
	if err != nil {
		return nil, err
	}
	return result.getImage()
}

// runImporter uses the Importer of ctx, if it has one.
func (r Request) runImporter(ctx context.Context, content *io.SectionReader) (result imageResult, err error) {
	importer, _ := ctx.Value(importerKey{}).(Importer)
	if importer == nil {
		return r.convertContent(ctx, content)
	}
	encoded, err := importer(ctx, EncodeGob(r), content)
	if errors.Is(err, ErrNotDelegated) {
		result, err = r.convertLocalContent(ctx, content)
	} else if err == nil {
		err = DecodeGob(encoded, &result)
	}
	if err == nil && result.Failure == "" && (len(result.Pixels) != r.countPixelBytes() || min(result.Width, result.Height) < 1) {
		err = fmt.Errorf("the importer returned %d bytes for %dx%d pixels, expected %d bytes", len(result.Pixels), result.Width, result.Height, r.countPixelBytes())
	}
	if err != nil {
		return result, &fs.PathError{Op: "run", Path: "importer", Err: err}
	}
	return result, nil
}

func (r Request) convertContent(ctx context.Context, content *io.SectionReader) (result imageResult, err error) {
	if r.IsSketch && decoding.HasGeneratedHeader(content) {
		return imageResult{Failure: ErrGeneratedSketch.Error()}, nil
	}
	reduced, err := decoding.DecodeImage(ctx, content, decoding.Reduction{Size: r.Size, Part: r.Part, IsColor: r.IsColor, IsSketch: r.IsSketch, ComputesDigest: true})
	if err != nil && (ctx.Err() != nil || IsReadError(err)) {
		return result, err
	} else if err != nil {
		return imageResult{Failure: err.Error(), IsUndecodable: true}, nil
	}
	defer reduced.ReleaseCells()
	result = imageResult{PixelDigest: reduced.PixelDigest, Width: reduced.Width, Height: reduced.Height}
	if r.IsSketch {
		result.Pixels, err = cleanup.ConvertToSketch(reduced, r.Size)
	} else {
		result.Pixels, err = decoding.ConvertToPhoto(reduced)
	}
	if err != nil {
		return imageResult{Failure: err.Error(), IsNotLightPaper: errors.Is(err, cleanup.ErrNotOnLightPaper)}, nil
	}
	result.FileDigest, err = HashContent(content, r.Part)
	return result, err
}

// getImage returns the image, or the failure as an error of its kind.
func (r imageResult) getImage() (*Image, error) {
	switch {
	case r.Failure == "":
		return &Image{Pixels: r.Pixels, Digest: r.FileDigest, PixelDigest: r.PixelDigest, Width: r.Width, Height: r.Height}, nil
	case r.IsUndecodable:
		return nil, decodeError{errors.New(r.Failure)}
	case r.IsNotLightPaper:
		return nil, fmt.Errorf("%w%s", cleanup.ErrNotOnLightPaper, strings.TrimPrefix(r.Failure, cleanup.ErrNotOnLightPaper.Error()))
	}
	return nil, errors.New(r.Failure)
}

// EncodeGob takes a value of a type that gob supports.
func EncodeGob(value any) []byte {
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(value)
	return encoded.Bytes()
}

// DecodeGob reverts EncodeGob.
func DecodeGob(encoded []byte, target any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(target)
}

// Image is a photo or a sketch at model size.
type Image struct {
	Pixels []uint8
	// Digest identifies the file's content and part, whatever its name and timestamps.
	Digest        uint64
	PixelDigest   decoding.PixelDigest
	Width, Height int
}

var hashBuffers slicepool.Pool[byte]

// HashContent returns Image.digest.
func HashContent(content *io.SectionReader, part decoding.Part) (uint64, error) {
	hasher := NewContentHasher()
	err := hasher.HashNextBytes(content, content.Size())
	return hasher.GetDigest(part), err
}

// ContentHasher computes the result of HashContent in several steps.
type ContentHasher struct {
	digest hash.Hash
	// HashedBytes is the offset of the next step.
	HashedBytes int64
}

// NewContentHasher returns a hasher at offset 0.
func NewContentHasher() *ContentHasher { return &ContentHasher{digest: sha256.New()} }

// HashNextBytes reads up to maxBytes of content. After an error, h is unusable.
func (h *ContentHasher) HashNextBytes(content *io.SectionReader, maxBytes int64) error {
	const maxBufferBytes = 128 << 10
	stepBytes := min(maxBytes, content.Size()-h.HashedBytes)
	buffer := hashBuffers.GetSlice(int(min(stepBytes+1, maxBufferBytes)))
	defer hashBuffers.PutSlice(buffer)
	_, err := io.CopyBuffer(h.digest, io.NewSectionReader(content, h.HashedBytes, stepBytes), buffer)
	h.HashedBytes += stepBytes
	return err
}

// GetDigest requires that all of the content is hashed.
func (h *ContentHasher) GetDigest(part decoding.Part) uint64 {
	return binary.LittleEndian.Uint64(h.digest.Sum(nil)) + uint64(part)
}
