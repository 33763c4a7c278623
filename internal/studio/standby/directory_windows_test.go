package standby

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Robocopy and backup programs keep a file's creation time.
func TestCopyWithTheSameCreationTimeDiffers(t *testing.T) {
	var descriptions []string
	for _, name := range []string{"original", "copy"} {
		file, err := os.Create(filepath.Join(t.TempDir(), name))
		require.NoError(t, err)
		fileTime := new(syscall.NsecToFiletime(1e18))
		require.NoError(t, syscall.SetFileTime(syscall.Handle(file.Fd()), fileTime, fileTime, fileTime))
		require.NoError(t, file.Close())
		description, err := describeFileCreation(file.Name())
		require.NoError(t, err)
		descriptions = append(descriptions, description)
	}
	require.NotEqual(t, descriptions[0], descriptions[1])
}
