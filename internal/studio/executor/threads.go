package executor

import (
	"context"
	"fmt"
	"runtime"
	"time"
)

// NewThreadRunner returns a Runner that uses low-priority threads. A thread cannot regain its priority, so it is kept for
// later work until shutdown is closed. A panic of the work becomes an error, because one mix must not stop the others.
func NewThreadRunner(shutdown <-chan struct{}) Runner {
	idleThreads := make(chan func())
	runThread := func(function func()) {
		runtime.LockOSThread() // The thread ends with this goroutine.
		lowerThreadPriority()
		for {
			function()
			select {
			case function = <-idleThreads:
			case <-shutdown:
				return
			}
		}
	}
	return func(ctx context.Context, work Work) (cpuTime time.Duration, err error) {
		finished := make(chan struct{})
		function := func() {
			startCPUTime := readThreadCPUTime()
			defer func() {
				if value := recover(); value != nil {
					err = fmt.Errorf("the trainer panicked: %v", value)
				}
				cpuTime = readThreadCPUTime() - startCPUTime
				close(finished)
			}()
			err = work(ctx)
		}
		select {
		case idleThreads <- function:
		default:
			go runThread(function)
		}
		<-finished
		return cpuTime, err
	}
}
