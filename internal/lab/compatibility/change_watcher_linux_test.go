package compatibility

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newChangeWatcher returns watchChanges, after which the kernel sends SIGSTOP to processID at the next change of a file in home.
// So the process cannot pass many states while the host delays the test's own signal.
func newChangeWatcher(t *testing.T, home string, processID int) (watchChanges, closeWatcher func()) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	require.NoError(t, err)
	closeWatcher = func() { _ = unix.Close(descriptor) }
	for _, setting := range [][2]int{{unix.F_SETOWN, processID}, {unix.F_SETSIG, int(unix.SIGSTOP)}, {unix.F_SETFL, unix.O_ASYNC | unix.O_NONBLOCK}} {
		if _, err := unix.FcntlInt(uintptr(descriptor), setting[0], setting[1]); err != nil {
			t.Logf("the kernel refuses fcntl command %d for inotify: %v", setting[0], err)
			return func() {}, closeWatcher
		}
	}
	events := make([]byte, 4096)
	return func() {
		for count := 1; count > 0; { // An event that equals the last unread one sends no signal.
			count, _ = unix.Read(descriptor, events)
		}
		require.NoError(t, filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				_, err = unix.InotifyAddWatch(descriptor, path, unix.IN_CREATE|unix.IN_DELETE|unix.IN_MODIFY|unix.IN_MOVE)
			}
			return err
		}))
	}, closeWatcher
}
