package backup

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// createHomeWithUnrecordedArchive returns a home whose history was not writable for the archive "first", and is writable again.
func createHomeWithUnrecordedArchive(t *testing.T) string {
	home := t.TempDir()
	require.NoError(t, os.MkdirAll(getHistoryPath(home), 0o700))
	require.Error(t, addToHistory(home, "first"))
	require.NoError(t, os.Remove(getHistoryPath(home)))
	return home
}

func TestNextBackupRecordsAnUnrecordedArchive(t *testing.T) {
	home := createHomeWithUnrecordedArchive(t)
	require.NoError(t, addToHistory(home, "second"))
	history, err := readHistory(home)
	require.NoError(t, err)
	require.Equal(t, []string{"first", "second"}, history.ArchiveDigests)
}

func TestPendingArchiveIsRecordedWithoutAnotherBackup(t *testing.T) {
	home := createHomeWithUnrecordedArchive(t)
	require.NoError(t, RecordPendingArchives(home))
	history, err := readHistory(home)
	require.NoError(t, err)
	require.Equal(t, []string{"first"}, history.ArchiveDigests)
}

// A killed agent does not call RecordPendingArchives.
func TestKnownBugArchiveStaysUnrecordedAfterAKill(t *testing.T) {
	history, err := readHistory(createHomeWithUnrecordedArchive(t))
	require.NoError(t, err)
	var violation error
	if !slices.Contains(history.ArchiveDigests, "first") {
		violation = errors.New("the history lacks an archive that the home has written")
	}
	knownbug.ExpectFailure(t, "load10/01", violation)
}
