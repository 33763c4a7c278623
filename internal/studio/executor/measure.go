package executor

import (
	"runtime"
	"time"
)

// StartCPUTimer adds the calling goroutine's CPU time to total, until that goroutine calls the returned function.
func StartCPUTimer(total *time.Duration) (stopTimer func()) {
	runtime.LockOSThread()
	start := readThreadCPUTime()
	return func() {
		*total += readThreadCPUTime() - start
		runtime.UnlockOSThread()
	}
}
