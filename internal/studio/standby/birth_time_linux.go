package standby

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBirthTime returns the zero time if path or its birth time does not exist.
func readBirthTime(path string) time.Time {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec == 0 {
		return time.Time{}
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
}
