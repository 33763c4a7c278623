//go:build unix

package consent

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// getDirectoryID returns a number that differs for a copy of a directory, and that a reboot or a rename keeps.
func getDirectoryID(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// readChangeTime returns a time of a file, in nanoseconds, that no program can give to a copy.
func readChangeTime(path string) (int64, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return status.Ctim.Nano(), nil
}
