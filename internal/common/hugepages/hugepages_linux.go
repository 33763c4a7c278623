package hugepages

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"runtime/metrics"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

const (
	checkInterval = 100 * time.Millisecond
	// minMappedBytes spares an idle process the rounding of its memory to huge pages.
	minMappedBytes = 192 << 20
)

// AdviseHeap requests huge pages for each part that the heap grows by, until ctx ends. The request changes no contents, and
// a kernel that does not support it refuses it.
func AdviseHeap(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	// The heap is one range of addresses that grows upward, and samples escapes to it.
	advisedEnd, _ := findMapping(reflect.ValueOf(samples).Pointer())
	for mappedBytes := uint64(minMappedBytes); clock.Sleep(ctx, checkInterval) == nil; {
		if metrics.Read(samples); samples[0].Value.Uint64() <= mappedBytes {
			continue
		}
		mappedBytes = samples[0].Value.Uint64()
		if _, end := findMapping(advisedEnd); end != 0 {
			for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, advisedEnd, end-advisedEnd, advice)
			}
			advisedEnd = end
		}
	}
}

// findMapping returns the writable mapping that contains address, or zeros.
func findMapping(address uintptr) (start, end uintptr) {
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		if _, err := fmt.Sscanf(line, "%x-%x rw-p", &start, &end); err == nil && start <= address && address < end {
			return start, end
		}
	}
	return 0, 0
}
