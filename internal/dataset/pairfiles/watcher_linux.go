package pairfiles

import (
	"slices"

	"golang.org/x/sys/unix"
)

// localFileSystems are those that only this machine's kernel changes. The last is ZFS.
var localFileSystems = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC,
	unix.OVERLAYFS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, 0x2fc12fc1,
}

// Watcher reports changes in the directories of images. The kernel queues an event before the changing call returns, so a
// poll misses no earlier change, unlike a goroutine that receives the events. A nil Watcher reports nothing.
type Watcher struct{ descriptor int }

// NewWatcher returns nil if the system provides no notifications.
func NewWatcher() *Watcher {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	return &Watcher{descriptor}
}

// addDirectory reports whether every change of the directory's files causes an event.
func (w *Watcher) addDirectory(path string) bool {
	if w == nil {
		return false
	}
	const mask = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ATTRIB | unix.IN_DELETE | unix.IN_MOVE | unix.IN_MOVE_SELF
	_, err := unix.InotifyAddWatch(w.descriptor, path, mask)
	var status unix.Statfs_t
	return err == nil && unix.Statfs(path, &status) == nil && slices.Contains(localFileSystems, uint32(status.Type))
}

// DrainEvents reports whether a file has changed since the previous call.
func (w *Watcher) DrainEvents() (hasEvents bool) {
	var buffer [4096]byte
	for w != nil {
		if count, _ := unix.Read(w.descriptor, buffer[:]); count <= 0 {
			break
		}
		hasEvents = true
	}
	return hasEvents
}

// Close releases the watches.
func (w *Watcher) Close() {
	if w != nil {
		_ = unix.Close(w.descriptor)
		w.descriptor = -1
	}
}
