package mixes

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredVersionLogHasTheUnfinishedMix(t *testing.T) {
	const mixNumber, expectedVersion = 2, 2
	archive, err := zip.OpenReader("../../compatibility/testdata/version-3-settings.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	versions, err := compactVersionLog(filepath.Join(directory, "paris"))
	require.NoError(t, err)
	versionsByNumber := map[uint64]uint32{}
	for key, version := range versions {
		versionsByNumber[key.number] = version
	}
	require.EqualValues(t, expectedVersion, versionsByNumber[mixNumber])
}
