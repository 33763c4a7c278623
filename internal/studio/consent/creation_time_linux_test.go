package consent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChangeOfModeKeepsTheCreationTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marker")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	readStatus := func() (status unix.Statx_t) {
		if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_CTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
			t.Skip("the file system has no birth times")
		}
		return status
	}
	expected, err := readCreationTime(path)
	require.NoError(t, err)
	for initial := readStatus(); readStatus().Ctime == initial.Ctime; {
		require.NoError(t, os.Chmod(path, 0o600))
	}
	actual, err := readCreationTime(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
