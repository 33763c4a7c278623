//go:build unix && !linux

package consent

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// readCreationTime returns the change time of a file in nanoseconds, because a copy can keep the birth time on these systems.
func readCreationTime(path string) (int64, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return status.Ctim.Nano(), nil
}
