package consent

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/jsonfile"
)

func TestDamagedFormatVersionCountsAsNoChoice(t *testing.T) {
	home := t.TempDir()
	path := getPendingSharingPath(home)
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, jsonfile.WriteFile(path, choices{FormatVersion: choicesFormatVersion, Policy: true}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"format_version": 2`), []byte(`"format_version": 6`), 1), 0o600))
	stored, err := readChoices(home, nil)
	require.NoError(t, err)
	require.True(t, stored.isEmpty())

	require.NoError(t, jsonfile.WriteFile(path, choices{FormatVersion: 6, Policy: true}))
	_, err = readChoices(home, nil)
	require.ErrorIs(t, err, jsonfile.ErrNewerFormat)
}
