package studio

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// copyDirectory omits a file that a running agent renames or deletes meanwhile, such as the temporary file of an atomic write.
func copyDirectory(t *testing.T, source string) string {
	destination := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(filepath.Join(source, path))
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) && path != ".":
			return nil
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(destination, path), 0o700)
		}
		return os.WriteFile(filepath.Join(destination, path), content, 0o600)
	}))
	return destination
}

func TestRestartResumesMixesAndKeepsGenerators(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	requester.createMix("finished", "b")
	finished := requester.requireFinalState("finished", stateComplete)
	requester.stopAgent()
	blocker := requester.blockRounds(2)
	startAgents(requester)
	requester.createMix("interrupted", "b")
	blocker.waitUntilReached(t)
	requester.stopAgent()
	close(blocker.opened)
	requester.startAgent()

	requester.requireFinalState("interrupted", stateComplete)
	requester.requireGenerator("interrupted", "a", "b")
	require.Equal(
		t,
		finished.GetGenerator().GetDurableUnixMs(),
		requester.requireFinalState("finished", stateComplete).GetGenerator().GetDurableUnixMs(),
	)
	requester.stopAgent()
	require.Len(t, requester.trainer.generatorTasks, 2)
	require.Equal(t, 1, requester.trainer.pretrainCount)
}

func TestCompleteMixHasItsGeneratorAfterACrashWhileOffline(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	requester.createMix("coats", "b")
	expected := requester.requireFinalState("coats", stateComplete).GetGenerator()
	crashedHome := copyDirectory(t, requester.config.Home) // Like a SIGKILL, the copy lacks the store's buffered writes.
	requester.stopAgent()
	cluster.StopNode("node-1")

	requester.config.Home = crashedHome
	requester.startAgent()
	actual := callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetGenerator()
	require.Equal(t, expected.GetDurableUnixMs(), actual.GetDurableUnixMs())
}

func TestStoredGeneratorCompletesMixAfterRestart(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	blocker := requester.blockGenerators()
	startAgents(studios...)
	requester.createMix("coats", "b")
	blocker.waitUntilReached(t)
	cluster.StopNode("node-1")
	close(blocker.opened)
	requester.requireGenerator("coats", "a", "b")
	requester.stopAgent()
	cluster.StartNode("node-1")
	requester.startAgent()
	requester.requireFinalState("coats", stateComplete)
	_, tasks := requester.trainer.getTasks()
	require.Len(t, tasks, 1)
}

func TestLostStateResumesLiveMixAndRetrainsMissingGenerator(t *testing.T) {
	for _, fault := range []string{"wipe", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			_, studios := enrollStudios(t, 2)
			requester, stateDirectory := studios[0], pki.GetStateDirectory(studios[0].config.Home)
			blocker := requester.blockRounds(1)
			startAgents(studios...)
			requester.createMix("finished", "b")
			blocker.waitUntilReached(t)
			requester.stopAgent()
			oldState := copyDirectory(t, stateDirectory)
			close(blocker.opened)
			requester.startAgent()
			requester.requireFinalState("finished", stateComplete)
			requester.stopAgent()
			blocker = requester.blockRounds(averagedRoundCount)
			requester.startAgent()
			live := requester.createMix("live", "b")
			blocker.waitUntilReached(t)
			requester.stopAgent()
			close(blocker.opened)

			require.NoError(t, os.RemoveAll(stateDirectory))
			if fault == "rollback" {
				require.NoError(t, os.Rename(oldState, stateDirectory))
			}
			requester.startAgent()
			require.Equal(t, live.GetMix().GetSpec().GetNumber(), requester.createMix("live", "b").GetMix().GetSpec().GetNumber())
			for _, id := range []string{"live", "finished"} {
				requester.requireFinalState(id, stateComplete)
				requester.requireGenerator(id, "a", "b")
			}
		})
	}
}

func TestClonedAgentIsFencedUntilTheOriginalStops(t *testing.T) {
	const mixCount = 4
	_, studios := enrollStudios(t, 2)
	requester, original := studios[0], studios[1]
	original.config.conflictCheckInterval = 500 * time.Millisecond
	startAgents(studios...)
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	clone.startAgent()
	coordinatortest.WaitUntil(t, "the clone reports the conflict", func() bool {
		return strings.Contains(clone.getStatus().GetProblem(), "another agent")
	})
	coordinatortest.WaitUntil(t, "the original reports the conflict", func() bool {
		return strings.Contains(original.getStatus().GetProblem(), "another agent tries")
	})
	for i := range mixCount {
		requester.createMix(fmt.Sprint("mix-", i), "b")
	}
	for i := range mixCount {
		mix := requester.requireFinalState(fmt.Sprint("mix-", i), stateComplete)
		require.EqualValues(t, testRoundCount, mix.GetMix().GetStatus().GetMembers()[1].GetContributionCount())
		requester.requireGenerator(fmt.Sprint("mix-", i), "a", "b")
	}
	deltas, _ := clone.readLedger()
	require.Empty(t, deltas)

	original.createMix("own", "a")
	original.requireFinalState("own", stateComplete)
	original.stopAgent()
	clone.requireGenerator("own", "b", "a")
}

func TestDamagedGeneratorIsTrainedAgainAndNoOtherIs(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	for _, id := range []string{"damaged", "intact"} {
		requester.createMix(id, "b")
		requester.requireFinalState(id, stateComplete)
	}
	requester.stopAgent()
	require.NoError(
		t,
		os.Truncate(filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(requester.config.Home)), "1"), 100),
	)
	requester.startAgent()
	coordinatortest.WaitUntil(t, "the generator is stored again", func() bool {
		generator, _ := requester.agent.mixes.ReadGenerator(1)
		return generator != nil
	})
	requester.requireGenerator("damaged", "a", "b")
	_, tasks := requester.trainer.getTasks()
	require.Len(t, tasks, 3)
}

func TestBlockedRecoveryOfOneModelDelaysNoOther(t *testing.T) {
	definitions := []*apiv1.Model{newTestModel(t, testModelName, time.Hour), newTestModel(t, "blocked", time.Hour)}
	_, studios := enrollStudios(t, 2, definitions...)
	for _, studio := range studios {
		studio.config.Models = append(studio.config.Models, studio.config.Models[0])
		studio.config.Models[1].Definition = definitions[1]
	}
	requester := studios[0]
	requester.config.SlotCount = 2
	startAgents(studios...)
	for i, modelName := range []string{"blocked", testModelName, "blocked"} {
		request := newCreateRequest(fmt.Sprint("mix-", i), "b")
		request.Model = modelName
		callAgent(requester, requester.api.CreateMix, request)
		requester.requireFinalState(request.GetId(), stateComplete)
	}
	requester.stopAgent()
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(requester.config.Home)))
	requester.trainer.generatorHook = func(ctx context.Context, task *apiv1.GeneratorTask, _ *apiv1.GeneratorResult) error {
		if task.GetModel() == "blocked" {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	requester.startAgent()
	requester.requireGenerator("mix-1", "a", "b")
}

func TestReusedMixNumberLeavesTheStoredMixUnchanged(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	other := requester.createMix("coats", "b").GetMix()
	requester.requireFinalState("coats", stateComplete)
	other.Spec.GenesisHash[0]++
	require.ErrorContains(t, requester.agent.mixes.RecordResponse(other), "number of an earlier one")
	requester.requireGenerator("coats", "a", "b")
}

func TestGeneratorIsNotRetrainedWithoutDepartedMembersRow(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	require.Equal(t, []string{"a"}, callAgent(member, member.api.Leave, &apiv1.LeaveRequest{}).GetStyleHolders())
	require.Equal(t, []string{"a"}, callAgent(member, member.api.Leave, &apiv1.LeaveRequest{}).GetStyleHolders())
	_, err := member.api.ListPartners(member.ctx, connect.NewRequest(&apiv1.ListPartnersRequest{}))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	require.ErrorContains(t, err, "has left the consortium")
	requester.stopAgent()
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(requester.config.Home)))
	requester.startAgent()
	mix := requester.waitForMix("coats", "is unrecoverable", func(mix *apiv1.LocalMix) bool {
		return mix.GetGenerator() != nil || strings.Contains(mix.GetExplanation(), "cannot be trained again")
	})
	require.Nil(t, mix.GetGenerator())
}

func TestHighWaterMarkSurvivesRestartAndUnknownMixFails(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	blocker := requester.blockRounds(2)
	startAgents(studios...)
	created := requester.createMix("coats", "b").GetMix()
	blocker.waitUntilReached(t)
	cluster.StopNode("node-1")
	requester.stopAgent()
	requester.startAgent()

	handler := requester.agent.mixes
	require.EqualValues(t, 2, handler.ListKnownMixes()[0].Version)
	handler.HandleEvent(client.Event{Spec: created.GetSpec(), Status: created.GetStatus()})
	require.EqualValues(
		t,
		2,
		callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetMix().GetStatus().GetVersion(),
	)
	handler.HandleSynchronized([]uint64{created.GetSpec().GetNumber()})
	require.Contains(t, requester.requireFinalState("coats", stateFailed).GetExplanation(), "no record of this mix")
}

func TestCancellationRemovesAStoredGenerator(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	blocker := requester.blockGenerators()
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	blocker.waitUntilReached(t)
	cluster.StopNode("node-1")
	close(blocker.opened)
	requester.requireGenerator("coats", "a", "b")
	cancelled := callAgent(requester, requester.api.GetMix, selector).GetMix()
	cancelled.Status.State = stateCancelled
	require.NoError(t, requester.agent.mixes.RecordResponse(cancelled))
	require.Nil(t, requester.requireFinalState("coats", stateCancelled).GetGenerator())
}
