//go:build unix

package executor

import (
	"time"

	"golang.org/x/sys/unix"
)

func readThreadCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // It fails only for an invalid clock or address.
	return time.Duration(value.Nano())
}
