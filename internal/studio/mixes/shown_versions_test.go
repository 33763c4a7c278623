package mixes

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionLogDropsDamagedAndTruncatedEntries(t *testing.T) {
	home, first, second := t.TempDir(), mixKey{1, 7}, mixKey{1, 8}
	damaged := encodeVersions(map[mixKey]uint32{first: 5})
	damaged[16]++
	encoded := slices.Concat(damaged, encodeVersions(map[mixKey]uint32{first: 4}), encodeVersions(map[mixKey]uint32{first: 3}), damaged[:9])
	require.NoError(t, os.WriteFile(getVersionLogPath(home), encoded, 0o600))
	_, err := compactVersionLog(home)
	require.NoError(t, err)
	require.NoError(t, appendVersionLog(home, map[mixKey]uint32{second: 2}))
	versions, err := compactVersionLog(home)
	require.NoError(t, err)
	require.Equal(t, map[mixKey]uint32{first: 4, second: 2}, versions)
}
