package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestStudioListFollowsEachAgent(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	owner, administrator := testHome{t, cluster.EnrollStudio("studio-a").Home}, testHome{t, cluster.GetHome(admin.AdminHomeName)}
	waitForAgent := func(description string, isExpected func(admin.StudioReport) bool) admin.StudioReport {
		var studios []admin.StudioReport
		coordinatortest.WaitUntil(t, description, func() bool {
			require.NoError(t, json.Unmarshal([]byte(administrator.requireSuccess("admin", "studio", "list", "--json")), &studios))
			return isExpected(studios[0])
		})
		return studios[0]
	}
	owner.startAgent("--data", t.TempDir())
	report := waitForAgent("it has the release", func(report admin.StudioReport) bool { return report.Release == getBuildVersion() })
	require.Zero(t, report.LastBackupUnixMs)
	require.Equal(t, "none", report.Standby)
	require.WithinDuration(t, time.Now(), time.UnixMilli(report.LastContactUnixMs), time.Hour)
	passphrase := filepath.Join(t.TempDir(), "passphrase.txt")
	require.NoError(t, os.WriteFile(passphrase, []byte("a long passphrase"), 0o600))
	owner.requireSuccess("studio", "backup", filepath.Join(t.TempDir(), "studio.age"), "--passphrase-file", passphrase)
	waitForAgent("it has the backup", func(report admin.StudioReport) bool { return report.LastBackupUnixMs > 0 })
	require.Regexp(t, `LAST BACKUP\nstudio-a .* none +(now|.* ago)`, administrator.requireSuccess("admin", "studio", "list"))
	administrator.requireSuccess("admin", "studio", "revoke", "studio-a")
	require.NotContains(t, administrator.requireSuccess("admin", "studio", "list"), getBuildVersion())
}
