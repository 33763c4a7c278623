package pairfiles

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readDevice returns a value that is equal for the paths of one mounted file system.
func readDevice(path string) (string, error) { return readMountID(path, unix.Statx) }

// readMountID uses the device number only if statx reports no mount ID, as before Linux 5.8. Each Btrfs subvolume has a device number of its
// own, although it is no mount point, and its deletion needs no unmount.
func readMountID(path string, statx func(directoryFD int, path string, flags, mask int, status *unix.Statx_t) error) (string, error) {
	var status unix.Statx_t
	if statx(unix.AT_FDCWD, path, unix.AT_NO_AUTOMOUNT, unix.STATX_TYPE|unix.STATX_MNT_ID, &status) != nil {
		return readDeviceNumber(path)
	} else if status.Mask&unix.STATX_MNT_ID == 0 {
		return fmt.Sprint(unix.Mkdev(status.Dev_major, status.Dev_minor)), nil
	}
	return fmt.Sprint("mount ", status.Mnt_id), nil
}
