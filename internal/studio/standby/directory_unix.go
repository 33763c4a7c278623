//go:build unix

package standby

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func describeFileCreation(path string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fmt.Sprint(status.Ino, status.Ctim.Nano()), err
}
