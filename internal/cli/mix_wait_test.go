package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestWaitFailsIfTheGeneratorCannotBeTrainedAgain(t *testing.T) {
	cluster, backupPath := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), filepath.Join(t.TempDir(), "backup")
	requester, member := testHome{t, cluster.EnrollStudio("a").Home}, testHome{t, cluster.EnrollStudio("b").Home}
	dataDirectory := t.TempDir()
	require.NoError(t, dataset.WritePairs(dataDirectory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	stopRequester := requester.startQuickAgent(dataDirectory)
	requester.requireSuccess("mix", "create", "--with", "b", "--id", "coats")
	require.NoError(t, cluster.Admin.WriteBackup(t.Context(), backupPath))
	member.startQuickAgent(dataDirectory)
	requester.requireSuccess("mix", "status", "coats", "--wait")

	stopRequester()
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(requester.path)))
	cluster.StopNode("node-1")
	restored := cluster.Nodes[0]
	restored.Name = "restored"
	_, err := cluster.Admin.RestoreCluster(t.Context(),
		admin.RestoreRequest{BackupPath: backupPath, OutputDirectory: cluster.Directory, Nodes: []pki.Node{restored}})
	require.NoError(t, err)
	cluster.StartNode(restored.Name)
	requester.startQuickAgent(dataDirectory)
	requester.waitForOutput("cannot be trained again: the coordinator has version 0 instead of", "mix", "status", "coats")
	_, err = requester.executeCommand(t.Context(), "mix", "status", "coats", "--wait")
	require.ErrorAs(t, err, &mixFailure{})
}

func TestWaitEndsOnlyAfterALostGeneratorIsTrainedAgain(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	requester, member := testHome{t, cluster.EnrollStudio("a").Home}, testHome{t, cluster.EnrollStudio("b").Home}
	dataDirectory := t.TempDir()
	require.NoError(t, dataset.WritePairs(dataDirectory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	requester.startQuickAgent(dataDirectory)
	member.startQuickAgent(dataDirectory)
	requester.requireSuccess("mix", "create", "--with", "b", "--id", "coats", "--wait")
	member.requireSuccess("mix", "status", "1", "--wait") // A partner has no generator to wait for.
	requester.requireSuccess("studio", "pause")
	paths, err := filepath.Glob(filepath.Join(pki.GetStateDirectory(requester.path), "generators", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
	coordinatortest.WaitUntil(t, "the command has detected the missing file", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = requester.executeCommand(ctx, "mix", "status", "coats", "--wait")
		require.True(t, errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded,
			"the error is %v, expected an exceeded deadline", err)
		require.NotErrorAs(t, err, &mixFailure{})
		return strings.Contains(requester.requireSuccess("mix", "status", "coats"), "Its generator is not on this machine")
	})
	_, err = requester.executeCommand(t.Context(), "draw", "coats", filepath.Join(dataDirectory, "photos", "000000.png"), "--output", t.TempDir())
	require.ErrorContains(t, err, "generator")
	requester.requireSuccess("studio", "resume")
	require.Regexp(t, `Generator\s+stored`, requester.requireSuccess("mix", "status", "coats", "--wait"))
}

// completeMixWithPartner returns the requester "a" of the complete mix "coats". restartWithout stops its agent, removes a path in its
// state directory, and starts the agent.
func completeMixWithPartner(t *testing.T) (requester testHome, restartWithout func(path string)) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	requester, member := testHome{t, cluster.EnrollStudio("a").Home}, testHome{t, cluster.EnrollStudio("b").Home}
	dataDirectory := t.TempDir()
	require.NoError(t, dataset.WritePairs(dataDirectory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	stopRequester := requester.startQuickAgent(dataDirectory)
	member.startQuickAgent(dataDirectory)
	requester.requireSuccess("mix", "create", "--with", "b", "--id", "coats", "--wait")
	return requester, func(path string) {
		stopRequester()
		require.NoError(t, os.RemoveAll(filepath.Join(pki.GetStateDirectory(requester.path), path)))
		stopRequester = requester.startQuickAgent(dataDirectory)
	}
}

func TestFailedDrawMarksTheGeneratorAsLost(t *testing.T) {
	requester, _ := completeMixWithPartner(t)
	requester.requireSuccess("studio", "pause")
	require.NoError(t, os.RemoveAll(filepath.Join(pki.GetStateDirectory(requester.path), "generators")))
	directory := t.TempDir()
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(1, 0).RenderPairs(1, 16)))
	requester.requireFailure("generator", "draw", "coats", filepath.Join(directory, "photos", "000000.png"), "--output", t.TempDir())
	requester.waitForOutput("Its generator is not on this machine", "mix", "status", "coats")
}

func TestWaitFailsForALostGeneratorOfARemovedStudio(t *testing.T) {
	requester, _ := completeMixWithPartner(t)
	requester.requireSuccess("studio", "leave", "a")
	require.NoError(t, os.RemoveAll(filepath.Join(pki.GetStateDirectory(requester.path), "generators")))
	directory := t.TempDir()
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(1, 0).RenderPairs(1, 16)))
	requester.requireFailure("generator", "draw", "coats", filepath.Join(directory, "photos", "000000.png"), "--output", t.TempDir())
	_, err := requester.executeCommand(coordinatortest.NewContext(t), "mix", "status", "coats", "--wait")
	require.ErrorContains(t, err, "no longer in the consortium. Restore a backup")
	require.ErrorAs(t, err, &mixFailure{})
}

func TestUnrecoverableGeneratorIsNotPending(t *testing.T) {
	mix := &apiv1.LocalMix{
		Mix: &apiv1.Mix{Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_COMPLETE}},
	}
	require.True(t, isGeneratorPending(mix))
	mix.IsGeneratorUnrecoverable = true
	require.False(t, isGeneratorPending(mix))
}

func TestWaitEndsOnlyAfterTheGeneratorOfALostStateIsTrainedAgain(t *testing.T) {
	requester, restartWithout := completeMixWithPartner(t)
	restartWithout(".")
	requester.waitForOutput("coats", "mix", "list")
	require.Regexp(t, `Generator\s+stored`, requester.requireSuccess("mix", "status", "coats", "--wait"))
}
