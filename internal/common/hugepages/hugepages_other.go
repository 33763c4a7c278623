//go:build !linux

package hugepages

import "context"

// AdviseHeap does nothing on this system.
func AdviseHeap(context.Context) {}
