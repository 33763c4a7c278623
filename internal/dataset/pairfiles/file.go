package pairfiles

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"github.com/sketchmix/sketchmix/internal/common/slicepool"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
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
	part   decoding.Part
	status fileStatus
	// isPlaceholder is set for a file that is not downloaded. Its status is the zero value, like that of a missing file.
	isPlaceholder bool
}

// fileStamp is the part of a file's status that a move keeps. It only orders the hashing.
type fileStamp struct{ sizeBytes, modifiedNs int64 }

func (f imageFile) getStamp() fileStamp { return fileStamp{f.status.sizeBytes, f.status.modifiedNs} }

func (f imageFile) computeVersionKey() importing.VersionKey {
	encoded := append(make([]byte, 0, 256), byte(f.part))
	for _, value := range [...]int64{f.status.sizeBytes, f.status.modifiedNs, f.status.changedNs} {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(value))
	}
	digest := sha256.Sum256(append(encoded, f.path...))
	return importing.VersionKey(digest[:])
}

var fileBuffers slicepool.Pool[byte]

// readContent passes the file's content to use, which must not keep it.
func (f imageFile) readContent(directory string, use func(content *io.SectionReader) error) error {
	// A file up to this size is read with one system call. A larger one is streamed.
	const maxBufferedBytes = 1 << 20
	file, err := f.openFile(directory)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	source := &importing.ErrorRecordingReader{Source: file}
	content := io.NewSectionReader(source, 0, f.status.sizeBytes)
	if content.Size() <= maxBufferedBytes {
		buffer := fileBuffers.GetSlice(int(content.Size()))
		defer fileBuffers.PutSlice(buffer)
		count, _ := content.ReadAt(buffer, 0) // source records the error.
		content = decoding.OpenBytes(buffer[:count])
	}
	if err = use(content); errors.Is(source.Err, io.EOF) {
		return importing.ErrFileChanged
	} else if source.Err != nil {
		return source.Err
	}
	return err
}

// loadImage returns the file as one side of a pair, from the cache if possible.
func (f imageFile) loadImage(ctx context.Context, directory string, side int, options LoadOptions) (loaded *importing.Image, isDecoded bool, err error) {
	request := importing.Request{
		Version: importing.Version, Size: options.Size, Part: f.part, IsSketch: side == sketchSide,
		IsColor: side == photoSide && options.ChannelCount == dataset.ColorChannelCount,
	}
	key := f.computeVersionKey()
	if cached := options.Cache.ReadImage(request, key); cached != nil {
		return cached, false, nil
	}
	err = f.readContent(directory, func(content *io.SectionReader) error {
		loaded, err = request.ImportContent(ctx, content)
		return err
	})
	if err != nil {
		return nil, false, err
	}
	options.Cache.WriteImage(request, key, loaded)
	return loaded, true, nil
}
