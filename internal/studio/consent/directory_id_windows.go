package consent

import (
	"io/fs"
	"os"
	"syscall"
)

// getDirectoryID returns a number that differs for a copy of a directory, and that a reboot or a rename keeps.
func getDirectoryID(info fs.FileInfo) uint64 {
	return uint64(info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds())
}

// readCreationTime returns the creation time of a file in nanoseconds, which differs for a copy.
func readCreationTime(path string) (int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds(), nil
}
