//go:build unix

package mixes

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identifyDirectory returns a text that differs for every copy of a directory: by its inode, or for a disk image by the running
// kernel. Only Linux has a boot ID, and there a container's host name changes with each start.
func identifyDirectory(path string) (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	machine := string(bootID)
	if err != nil {
		machine, _ = os.Hostname()
	}
	var status unix.Stat_t
	err = unix.Stat(path, &status)
	return fmt.Sprintf("%d:%d on %s", status.Dev, status.Ino, machine), err
}
