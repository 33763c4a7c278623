//go:build unix

package consent

import (
	"io/fs"
	"syscall"
)

// getDirectoryID returns a number that differs for a copy of a directory, and that a reboot or a rename keeps.
func getDirectoryID(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
