//go:build unix

package standby

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func describeFileCreation(path string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fmt.Sprint(status.Ino, status.Ctim.Nano()), err
}

// hasForeignModificationTime reports whether the file at path exists, and was last changed by anything but a write.
func hasForeignModificationTime(path string) bool {
	var status unix.Stat_t
	return unix.Stat(path, &status) == nil && status.Mtim != status.Ctim
}
