package pairfiles

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readDevice is a DeviceReader.
func readDevice(path string) (string, error) { return readMountID(path, unix.Statx) }

// readMountID returns the device number, and the mount ID unless statx reports none, as before Linux 5.8. Neither shows a file system's mount
// point by itself: each Btrfs subvolume has its own device number, and each bind mount its own mount ID. A deletion ends both.
func readMountID(path string, statx func(directoryFD int, path string, flags, mask int, status *unix.Statx_t) error) (string, error) {
	var status unix.Statx_t
	if statx(unix.AT_FDCWD, path, unix.AT_NO_AUTOMOUNT, unix.STATX_TYPE|unix.STATX_MNT_ID, &status) != nil {
		return readDeviceNumber(path)
	} else if status.Mask&unix.STATX_MNT_ID == 0 {
		return fmt.Sprint(unix.Mkdev(status.Dev_major, status.Dev_minor)), nil
	}
	return fmt.Sprintf("%d mount:%d", unix.Mkdev(status.Dev_major, status.Dev_minor), status.Mnt_id), nil
}
