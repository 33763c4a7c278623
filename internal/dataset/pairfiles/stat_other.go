//go:build !unix

package pairfiles

import "os"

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
