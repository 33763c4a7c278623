package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestCopyOfAHomeWithAPendingChoiceDoesNotUndoALaterWithdrawal(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	member := studios[0]
	credentials, err := pki.OpenCredentials(member.config.Home)
	require.NoError(t, err)
	for _, sharing := range []*apiv1.Sharing{{}, {IsSharedWithAll: true}} {
		require.NoError(t, consent.StoreSharing(member.config.Home, credentials, sharing))
	}
	copiedHome := copyDirectory(t, member.config.Home)
	startAgents(member)
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	require.True(t, member.agent.consent.WaitForConfirmation(member.ctx))
	member.stopAgent()
	member.config.Home = copiedHome
	member.startAgent()
	require.True(t, member.agent.consent.WaitForConfirmation(member.ctx))
	remote, err := member.agent.client.GetSharing(member.ctx)
	require.NoError(t, err)
	require.False(t, remote.GetSharing().GetIsSharedWithAll())
}

func TestReusedStyleNameHasNoDescription(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	member, directory := studios[0], t.TempDir()
	writeStyle(t, directory, 1, dataset.MinPairCount)
	member.config.Data = styles.DirectorySource(directory)
	startAgents(member)
	definition := &apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{"photos"}}
	callAgent(member, member.api.DefineStyle, definition)
	callAgent(member, member.api.UpdatePolicy, &apiv1.StudioPolicy{StyleDescriptions: map[string]string{"client": "For one client"}})
	callAgent(member, member.api.RemoveStyle, &apiv1.RemoveStyleRequest{Name: "client", AllowsWiderSharing: true})
	callAgent(member, member.api.DefineStyle, definition)
	require.Empty(t, member.agent.consent.GetPolicy().GetStyleDescriptions())
}

func TestPrivateStyleWhoseDirectoryIsReplacedHasNoDescription(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	member, directory, replacement := studios[0], t.TempDir(), t.TempDir()
	styleDirectory := filepath.Join(directory, "styles", "client")
	writeStyle(t, directory, 1, dataset.MinPairCount)
	writeStyle(t, styleDirectory, 2, dataset.MinPairCount)
	member.config.Data = styles.DirectorySource(directory)
	startAgents(member)
	require.NoError(t, member.agent.compute.Styles.WaitUntilUsable(member.ctx, "client"))
	callAgent(member, member.api.UpdatePolicy, &apiv1.StudioPolicy{StyleDescriptions: map[string]string{"client": "For one client"}})
	member.stopAgent()
	writeStyle(t, replacement, 3, dataset.MinPairCount)
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.RemoveAll(filepath.Join(styleDirectory, side)))
		require.NoError(t, os.CopyFS(filepath.Join(styleDirectory, side, "other"), os.DirFS(filepath.Join(replacement, side))))
	}
	member.startAgent()
	require.NoError(t, member.agent.compute.Styles.WaitUntilUsable(member.ctx, "client"))
	require.Empty(t, member.agent.consent.GetPolicy().GetStyleDescriptions())
}
