package studio

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func (s *testStudio) listBackupOmissions() (omissions []string) {
	stream, err := s.api.CreateBackup(s.ctx, connect.NewRequest(&apiv1.CreateBackupRequest{}))
	require.NoError(s.t, err)
	defer stream.Close()
	for stream.Receive() {
		omissions = append(omissions, stream.Msg().GetOmissions()...)
	}
	require.NoError(s.t, stream.Err())
	return omissions
}

func TestBackupNamesTheIdentityFilesThatARunningAgentHasLost(t *testing.T) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	requester, member := studios[0], studios[1]
	member.config.WorkerListenAddress = "127.0.0.1:0"
	startAgents(studios...)
	require.Empty(t, member.listBackupOmissions())
	member.setSharing(newApprovalSharing())
	selector := getNumberSelector(requester.createMix("coats", "b"))
	member.waitForMix(selector.GetMix(), "needs approval", (*apiv1.LocalMix).GetNeedsApproval)
	callAgent(member, member.api.VetoMix, selector)
	callAgent(member, member.api.AddAccount, &apiv1.Account{Name: "maria", Role: apiv1.AccountRole_ACCOUNT_ROLE_DESIGNER})
	callAgent(member, member.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	_, err := member.agent.compute.SetLimits(&apiv1.ComputeLimits{IsPaused: new(true)})
	require.NoError(t, err)
	_, err = member.agent.compute.AddWorker("desk-3")
	require.NoError(t, err)
	require.Empty(t, member.listBackupOmissions())

	var expected []string
	for _, pattern := range []string{"*.model", "lan.pem"} {
		paths, _ := filepath.Glob(filepath.Join(pki.GetIdentityDirectory(member.config.Home), pattern))
		require.Len(t, paths, 1, pattern)
		require.NoError(t, os.Remove(paths[0]))
		expected = append(expected, paths[0]+" is missing")
	}
	require.ElementsMatch(t, expected, member.listBackupOmissions())
	callAgent(member, member.api.DisableModel, &apiv1.ModelSelector{Name: externalModelName})
	require.ElementsMatch(t, expected[1:], member.listBackupOmissions())
}

func TestEnableModelWritesALostModelFileAgain(t *testing.T) {
	_, studios := enrollStudios(t, 1, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	studio, selector := studios[0], &apiv1.ModelSelector{Name: externalModelName}
	startAgents(studio)
	callAgent(studio, studio.api.EnableModel, selector)
	paths, _ := filepath.Glob(filepath.Join(pki.GetIdentityDirectory(studio.config.Home), "*.model"))
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
	callAgent(studio, studio.api.EnableModel, selector)
	require.FileExists(t, paths[0])
}
