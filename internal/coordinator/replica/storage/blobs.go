package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1.7 panics when it detects that a blob file is missing or damaged, also in its own goroutines. So the damage is
// detected first, here, and reaches Pebble as the failure of a read.
//
// Pebble reads a blob file in two units, each with a masked CRC-32C in little-endian:
//
//	block:  contents | checksum uint32
//	footer: checksum uint32 | contents, up to the end of the file
const (
	blobChecksumBytes = 4
	blobFooterBytes   = 38
	// checksumMaskDelta and checksumMaskRotation define the mask of LevelDB's formats.
	checksumMaskDelta    = 0xa282ead8
	checksumMaskRotation = 17
)

func getBlobPath(fs vfs.FS, directory string, number uint64) string {
	return fs.PathJoin(directory, fmt.Sprintf("%06d.blob", number))
}

// checkBlobFiles requires that every blob file in the manifest exists with its recorded size.
func checkBlobFiles(fs vfs.FS, directory string, db *pebble.DB) error {
	for blob := range db.DebugCurrentVersion().BlobFiles.All() {
		path := getBlobPath(fs, directory, uint64(blob.Physical.FileNum))
		info, err := fs.Stat(path)
		if err != nil {
			return markMissingData(err)
		}
		if uint64(info.Size()) != blob.Physical.Size {
			return newCorruptionError("%s has %d bytes, expected %d", path, info.Size(), blob.Physical.Size)
		}
	}
	return nil
}

// blobVerifyingFS verifies every read of a blob file.
type blobVerifyingFS struct{ vfs.FS }

func (fs blobVerifyingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if !strings.HasSuffix(path, ".blob") {
		return file, err
	}
	if err != nil {
		return nil, hideMissingData(err)
	}
	info, err := file.Stat()
	if err == nil && info.Size() < blobFooterBytes {
		err = newCorruptionError("%s has only %d bytes", path, info.Size())
	}
	if err != nil {
		_ = file.Close() // The file was only read.
		return nil, err
	}
	return blobFile{File: file, path: path, sizeBytes: info.Size()}, nil
}

// hideMissingData is markMissingData without the cause in the chain, where Pebble would recognize it.
func hideMissingData(err error) error {
	if isMissingData(err) {
		return newCorruptionError("%s", err.Error())
	}
	return err
}

type blobFile struct {
	vfs.File
	path      string
	sizeBytes int64
}

func (f blobFile) ReadAt(data []byte, offset int64) (int, error) {
	if count, err := f.File.ReadAt(data, offset); count < len(data) {
		return count, hideMissingData(fmt.Errorf("read %s at offset %d: %w", f.path, offset, err))
	}
	if len(data) >= blobChecksumBytes {
		contents, checksum := data[:len(data)-blobChecksumBytes], data[len(data)-blobChecksumBytes:]
		if offset+int64(len(data)) == f.sizeBytes {
			checksum, contents = data[:blobChecksumBytes], data[blobChecksumBytes:]
		}
		expected := bits.RotateLeft32(crc32.Checksum(contents, crcTable), checksumMaskRotation) + checksumMaskDelta
		if binary.LittleEndian.Uint32(checksum) == expected {
			return len(data), nil
		}
	}
	return 0, newCorruptionError("the %d bytes at offset %d of %s fail their checksum", len(data), offset, f.path)
}
