//go:build !unix

package pairfiles

import (
	"os"
	"path/filepath"
)

// readFileStatus follows symbolic links.
func readFileStatus(path string) (fileStatus, error) {
	info, err := os.Stat(path)
	if err != nil {
		return fileStatus{}, err
	}
	return fileStatus{
		isDirectory: info.IsDir(), isRegular: info.Mode().IsRegular(), sizeBytes: info.Size(),
		modifiedNs: info.ModTime().UnixNano(),
	}, nil
}

// readDevice returns a value that is equal for the paths of one mounted file system.
func readDevice(path string) (string, error) {
	_, err := os.Stat(path)
	return filepath.VolumeName(path), err
}
