package storage

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blobFailureFS reports a failed write of a blob file, and never returns it to Pebble 2.1.7: if that is finishing the file, it aborts the
// finished writer, which panics in a background goroutine. The flush or compaction stalls, as one that Pebble retries does, until the
// report has ended the process. No manifest refers to the file.
type blobFailureFS struct {
	vfs.FS
	onError func(error)
}

func (fs blobFailureFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, ".blob") {
		return file, err
	}
	return blobFailureFile{File: file, onError: fs.onError}, nil
}

type blobFailureFile struct {
	vfs.File
	onError func(error)
}

func (f blobFailureFile) stallOnError(err error) error {
	if err != nil {
		f.onError(err)
		select {}
	}
	return nil
}

func (f blobFailureFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.stallOnError(err)
}

func (f blobFailureFile) Sync() error     { return f.stallOnError(f.File.Sync()) }
func (f blobFailureFile) SyncData() error { return f.stallOnError(f.File.SyncData()) }
func (f blobFailureFile) Close() error    { return f.stallOnError(f.File.Close()) }

func (f blobFailureFile) SyncTo(lengthBytes int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(lengthBytes)
	return isFullSync, f.stallOnError(err)
}
