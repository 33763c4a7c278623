package web_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
)

func TestOwnerSeesANoticeUntilBackupsAreScheduled(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	paris := enrollSyntheticStudio(t, startSyntheticCluster(t), "paris").startAgent()
	page.Navigate(paris.getOwnerLink())
	page.WaitForText(".banner", "has no automatic backup")

	schedule := &apiv1.BackupSchedule{Directory: t.TempDir()}
	require.NoError(t, backup.Passphrase{Text: "a long passphrase"}.SetScheduleKey(schedule, 1))
	url, token, err := agentclient.ReadAddress(paris.config.Home)
	require.NoError(t, err)
	_, err = agentclient.New(url, token).SetBackupSchedule(t.Context(), connect.NewRequest(&apiv1.SetBackupScheduleRequest{Schedule: schedule}))
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the notice is hidden", func() bool {
		return !browsertest.Evaluate[bool](page, `document.body.innerText.includes("automatic backup")`)
	})
}
