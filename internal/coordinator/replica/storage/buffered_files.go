package storage

import (
	"bufio"
	"cmp"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileBufferBytes lets the kernel fill its page cache in large folios. Pebble itself writes about 4 KiB per system call.
const fileBufferBytes = 128 << 10

// bufferingFS buffers the writes of tables and blob files, which Pebble reads only after it has closed them.
type bufferingFS struct{ vfs.FS }

func (fs bufferingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, ".blob") && !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	return bufferedFile{File: file, buffer: bufio.NewWriterSize(file, fileBufferBytes)}, nil
}

type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedFile) Sync() error { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }

func (f bufferedFile) SyncData() error { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }

func (f bufferedFile) SyncTo(lengthBytes int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(lengthBytes)
}

func (f bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
