package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

// withdrawAfterPendingChoice stores the choice to share with all, and calls save. It then withdraws that choice, and starts the agent
// after restore. It reports whether the coordinator shares with all again.
func withdrawAfterPendingChoice(t *testing.T, save, restore func(member *testStudio)) bool {
	_, studios := enrollStudios(t, 1)
	member := studios[0]
	credentials, err := pki.OpenCredentials(member.config.Home)
	require.NoError(t, err)
	for _, sharing := range []*apiv1.Sharing{{}, {IsSharedWithAll: true}} {
		require.NoError(t, consent.StoreSharing(member.config.Home, credentials, sharing))
	}
	save(member)
	startAgents(member)
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	require.True(t, member.agent.consent.WaitForConfirmation(member.ctx))
	member.stopAgent()
	restore(member)
	member.startAgent()
	require.True(t, member.agent.consent.WaitForConfirmation(member.ctx))
	remote, err := member.agent.client.GetSharing(member.ctx)
	require.NoError(t, err)
	return remote.GetSharing().GetIsSharedWithAll()
}

func TestFilesThatAreCopiedBackDoNotUndoALaterWithdrawal(t *testing.T) {
	var copiedDirectory string
	require.False(t, withdrawAfterPendingChoice(t, func(member *testStudio) {
		copiedDirectory = copyDirectory(t, pki.GetIdentityDirectory(member.config.Home))
	}, func(member *testStudio) {
		entries, err := os.ReadDir(copiedDirectory)
		require.NoError(t, err)
		for _, entry := range entries {
			content, err := os.ReadFile(filepath.Join(copiedDirectory, entry.Name()))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(member.config.Home), entry.Name()), content, 0o600))
		}
	}))
}

func TestFilesThatAreCopiedBackDoNotUndoAnUnsentWithdrawal(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	home := studios[0].config.Home
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	shared := &apiv1.Sharing{}
	consent.ReplaceStyle(shared, "flats", &apiv1.Sharing{IsSharedWithAll: true})
	require.NoError(t, consent.StoreSharing(home, credentials, shared))
	pendingPath := filepath.Join(pki.GetIdentityDirectory(home), consent.PendingSharingFile)
	copied, err := os.ReadFile(pendingPath)
	require.NoError(t, err)
	copiedInfo, err := os.Stat(pendingPath)
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the file system's clock has advanced", func() bool {
		info, err := os.Stat(t.TempDir())
		return err == nil && info.ModTime().After(copiedInfo.ModTime())
	})
	require.NoError(t, consent.StoreSharing(home, credentials, &apiv1.Sharing{}))
	require.NoError(t, os.WriteFile(pendingPath, copied, 0o600))
	merged, err := consent.MergeEnrolledSharing(home, shared, &apiv1.Sharing{})
	require.NoError(t, err)
	require.True(t, consent.IsPrivate(merged, "flats"))
}

// The untouched first home stands for a snapshot, which keeps inodes and their times. A copy of it makes the later withdrawal.
func TestSnapshotWithAPendingChoiceDoesNotUndoALaterWithdrawal(t *testing.T) {
	var snapshotHome string
	require.False(t, withdrawAfterPendingChoice(t, func(member *testStudio) {
		snapshotHome, member.config.Home = member.config.Home, copyDirectory(t, member.config.Home)
	}, func(member *testStudio) { member.config.Home = snapshotHome }))
}

func TestPendingChoiceDoesNotApplyToAnOlderProfile(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	home := studios[0].config.Home
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	chosen, older := &apiv1.Sharing{}, &apiv1.Sharing{}
	consent.ReplaceStyle(chosen, "flats", &apiv1.Sharing{Studios: []string{"c"}})
	consent.ReplaceStyle(older, "flats", &apiv1.Sharing{IsSharedWithAll: true})
	require.NoError(t, consent.StoreSharing(home, credentials, chosen))
	for held, isShared := range map[*apiv1.Sharing]bool{chosen: true, older: false} {
		merged, err := consent.MergeEnrolledSharing(home, held, &apiv1.Sharing{})
		require.NoError(t, err)
		require.Equal(t, isShared, !consent.IsPrivate(merged, "flats"))
	}
}
