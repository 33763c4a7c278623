package executor

import "golang.org/x/sys/windows"

var setThreadPriority = windows.NewLazySystemDLL("kernel32.dll").NewProc("SetThreadPriority")

func lowerThreadPriority() {
	lowestPriority := -2 // THREAD_PRIORITY_LOWEST
	// It fails only for an invalid handle.
	_, _, _ = setThreadPriority.Call(uintptr(windows.CurrentThread()), uintptr(lowestPriority))
}
