//go:build unix

package pairfiles

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileStatus follows symbolic links. The inode change time also reveals a replacement that restores the size and
// the modification time, as extracting an archive can.
func readFileStatus(path string) (fileStatus, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileStatus{}, err
	}
	return fileStatus{
		isDirectory: status.Mode&unix.S_IFMT == unix.S_IFDIR, isRegular: status.Mode&unix.S_IFMT == unix.S_IFREG,
		sizeBytes: status.Size, modifiedNs: status.Mtim.Nano(), changedNs: status.Ctim.Nano(),
		hasOtherLinks: status.Mode&unix.S_IFMT == unix.S_IFREG && status.Nlink > 1,
	}, nil
}

func readDeviceNumber(path string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fmt.Sprint(status.Dev), err
}
