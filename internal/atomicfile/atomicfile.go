// Package atomicfile replaces files so that a crash or a power loss leaves either the old or the new contents.
package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
)

// WriteFile durably replaces path with data. Only the owner can read the file.
func WriteFile(path string, data []byte) error {
	return WriteStream(path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteStream durably replaces path with the output of write. If write fails, path is unchanged.
func WriteStream(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// Rename renames oldPath and makes the directory entry of newPath durable.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	if runtime.GOOS == "windows" {
		return nil // Windows cannot flush a directory; NTFS journals the rename.
	}
	directory, err := os.Open(filepath.Dir(newPath))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
