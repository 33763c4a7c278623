package dataset

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
)

// importVersion must increase with any change to the result of a request, or to the files of a Cache.
const importVersion = 5

// Importer has the contract of ImportImage, and may run it on another machine.
type Importer func(ctx context.Context, request []byte, content *io.SectionReader) (result []byte, err error)

type importerKey struct{}

// WithImporter returns a context in which importer decodes the data set's files. Its error counts as a read error of the file.
func WithImporter(ctx context.Context, importer Importer) context.Context {
	return context.WithValue(ctx, importerKey{}, importer)
}

// imageRequest selects the form of one image.
type imageRequest struct {
	Version           int
	Size              int
	Part              imagePart
	IsColor, IsSketch bool
}

func (r imageRequest) countPixelBytes() int {
	if r.IsColor {
		return r.Size * r.Size * ColorChannelCount
	}
	return r.Size * r.Size
}

// imageResult holds either an image or, in Failure, why the file is unusable.
type imageResult struct {
	Pixels        []uint8
	FileDigest    uint64
	PixelDigest   PixelDigest
	Width, Height int

	Failure                        string
	IsUndecodable, IsNotLightPaper bool
}

// ImportImage does all the work of importing one file. request and result are opaque, and result depends only on request and content.
// An unusable file is part of result. err is a read error, the end of ctx, or a request from another version of this package.
func ImportImage(ctx context.Context, request []byte, content *io.SectionReader) (result []byte, err error) {
	var decoded imageRequest
	if err := decodeGob(request, &decoded); err != nil || decoded.Version != importVersion || decoded.Part > rightHalf {
		return nil, fmt.Errorf("the import request has version %d and part %d, expected version %d", decoded.Version, decoded.Part, importVersion)
	}
	if err := validateSize(decoded.Size); err != nil {
		return nil, err
	}
	source := &errorRecordingReader{source: content}
	imported, err := decoded.convertContent(ctx, io.NewSectionReader(source, 0, content.Size()))
	if err = errors.Join(err, source.err); err != nil {
		return nil, err
	}
	return encodeGob(imported), nil
}

// importContent uses the Importer of ctx, if it has one.
func (r imageRequest) importContent(ctx context.Context, content *io.SectionReader) (result imageResult, err error) {
	importer, _ := ctx.Value(importerKey{}).(Importer)
	if importer == nil {
		return r.convertContent(ctx, content)
	}
	encoded, err := importer(ctx, encodeGob(r), content)
	if err == nil {
		err = decodeGob(encoded, &result)
	}
	if err == nil && result.Failure == "" && (len(result.Pixels) != r.countPixelBytes() || min(result.Width, result.Height) < 1) {
		err = fmt.Errorf("the importer returned %d bytes for %dx%d pixels, expected %d bytes", len(result.Pixels), result.Width, result.Height, r.countPixelBytes())
	}
	if err != nil {
		return result, &fs.PathError{Op: "run", Path: "importer", Err: err}
	}
	return result, nil
}

func (r imageRequest) convertContent(ctx context.Context, content *io.SectionReader) (result imageResult, err error) {
	if r.IsSketch && hasGeneratedHeader(content) {
		return imageResult{Failure: errGeneratedSketch.Error()}, nil
	}
	reduced, err := decodeImage(ctx, content, reduction{size: r.Size, part: r.Part, isColor: r.IsColor, isSketch: r.IsSketch, computesDigest: true})
	if err != nil && (ctx.Err() != nil || isReadError(err)) {
		return result, err
	} else if err != nil {
		return imageResult{Failure: err.Error(), IsUndecodable: true}, nil
	}
	result = imageResult{PixelDigest: reduced.pixelDigest, Width: reduced.width, Height: reduced.height}
	if r.IsSketch {
		result.Pixels, err = convertToSketch(reduced, r.Size)
	} else {
		result.Pixels, err = convertToPhoto(reduced)
	}
	if err != nil {
		return imageResult{Failure: err.Error(), IsNotLightPaper: errors.Is(err, errNotOnLightPaper)}, nil
	}
	result.FileDigest, err = hashContent(content, r.Part)
	return result, err
}

// getImage returns the image, or the failure as an error of its kind.
func (r imageResult) getImage() (*loadedImage, error) {
	switch {
	case r.Failure == "":
		return &loadedImage{pixels: r.Pixels, digest: r.FileDigest, pixelDigest: r.PixelDigest, width: r.Width, height: r.Height}, nil
	case r.IsUndecodable:
		return nil, decodeError{errors.New(r.Failure)}
	case r.IsNotLightPaper:
		return nil, fmt.Errorf("%w%s", errNotOnLightPaper, strings.TrimPrefix(r.Failure, errNotOnLightPaper.Error()))
	}
	return nil, errors.New(r.Failure)
}

// encodeGob takes a value of a type that gob supports.
func encodeGob(value any) []byte {
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(value)
	return encoded.Bytes()
}

func decodeGob(encoded []byte, target any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(target)
}
