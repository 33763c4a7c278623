package pairfiles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDeletedSubvolumeIsNotUnmounted(t *testing.T) {
	for _, isMountPoint := range []bool{false, true} {
		volume := filepath.Join(resolveLinks(t.TempDir()), "volume")
		require.NoError(t, os.Mkdir(volume, 0o700))
		statx := func(_ int, path string, _, _ int, status *unix.Statx_t) error {
			if status.Mask = unix.STATX_MNT_ID; isInDirectory(path, volume) {
				if status.Dev_minor = 1; isMountPoint {
					status.Mnt_id = 1
				}
			}
			_, err := os.Stat(path)
			return err
		}
		finder := MountFinder{Directory: volume, ReadDevice: func(path string) (string, error) { return readMountID(path, statx) }}
		mountPoints := finder.ListMountPoints(&Listing{visited: map[string]string{"": "."}})
		require.Contains(t, mountPoints, ".")
		require.NoError(t, os.Remove(volume))
		require.Equal(t, isMountPoint, finder.IsUnmounted(".", mountPoints["."]))
	}
}

// systemd's ReadWritePaths is such a bind mount, and the deletion of its directory from outside the unit detaches it.
func TestRecreatedBindMountPointIsNotUnmounted(t *testing.T) {
	directory, isBound := resolveLinks(t.TempDir()), true
	stylesDirectory := filepath.Join(directory, "styles")
	require.NoError(t, os.Mkdir(stylesDirectory, 0o700))
	statx := func(_ int, path string, _, _ int, status *unix.Statx_t) error {
		if status.Mask = unix.STATX_MNT_ID; isBound && isInDirectory(path, stylesDirectory) {
			status.Mnt_id = 1
		}
		return nil
	}
	for _, dataDirectory := range []string{directory, stylesDirectory} {
		isBound = true
		finder := MountFinder{Directory: dataDirectory, ReadDevice: func(path string) (string, error) { return readMountID(path, statx) }}
		relativePath, err := filepath.Rel(dataDirectory, stylesDirectory)
		require.NoError(t, err)
		mountPoints := finder.ListMountPoints(&Listing{visited: map[string]string{"": relativePath}})
		require.Contains(t, mountPoints, ".")
		isBound = false
		for name, mountPoint := range mountPoints {
			require.False(t, finder.IsUnmounted(name, mountPoint), name)
		}
	}
}

func TestReadDeviceDistinguishesMounts(t *testing.T) {
	finder, directory := MountFinder{}, resolveLinks(t.TempDir())
	mountPoint, err := finder.findMountPoint(directory)
	require.NoError(t, err)
	require.NotEqual(t, directory, mountPoint)
	mountPoint, err = finder.findMountPoint(resolveLinks("/proc/self"))
	require.NoError(t, err)
	require.Equal(t, "/proc", mountPoint)
}
