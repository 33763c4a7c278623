package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// An earlier release has lost accounts.json between the two backups, and has written it again for another account.
func TestOldBackupWithRecreatedAccountsDisownsNoMix(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	request := &apiv1.MixRequest{Id: "own", Designer: "maria", Cohort: []*apiv1.Share{{Studio: "studio-a"}}}
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 3, "accounts": [{"id": "1", "name": "maria"}]}`)
	first := archiveStore(t, home, func(database *store.Store) {
		require.NoError(t, database.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: request}}}))
	})
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 3, "accounts": [{"id": "2", "name": "kenji"}]}`)
	second := archiveHome(t, home)
	for _, archives := range [][][]byte{{first, second}, {second, first}} {
		for _, restoredHome := range []string{copyHome(t, home), t.TempDir()} {
			for _, archive := range archives {
				restoreHome(t, archive, restoredHome)
			}
			isOwnerByName := map[string]bool{}
			useWorkspaces(t, restoredHome, func(accounts *account.Registry, _ *workspace.Store) {
				for _, listed := range accounts.ListAccounts() {
					isOwnerByName[listed.Name] = listed.HasRequested(request)
				}
			})
			require.Equal(t, map[string]bool{"owner": false, "kenji": false, "maria": true}, isOwnerByName)
		}
	}
}
