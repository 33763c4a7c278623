package studio

import (
	"bytes"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

func startStudioWithExternalModel(t *testing.T) *testStudio {
	_, studios := enrollStudios(t, 1, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	studios[0].config.WorkerListenAddress = "127.0.0.1:0"
	startAgents(studios...)
	return studios[0]
}

// grantAccess returns the token of a new account.
func (s *testStudio) grantAccess() string {
	callAgent(s, s.api.AddWorker, &apiv1.WorkerSelector{Name: "desk-3"})
	callAgent(s, s.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	return callAgent(s, s.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
}

// writeStudioArchive writes nothing to the home, like a backup from a full disk.
func TestRestoreOfAnUnrecordedBackupEndsNoLaterAccess(t *testing.T) {
	studio := startStudioWithExternalModel(t)
	studio.setSharing(&apiv1.Sharing{})
	archive := studio.writeStudioArchive()
	token := studio.grantAccess()
	studio.setSharing(&apiv1.Sharing{IsSharedWithAll: true})
	studio.stopAgent()
	_, err := backup.RestoreArchive(bytes.NewReader(archive), studio.config.Home)
	require.NoError(t, err)
	startAgents(studio)
	require.NoError(t, studio.agent.decisions.Synchronize(studio.ctx))

	callAgent(studio, agentclient.New(studio.agent.GetURL(), token).ListMixes, &apiv1.ListLocalMixesRequest{})
	require.Len(t, callAgent(studio, studio.api.ListWorkers, &apiv1.ListWorkersRequest{}).GetWorkers(), 1)
	require.Contains(t, studio.getStatus().GetModels(), externalModelName)
	require.True(t, studio.getStatus().GetSharing().GetIsSharedWithAll())
}

// restartWithout returns the omissions of a backup after the loss of the one path that matches pattern.
func restartWithout(t *testing.T, pattern string) (studio *testStudio, omissions string) {
	studio = startStudioWithExternalModel(t)
	studio.grantAccess()
	var photo bytes.Buffer
	require.NoError(t, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 16, 16))))
	workspaces, err := workspace.Open(studio.config.Home, studio.agent.records, workspace.DefaultQuotaBytes, studio.config.Logger)
	require.NoError(t, err)
	require.NoError(t, workspaces.AddFile(studio.ctx, "owner", &apiv1.WorkspaceFile{Name: "coat.png", SizeBytes: uint64(photo.Len())}, &photo))
	require.Empty(t, studio.listBackupOmissions())
	studio.stopAgent()
	paths, _ := filepath.Glob(filepath.Join(studio.config.Home, pattern))
	require.Len(t, paths, 1)
	require.NoError(t, os.RemoveAll(paths[0]))
	startAgents(studio)
	return studio, strings.Join(studio.listBackupOmissions(), "\n")
}

func TestBackupHoldsOrNamesWhatWasLostBeforeTheAgentStarted(t *testing.T) {
	for pattern, expected := range map[string]string{"identity/records": "^$", "workspaces/owner": "coat.png", "identity/*.model": ".model is missing"} {
		t.Run(pattern, func(t *testing.T) {
			studio, omissions := restartWithout(t, pattern)
			require.Regexp(t, expected, omissions)
			require.Len(t, callAgent(studio, studio.api.ListAccounts, &apiv1.ListAccountsRequest{}).GetAccounts(), 2)
		})
	}
}

func TestLostLANKeyReturnsAtTheNextStart(t *testing.T) {
	studio := startStudioWithExternalModel(t)
	studio.grantAccess()
	studio.stopAgent()
	path := pki.GetLANKeyPath(studio.config.Home)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	startAgents(studio)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the key that the workers trust was replaced")
	require.Empty(t, studio.listBackupOmissions())
}
