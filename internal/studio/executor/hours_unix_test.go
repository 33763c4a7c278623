//go:build unix

package executor

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeZoneFile(t *testing.T, path string, offsetHours uint32) {
	contents, err := binary.Append([]byte("TZif"), binary.BigEndian, []uint32{8: 1, 4, offsetHours * 3600})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(contents, "\x00\x00LOC\x00"...), 0o600))
}

func TestActiveHoursFollowTheTimeZone(t *testing.T) {
	midnight, path := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), filepath.Join(t.TempDir(), "localtime")
	t.Setenv("TZ", ":"+path)
	writeZoneFile(t, path, 1)
	hours, err := ParseActiveHours("08:00-10:00")
	require.NoError(t, err)
	require.False(t, hours.Contains(midnight))
	writeZoneFile(t, path, 9)
	require.True(t, hours.Contains(midnight))
	t.Setenv("TZ", "Asia/Tokyo")
	require.True(t, hours.Contains(midnight))

	t.Setenv("TZ", "Asia/Tokio")
	_, err = ParseActiveHours("08:00-10:00")
	require.ErrorContains(t, err, "Asia/Tokio")
}
