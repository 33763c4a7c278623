package dataset

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// imagePart selects a part of a file's picture.
type imagePart uint8

const (
	wholeImage imagePart = iota
	leftHalf
	rightHalf
)

type fileStatus struct {
	isDirectory, isRegular           bool
	sizeBytes, modifiedNs, changedNs int64
	// hasOtherLinks is set for a regular file with more than one hard link.
	hasOtherLinks bool
}

// imageFile is a file with an image extension.
type imageFile struct {
	path   string // relative to the walker's root, with forward slashes
	name   string // what must match between a photo and its sketch: path without the side's directory and suffix
	part   imagePart
	status fileStatus
}

// versionKey identifies one version of one file.
type versionKey [16]byte

func (f imageFile) computeVersionKey() versionKey {
	encoded := append(make([]byte, 0, 256), byte(f.part))
	for _, value := range [...]int64{f.status.sizeBytes, f.status.modifiedNs, f.status.changedNs} {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(value))
	}
	digest := sha256.Sum256(append(encoded, f.path...))
	return versionKey(digest[:])
}

// loadedImage is a photo or a sketch at model size.
type loadedImage struct {
	pixels []uint8
	// digest identifies the file's content and part, whatever its name and timestamps.
	digest        uint64
	pixelDigest   PixelDigest
	width, height int
}

var (
	errFileChanged     = errors.New("the file changed while it was read")
	errGeneratedSketch = errors.New("the sketch was drawn by sketchmix, so it holds other studios' styles; remove it")
)

// decodeError is the failure of a file that has no valid image, as while it is being written.
type decodeError struct{ error }

func isDecodeError(err error) bool {
	_, isMatch := errors.AsType[decodeError](err)
	return isMatch
}

// isReadError reports whether err comes from the file system. It says nothing of the file's content, so it may be temporary.
func isReadError(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError || errors.Is(err, errFileChanged)
}

// readContent passes the file's content to use.
func (f imageFile) readContent(directory string, use func(content *io.SectionReader) error) error {
	// A file up to this size is read with one system call. A larger one is streamed.
	const maxBufferedBytes = 1 << 20
	file, err := os.Open(filepath.Join(directory, f.path))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	source := &errorRecordingReader{source: file}
	content := io.NewSectionReader(source, 0, f.status.sizeBytes)
	if content.Size() <= maxBufferedBytes {
		content = openBytes(readBytes(content, 0, int(content.Size())))
	}
	if err = use(content); errors.Is(source.err, io.EOF) {
		return errFileChanged
	} else if source.err != nil {
		return source.err
	}
	return err
}

// errorRecordingReader keeps a read error, which a decoder would report as a corrupt file or ignore.
type errorRecordingReader struct {
	source io.ReaderAt
	err    error
}

func (r *errorRecordingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if err != nil {
		r.err = err
	}
	return count, err
}

// hashContent returns loadedImage.digest.
func hashContent(content *io.SectionReader, part imagePart) (uint64, error) {
	digest := sha256.New()
	_, err := io.Copy(digest, io.NewSectionReader(content, 0, content.Size()))
	return binary.LittleEndian.Uint64(digest.Sum(nil)) + uint64(part), err
}

// loadImage returns the file as one side of a pair, from the cache if possible.
func (f imageFile) loadImage(ctx context.Context, directory string, side int, options LoadOptions) (loaded *loadedImage, isDecoded bool, err error) {
	request := imageRequest{
		Version: importVersion, Size: options.Size, Part: f.part, IsSketch: side == sketchSide,
		IsColor: side == photoSide && options.ChannelCount == ColorChannelCount,
	}
	key := f.computeVersionKey()
	if cached := options.Cache.readImage(request, key); cached != nil {
		return cached, false, nil
	}
	err = f.readContent(directory, func(content *io.SectionReader) error {
		result, err := request.importContent(ctx, content)
		if err == nil {
			loaded, err = result.getImage()
		}
		return err
	})
	if err != nil {
		return nil, false, err
	}
	options.Cache.writeImage(request, key, loaded)
	return loaded, true, nil
}
