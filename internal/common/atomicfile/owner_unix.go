//go:build unix

package atomicfile

import (
	"os"
	"path/filepath"
	"syscall"
)

// copyOwnership gives replacement the owner, the group and the group's permissions of the file at path, so that a
// command under sudo does not lock out a service. It does not trust a file in a directory that anyone can write.
func copyOwnership(path string, replacement *os.File) {
	directory, err := os.Stat(filepath.Dir(path))
	if err != nil || directory.Mode()&0o002 != 0 {
		return
	}
	if info, err := os.Stat(path); err == nil {
		if owner := info.Sys().(*syscall.Stat_t); replacement.Chown(int(owner.Uid), int(owner.Gid)) == nil {
			_ = replacement.Chmod(0o600 | info.Mode()&0o060) // Some network file systems have no permissions.
		}
	}
}
