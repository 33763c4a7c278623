package consent

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// readCreationTime returns a time of a file, in nanoseconds, that no program can give to a copy, or 0 if the system has no statx. It
// is the change time on a file system without birth times.
func readCreationTime(path string) (int64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_CTIME, &status)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		return 0, nil
	} else if err != nil {
		return 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		status.Btime = status.Ctime
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec), nil
}
