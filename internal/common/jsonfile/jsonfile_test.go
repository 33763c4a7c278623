package jsonfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

type document struct {
	FormatVersion int      `json:"format_version"`
	Names         []string `json:"names"`
}

func TestReadFileReturnsWhatWasWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "document.json")
	var actual document
	require.ErrorIs(t, ReadFile(path, 1, &actual), fs.ErrNotExist)
	expected := document{FormatVersion: 1, Names: []string{"a"}}
	require.NoError(t, WriteFile(path, expected))
	require.NoError(t, ReadFile(path, 1, &actual))
	require.Equal(t, expected, actual)
}

func TestReadFileNamesTheCauseOfARefusal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "document.json")
	for contents, expected := range map[string]string{
		"\ufeff" + `{"format_version": 2, "names": {}}`: " has format_version 2, and this release reads up to 1",
		`{"format_version": 1, "names": [`:              ": unexpected end of JSON input",
	} {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		require.ErrorContains(t, ReadFile(path, 1, &document{}), path+expected)
	}
}
