package jsonfile

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

type storedSettings struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	PairID        uint64 `json:"pair_id"`
}

func writeSettings(t *testing.T) (path string, settings storedSettings, content []byte) {
	path, settings = filepath.Join(t.TempDir(), "settings.json"), storedSettings{2, "<café> au lait\u2028", 1<<63 + 1}
	require.NoError(t, WriteFile(path, settings))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, settings, content
}

func TestFlippedBitNeverChangesAValue(t *testing.T) {
	path, expected, content := writeSettings(t)
	for bitIndex := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		var actual storedSettings
		if ReadFile(path, 2, &actual) == nil {
			require.Equal(t, expected, actual, "bit %d", bitIndex)
		}
	}
}

func TestChecksumIgnoresWhitespaceAndItsLineCanBeDeleted(t *testing.T) {
	path, expected, content := writeSettings(t)
	for _, edited := range [][]byte{
		append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n\t"))...),
		regexp.MustCompile(`.*"checksum".*\n`).ReplaceAll(content, nil),
	} {
		require.NoError(t, os.WriteFile(path, edited, 0o600))
		var actual storedSettings
		require.NoError(t, ReadFile(path, 2, &actual))
		require.Equal(t, expected, actual)
	}
}

func TestMigrationAddsTheChecksumAndKeepsEveryValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 1, "pair_id": 9223372036854775809}`), 0o600))
	require.NoError(t, ReadAndMigrateFile(path, 2, &storedSettings{}))
	var actual storedSettings
	require.NoError(t, ReadFile(path, 2, &actual))
	require.Equal(t, storedSettings{FormatVersion: 2, PairID: 1<<63 + 1}, actual)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte("54775809"), []byte("54775808"), 1), 0o600))
	require.ErrorIs(t, ReadAndMigrateFile(path, 2, &actual), ErrChecksumMismatch)
}

func TestNewerFormatVersionReportsAChecksumMismatch(t *testing.T) {
	path, _, content := writeSettings(t)
	require.NotContains(t, ReadFile(path, 1, &storedSettings{}).Error(), "damaged")
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"format_version": 2`), []byte(`"format_version": 6`), 1), 0o600))
	err := ReadFile(path, 2, &storedSettings{})
	require.ErrorContains(t, err, "damaged")
	require.ErrorIs(t, err, ErrNewerFormat)
	require.NotErrorIs(t, err, ErrChecksumMismatch)
}
