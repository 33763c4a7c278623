// Package blobfile stores one value per file with a checksum, so that damage to a file is detected and costs only that value.
//
//	file | value | CRC-32C of value: 4 bytes, little-endian |
package blobfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// ErrDamaged reports a file whose checksum does not match.
var ErrDamaged = errors.New("the file is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Write durably replaces path with the concatenation of parts. It creates missing directories.
func Write(path string, parts ...[]byte) error {
	if err := atomicfile.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteStream(path, func(file io.Writer) error { return writeParts(file, parts) })
}

// WriteUnsynced is Write for a value that can be recomputed. During the call and after a crash, Read may return ErrDamaged.
func WriteUnsynced(path string, parts ...[]byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(writeParts(file, parts), file.Close())
}

func writeParts(file io.Writer, parts [][]byte) error {
	var checksum uint32
	for _, part := range parts {
		if _, err := file.Write(part); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	return binary.Write(file, binary.LittleEndian, checksum)
}

// Read returns the value in path. Its error wraps fs.ErrNotExist for a missing file, and ErrDamaged for a damaged one.
func Read(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value, err := Decode(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// Decode returns the value in the contents of a file, or ErrDamaged.
func Decode(contents []byte) ([]byte, error) {
	size := len(contents) - crc32.Size
	if size < 0 || crc32.Checksum(contents[:size], castagnoli) != binary.LittleEndian.Uint32(contents[size:]) {
		return nil, ErrDamaged
	}
	return contents[:size:size], nil
}
