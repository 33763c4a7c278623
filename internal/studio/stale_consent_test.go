package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// The untouched first home stands for a snapshot, which keeps inodes and their times.
func TestEarlierHomeDoesNotUndoALaterWithdrawal(t *testing.T) {
	for _, kind := range []string{"copy", "snapshot"} {
		t.Run(kind, func(t *testing.T) {
			_, studios := enrollStudios(t, 1)
			member := studios[0]
			startAgents(member)
			member.setSharing(&apiv1.Sharing{})
			member.setSharing(&apiv1.Sharing{IsSharedWithAll: true})
			member.stopAgent()
			earlierHome := copyDirectory(t, member.config.Home)
			if kind == "snapshot" {
				earlierHome, member.config.Home = member.config.Home, earlierHome
			}
			startAgents(member)
			member.setSharing(&apiv1.Sharing{})
			member.stopAgent()
			member.config.Home = earlierHome
			startAgents(member)
			remote, err := member.agent.client.GetSharing(member.ctx)
			require.NoError(t, err)
			require.False(t, remote.GetSharing().GetIsSharedWithAll())
			require.False(t, member.getStatus().GetSharing().GetIsSharedWithAll())
		})
	}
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
	require.Empty(t, member.agent.catalog.GetDescriptions().Styles)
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
	require.Empty(t, member.agent.catalog.GetDescriptions().Styles)
}

func TestEarlierHomeConfirmsNoSharingThatIsNotInForce(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	member, all := studios[0], &apiv1.Sharing{IsSharedWithAll: true}
	startAgents(member)
	member.stopAgent()
	runningHome, stoppedHome := copyDirectory(t, member.config.Home), copyDirectory(t, member.config.Home)
	startAgents(member)
	member.setSharing(&apiv1.Sharing{Studios: []string{"b"}})
	member.stopAgent()

	result, err := restrictHome(t.Context(), stoppedHome, all)
	require.NoError(t, err)
	require.True(t, result.IsConfirmed)
	require.Equal(t, []string{"b"}, result.Sharing.GetStudios())

	member.config.Home = runningHome
	comparison := newBarrier()
	member.interceptComparisons(comparison.waitUntilOpen)
	member.startAgent()
	comparison.waitUntilReached(t)
	log := member.agent.decisions
	recordCount := len(log.GetPolicy().Records)
	go func() {
		_, _ = log.WaitUntil(t.Context(), func(current *policy.Policy) bool { return len(current.Records) > recordCount })
		close(comparison.opened)
	}()
	request := &apiv1.SetLocalSharingRequest{Sharing: all}
	require.ErrorContains(t, getCallError(member, member.api.SetSharing, request), "shares it with b")
	require.True(t, callAgent(member, member.api.SetSharing, request).GetIsConfirmed())
	require.True(t, member.getStatus().GetSharing().GetIsSharedWithAll())
}
