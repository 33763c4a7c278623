package pki

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No test can observe a missing sync of a directory on ext4, whose journal commits all earlier entries with any file.
func TestIdentityFilesAreCreatedOnlyThroughAtomicfile(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		if !strings.HasSuffix(path, "_test.go") {
			require.Empty(t, string(regexp.MustCompile(`\bos\.(MkdirAll|Mkdir|Rename|WriteFile|Create)\(`).Find(source)), path)
		}
	}
}
