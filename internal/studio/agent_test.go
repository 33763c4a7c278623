package studio

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

func TestMixCompletesWithEveryMembersRow(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester := studios[0]
	startAgents(studios...)
	callAgent(
		requester,
		requester.api.CreateMix,
		&apiv1.CreateLocalMixRequest{
			Id:      "coats",
			Weights: []*apiv1.StudioWeight{{Studio: "c", Weight: 1}, {Studio: "b", Weight: 3}},
		},
	)
	stream, err := requester.api.WatchMixes(requester.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: "coats"}))
	require.NoError(t, err)
	var last *apiv1.LocalMix
	for stream.Receive() {
		require.GreaterOrEqual(t, stream.Msg().GetMix().GetStatus().GetVersion(), last.GetMix().GetStatus().GetVersion())
		last = stream.Msg()
	}
	require.NoError(t, stream.Err())
	require.Equal(t, stateComplete, last.GetMix().GetStatus().GetState())
	require.True(t, last.GetGenerator().GetIsConverged())
	require.Positive(t, last.GetGenerator().GetDurableUnixMs())
	task := requester.requireGenerator("coats", "a", "b", "c")
	for i, expected := range []float64{2.0 / 6, 3.0 / 6, 1.0 / 6} {
		require.InDelta(t, expected, task.GetMembers()[i].GetWeight(), 1e-5)
	}

	roundTasks, _ := requester.trainer.getTasks()
	require.Empty(t, roundTasks[0].GetLocalState())
	require.Equal(t, []byte{byte(roundTasks[0].GetVersion())}, roundTasks[1].GetLocalState())
	sentBefore := requester.getStatus().GetSentBytes()
	deltas, totalBytes := requester.readLedger()
	require.Len(t, deltas, int(last.GetMix().GetStatus().GetMembers()[0].GetContributionCount()))
	require.Equal(t, []string{"head"}, deltas[len(deltas)-1].GetTensors())
	for _, delta := range deltas {
		require.Equal(t, last.GetMix().GetSpec().GetNumber(), delta.GetMix())
		require.Positive(t, delta.GetRound())
		require.Positive(t, delta.GetSizeBytes())
	}
	require.GreaterOrEqual(t, totalBytes, sentBefore)
	require.LessOrEqual(t, totalBytes, requester.getStatus().GetSentBytes())
	for _, studio := range studios {
		coordinatortest.WaitUntil(t, "no mix is held in memory", func() bool { return studio.getStatus().GetLiveMixCount() == 0 })
	}
}

func TestCancelledMixFreesItsSlot(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker := newBarrier()
	var hasBlocked atomic.Bool
	member.trainer.roundHook = func(ctx context.Context, _ *apiv1.RoundTask, _ *apiv1.RoundResult) error {
		if hasBlocked.Swap(true) {
			return nil
		}
		return blocker.waitUntilOpen(ctx)
	}
	startAgents(studios...)
	requester.createMix("blocked", "b")
	blocker.waitUntilReached(t)
	requester.createMix("next", "b")
	callAgent(requester, requester.api.CancelMix, &apiv1.MixSelector{Mix: "blocked"})
	requester.requireFinalState("next", stateComplete)
	requester.stopAgent()
	requester.startAgent()
	requester.requireFinalState("blocked", stateCancelled)
}

func TestDivergedTrainingIsRetriedWithAnotherSeedAndPausesTheMix(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	var roundAttemptCount, generatorAttemptCount atomic.Int32
	studios[0].trainer.generatorHook = func(_ context.Context, _ *apiv1.GeneratorTask, result *apiv1.GeneratorResult) error {
		if generatorAttemptCount.Add(1) == 1 {
			result.Styles[0].HeldOutError = math.NaN()
		}
		return nil
	}
	studios[1].trainer.roundHook = func(context.Context, *apiv1.RoundTask, *apiv1.RoundResult) error {
		if roundAttemptCount.Add(1) < 3 {
			return errors.New("transient failure")
		}
		return nil
	}
	studios[2].trainer.roundHook = func(_ context.Context, _ *apiv1.RoundTask, result *apiv1.RoundResult) error {
		result.Weights[3] = float32(math.Inf(1))
		return nil
	}
	startAgents(studios...)
	studios[0].createMix("coats", "b", "c")
	mix := studios[0].waitForPause("coats", 2, "its training fails")
	require.Equal(t, 3, mix.GetMix().GetStatus().CountActiveMembers())
	callAgent(studios[0], studios[0].api.FinishMix, &apiv1.FinishMixRequest{Mix: "coats", WithoutStudios: []string{"c"}})
	studios[0].requireFinalState("coats", statePartial)
	require.InDelta(t, 0.5, studios[0].requireGenerator("coats", "a", "b").GetMembers()[1].GetWeight(), 1e-5)
	require.EqualValues(t, 2, generatorAttemptCount.Load())
	tasks, _ := studios[2].trainer.getTasks()
	require.NotEqual(t, tasks[0].GetSeed(), tasks[1].GetSeed())
	deltas, _ := studios[2].readLedger()
	require.Empty(t, deltas)
}

func TestAgentThatCannotTrainPausesTheMixAndResumes(t *testing.T) {
	_, studios := enrollStudios(t, 5)
	studios[2].config.Data = simdata.NewDrawnSource(0, 0, dataset.MinPairCount-1)
	studios[3].config.Models[0].Definition = newTestModel(t, "other-model", time.Hour)
	studios[4].config.Models[0].Definition = newTestModel(t, testModelName, time.Minute)
	startAgents(studios...)
	studios[0].createMix("coats", "b", "c", "d", "e")
	for i, reason := range []string{"its data set is not usable", "is not enabled", "differs from the coordinator's"} {
		studios[0].waitForPause("coats", 2+i, reason)
		deltas, _ := studios[2+i].readLedger()
		require.Empty(t, deltas)
	}
	_, err := studios[2].api.CreateMix(studios[2].ctx, connect.NewRequest(newCreateRequest("own", "a")))
	require.ErrorContains(t, err, "this studio cannot train")
	for _, member := range studios[2:] {
		member.stopAgent()
		member.config.Data = simdata.NewDrawnSource(0, 0, studios[0].agent.compute.Styles.ListStyles()[0].PairCount)
		member.config.Models[0].Definition = studios[0].config.Models[0].Definition
		member.startAgent()
	}
	studios[0].requireFinalState("coats", stateComplete)
	studios[0].requireGenerator("coats", "a", "b", "c", "d", "e")
}

func TestMemberDroppedDuringGeneratorTrainingCausesRetraining(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester := studios[0]
	blocker := requester.blockGenerators()
	startAgents(studios...)
	requester.createMix("coats", "b", "c")
	blocker.waitUntilReached(t)
	require.True(t, callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetHasPreview())
	callAgent(requester, requester.api.FinishMix, &apiv1.FinishMixRequest{Mix: "coats", WithoutStudios: []string{"b"}})
	blocker.waitUntilReached(t)
	close(blocker.opened)
	requester.requireFinalState("coats", statePartial)
	requester.requireGenerator("coats", "a", "c")
}

func TestPayloadIsReusedAfterRefusedRound(t *testing.T) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, 3*time.Second))
	requester := studios[0]
	blocker := studios[1].blockRounds(0)
	startAgents(studios...)
	requester.createMix("coats", "b")
	coordinatortest.WaitUntil(t, "a delta is stored", func() bool {
		delta, err := requester.agent.store.GetDelta(
			callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetMix().GetSpec().GetNumber(),
		)
		return err == nil && delta != nil
	})
	requester.waitForMix(
		"coats",
		"has a refused round",
		func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetStatus().GetRefusedRoundCount() > 0 },
	)
	requester.stopAgent()
	requester.startAgent()
	close(blocker.opened)
	requester.requireFinalState("coats", stateComplete)
	tasks, _ := requester.trainer.getTasks()
	require.Positive(t, tasks[1].GetVersion(), "version 0 was trained twice")
}

func TestOverloadedStudioSkipsRoundsAndStillContributesItsRow(t *testing.T) {
	const mixCount = 20
	_, studios := enrollStudios(t, 3)
	requester, stalled := studios[0], studios[2]
	// A skip is denied unless the others have shorter backlogs, which on a loaded host takes many slots.
	requester.config.SlotCount, studios[1].config.SlotCount = 512, 512
	startAgents(studios...)
	stalled.agent.compute.SetSuspended(true)
	for i := range mixCount {
		requester.createMix(fmt.Sprint("mix-", i), "b", "c")
	}
	coordinatortest.WaitUntil(t, "a skip is granted", func() bool { return stalled.getStatus().GetGrantedSkipCount() > 0 })
	tasks, _ := stalled.trainer.getTasks()
	require.Empty(t, tasks)
	stalled.agent.compute.SetSuspended(false)
	for i := range mixCount {
		requester.requireFinalState(fmt.Sprint("mix-", i), stateComplete)
		requester.requireGenerator(fmt.Sprint("mix-", i), "a", "b", "c")
	}
}

func TestLargeSyntheticDeltasGiveVerifiedHistory(t *testing.T) {
	definition, err := loadmodel.NewModel(apiv1.MaxInlineBytes + 1000)
	require.NoError(t, err)
	_, studios := enrollStudios(t, 2, definition)
	directory := t.TempDir()
	var paths []string
	var recorders []*history.Recorder
	for i, studio := range studios {
		name := string(rune('a' + i))
		paths = append(paths, filepath.Join(directory, name+".jsonl"))
		recorder, err := history.OpenRecorder(paths[i], name)
		require.NoError(t, err)
		recorders = append(recorders, recorder)
		studio.useLoadModels()
		studio.config.Observer = recorder
	}
	startAgents(studios...)
	request := newCreateRequest("large", "b")
	request.Model = definition.GetManifest().GetName()
	callAgent(studios[0], studios[0].api.CreateMix, request)
	require.NotNil(t, studios[0].requireFinalState("large", stateComplete).GetGenerator())
	for i, studio := range studios {
		studio.stopAgent()
		require.NoError(t, recorders[i].Close())
	}
	merged := filepath.Join(directory, "history.jsonl")
	require.NoError(t, history.Merge(merged, paths...))
	result, err := checker.CheckFile(t.Context(), merged)
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Greater(t, result.MaxUploadBytes, apiv1.MaxInlineBytes)
}

func TestChangedDataDirectoryLosesNoMix(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	member, directory := studios[1], filepath.Join(t.TempDir(), "data")
	member.config.Data, member.config.DataDirectory = nil, directory
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, testImageSize)))
	var firstRunCount, updateCount atomic.Int32
	member.config.Models[0].Pretrain = func(
		_ context.Context, _ *dataset.Pairs, task *apiv1.PretrainTask, _ func(*apiv1.PretrainProgress),
	) (*apiv1.PretrainResult, error) {
		if len(task.GetPreviousBase()) == 0 {
			firstRunCount.Add(1)
		} else {
			updateCount.Add(1)
		}
		return &apiv1.PretrainResult{Base: []byte("base")}, nil
	}
	blocker := member.blockRounds(1)
	startAgents(studios...)
	studios[0].createMix("coats", "b")
	blocker.waitUntilReached(t)

	require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	coordinatortest.WaitUntil(
		t,
		"the missing directory is reported",
		func() bool { return member.getStatus().GetProblem() != "" },
	)
	close(blocker.opened)
	require.NoError(
		t,
		dataset.WritePairs(directory+"-unmounted", synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+5, testImageSize)),
	)
	require.NoError(t, os.Rename(directory+"-unmounted", directory))
	studios[0].requireFinalState("coats", stateComplete)
	coordinatortest.WaitUntil(
		t,
		"the new pairs are loaded",
		func() bool { return member.getStatus().GetPairCount() == dataset.MinPairCount+5 },
	)
	coordinatortest.WaitUntil(t, "the one-time training is updated", func() bool { return updateCount.Load() > 0 })
	member.stopAgent()
	require.EqualValues(t, 1, firstRunCount.Load())
	require.EqualValues(t, 1, updateCount.Load())
}
