package importing

import (
	"errors"
	"io"
	"io/fs"
)

// Reasons for which a file is unusable.
var (
	ErrFileChanged     = errors.New("the file changed while it was read")
	ErrGeneratedSketch = errors.New("the sketch was drawn by sketchmix, so it holds other studios' styles; remove it")
)

// decodeError is the failure of a file that has no valid image, as while it is being written.
type decodeError struct{ error }

// IsDecodeError reports whether err says that a file has no valid image.
func IsDecodeError(err error) bool {
	_, isMatch := errors.AsType[decodeError](err)
	return isMatch
}

// IsReadError reports whether err comes from the file system. It says nothing of the file's content, so it may be temporary.
func IsReadError(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError || errors.Is(err, ErrFileChanged)
}

// ErrorRecordingReader keeps a read error, which a decoder would report as a corrupt file or ignore.
type ErrorRecordingReader struct {
	Source io.ReaderAt
	Err    error
}

// ReadAt implements io.ReaderAt.
func (r *ErrorRecordingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.Source.ReadAt(buffer, offset)
	if err != nil {
		r.Err = err
	}
	return count, err
}
