package atomicfile

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireFileType(t *testing.T, expected fs.FileMode, path string) {
	t.Helper()
	info, err := os.Lstat(path)
	require.NoError(t, err)
	require.Equal(t, expected, info.Mode().Type())
}

func TestSymbolicLinkRemainsAndItsTargetIsWritten(t *testing.T) {
	directory, name := t.TempDir(), strings.Repeat("n", 255)
	link := filepath.Join(directory, "first")
	require.NoError(t, os.Symlink("second", link))
	require.NoError(t, os.Symlink(name, filepath.Join(directory, "second")))
	for _, expected := range []string{"created", "replaced"} {
		require.NoError(t, WriteFile(link, []byte(expected)))
		requireFileType(t, fs.ModeSymlink, link)
		contents, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(contents))
	}
	cycle := filepath.Join(directory, "cycle")
	require.NoError(t, os.Symlink(cycle, cycle))
	require.ErrorContains(t, WriteFile(cycle, nil), "symbolic links")
}

func TestFIFORemainsAndItsReaderGetsTheData(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, WriteFile(path, []byte("data")))
	requireFileType(t, fs.ModeNamedPipe, path)
	contents, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "data", string(contents))
}

func TestRefusedDirectorySyncIsDistinguishedFromAFailure(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{
		syscall.EINVAL: true, syscall.ENOTSUP: true, syscall.ENOSYS: true, syscall.EACCES: true,
		syscall.EIO: false, syscall.ENOSPC: false,
	} {
		require.Equal(t, expected, IsSyncUnsupported(&fs.PathError{Op: "sync", Err: errno}), "%v", errno)
	}
}

func TestReplacedFileKeepsItsOwnerAndTheAccessOfItsGroup(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o770))
	path, expectedOwner := filepath.Join(directory, "profile"), cmp.Or(os.Getuid(), 65534)
	require.NoError(t, errors.Join(WriteFile(path, nil), os.Chown(path, expectedOwner, -1), os.Chmod(path, 0o644)))
	require.NoError(t, WriteFile(path, []byte("changed")))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o640), info.Mode())
	require.EqualValues(t, expectedOwner, info.Sys().(*syscall.Stat_t).Uid)
}
