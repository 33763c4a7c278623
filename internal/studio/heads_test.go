package studio

import (
	"context"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

func TestLocalStateAndHeadSeedSurviveARestart(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	member := studios[1]
	blocker := member.blockRounds(2)
	startAgents(studios...)
	studios[0].createMix("coats", "b")
	blocker.waitUntilReached(t)
	member.stopAgent()
	close(blocker.opened)
	member.startAgent()
	studios[0].requireFinalState("coats", stateComplete)
	tasks, _ := member.trainer.getTasks()
	for _, task := range tasks[1:] {
		require.Equal(t, []byte{byte(task.GetVersion() - 1)}, task.GetLocalState())
		require.Equal(t, tasks[0].GetHeadSeed(), task.GetHeadSeed())
	}
	requesterTasks, _ := studios[0].trainer.getTasks()
	require.NotEqual(t, tasks[0].GetHeadSeed(), requesterTasks[0].GetHeadSeed())
}

func TestMemberThatMissedEveryRoundTrainsItsHeadOnTheFinalTrunk(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester, late := studios[0], studios[2]
	startAgents(studios[:2]...)
	requester.createMix("coats", "b", "c")
	mix := requester.waitForMix("coats", "has a preview", (*apiv1.LocalMix).GetHasPreview)
	require.False(t, mix.GetMix().GetStatus().GetHasFinishedRounds())
	preview := &apiv1.GeneratorTask{}
	require.NoError(t, proto.Unmarshal(requester.agent.mixes.GetProgress(1).Preview.GetGenerator(), preview))
	require.True(t, preview.GetIsPreview())
	require.Len(t, preview.GetMembers(), 2)

	late.startAgent()
	requester.requireFinalState("coats", stateComplete)
	requester.requireGenerator("coats", "a", "b", "c")
	tasks, _ := late.trainer.getTasks()
	require.Len(t, tasks, 1)
	require.InDelta(t, averagedRoundCount, tasks[0].GetShared()[0], 0.1)
}

func TestChangedKeyOfARequesterNeedsTheOwnersApproval(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	requester.createMix("first", "b")
	requester.requireFinalState("first", stateComplete)
	requester.stopAgent()
	require.NoError(t, os.Remove(sealing.GetKeyringPath(requester.config.Home)))
	startAgents(requester)
	requester.createMix("second", "b")
	mix := requester.waitForPause("second", 1, "key has changed")
	member.requireDeltasOfOneMix()
	require.True(t, callAgent(member, member.api.GetMix, getNumberSelector(mix)).GetNeedsApproval())
	selector := getNumberSelector(mix)
	require.True(t, callAgent(member, member.api.GetMix, selector).GetHasKeyChanged())
	_, err := member.api.ApproveMix(member.ctx, connect.NewRequest(selector))
	require.ErrorContains(t, err, "--accept-new-key")
	require.True(t, member.hasKeyChanged(mix.GetMix().GetSpec()))
	selector.AcceptsNewKey = true
	require.NotContains(t, callAgent(member, member.api.ApproveMix, selector).GetExplanation(), "must approve")
	requester.requireFinalState("second", stateComplete)
	requester.requireGenerator("second", "a", "b")
}

func TestPoorResultIsNotConverged(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studios[0].trainer.generatorHook = func(_ context.Context, _ *apiv1.GeneratorTask, result *apiv1.GeneratorResult) error {
		result.Styles[1].QualityProblem = "its sketches are blank"
		return nil
	}
	startAgents(studios...)
	studios[0].createMix("coats", "b")
	generator := studios[0].requireFinalState("coats", stateComplete).GetGenerator()
	require.False(t, generator.GetIsConverged())
	require.Equal(t, "its sketches are blank", generator.GetStyles()[1].GetQualityProblem())
}

func TestRequesterLearnsThatAPartnersTeacherIsPoor(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	studios[1].trainer.isTeacherPoor = true
	startAgents(studios...)
	studios[0].createMix("coats", "b", "c")
	generator := studios[0].requireFinalState("coats", stateComplete).GetGenerator()
	require.False(t, generator.GetIsConverged())
	require.Contains(t, generator.GetStyles()[1].GetQualityProblem(), "the partner's own training")
	require.Empty(t, generator.GetStyles()[2].GetQualityProblem())
}

func TestWarmStartsNeedAllTheirStylesAndEndWithTheirMix(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester := studios[0]
	startAgents(studios...)
	listWarmStarts := func(id string, partners ...string) (warmStarts string) {
		requester.createMix(id, partners...)
		requester.requireFinalState(id, stateComplete)
		for _, member := range requester.requireGenerator(id, append([]string{"a"}, partners...)...).GetMembers() {
			warmStarts += string(member.GetWarmStart())
		}
		return warmStarts
	}
	require.Empty(t, listWarmStarts("first", "b", "c"))
	require.Empty(t, listWarmStarts("second", "b"), "c has shaped the first mix")
	callAgent(requester, requester.api.DeleteMix, &apiv1.MixSelector{Mix: "first"})
	require.Equal(t, "ab", listWarmStarts("third", "b", "c"))
	coordinatortest.WaitUntil(t, "the coordinator has the deletion", func() bool {
		mix, _ := requester.agent.client.GetMix(requester.ctx, 1)
		return mix.GetStatus().GetIsDeleted()
	})
}

func TestMemberWithAnUntrainedHeadIsMissingFromTheMix(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	studios[1].trainer.rowValue = 0
	startAgents(studios...)
	studios[0].createMix("coats", "b", "c")
	mix := studios[0].requireFinalState("coats", apiv1.MixState_MIX_STATE_PARTIAL)
	require.Contains(t, mix.GetMix().GetStatus().GetMembers()[1].GetDropReason(), "untrained")
	studios[0].requireGenerator("coats", "a", "c")
}

func TestLongMixHasAPreviewBeforeItsRoundsEnd(t *testing.T) {
	// A blocked round raises the estimate of the remaining time until a preview is worth its cost.
	const roundCount, blockedVersion = 8, 2
	manifest := newTestModel(t, testModelName, time.Hour).GetManifest()
	manifest.Phases[0].RoundCount = roundCount
	definition, err := model.NewModel(manifest, make([]float32, 8), make([]float32, 8))
	require.NoError(t, err)
	_, studios := enrollStudios(t, 2, definition)
	requester, member := studios[0], studios[1]
	requester.config.SlotCount = 2
	blocker := newBarrier()
	requester.trainer.roundHook = func(ctx context.Context, task *apiv1.RoundTask, _ *apiv1.RoundResult) error {
		switch version := task.GetVersion(); {
		case version == blockedVersion:
			return blocker.waitUntilOpen(ctx)
		case version > blockedVersion:
			<-ctx.Done()
		}
		return ctx.Err()
	}
	startAgents(studios...)
	requester.createMix("coats", "b")
	blocker.waitUntilReached(t)
	coordinatortest.WaitUntil(t, "the coordinator has accepted a preview head", func() bool {
		member.agent.mixes.ReconcileMixes()
		entries, _ := member.readLedger()
		sentBytes, hasPreview := uint64(0), false
		for _, entry := range entries {
			sentBytes, hasPreview = sentBytes+entry.GetSizeBytes(), hasPreview || entry.GetRound() == 0
		}
		mix, err := member.agent.client.GetMix(member.ctx, 1)
		return hasPreview && err == nil && mix.GetUsage().GetAcceptedBytes()[1] == sentBytes
	})
	close(blocker.opened)
	// The preview can be ready before the blocked round commits.
	mix := requester.waitForMix("coats", "has a preview", func(mix *apiv1.LocalMix) bool {
		return mix.GetHasPreview() && mix.GetMix().GetStatus().GetVersion() > blockedVersion
	})
	require.EqualValues(t, blockedVersion+1, mix.GetMix().GetStatus().GetVersion())
	preview := &apiv1.GeneratorTask{}
	require.NoError(t, proto.Unmarshal(requester.agent.mixes.GetProgress(1).Preview.GetGenerator(), preview))
	require.InDelta(t, member.trainer.rowValue, preview.GetMembers()[1].GetRow()[0], 0.1)
}

func TestModelWithoutHeadsIsReportedAsUnableToBlend(t *testing.T) {
	manifest := newTestModel(t, testModelName, time.Hour).GetManifest()
	manifest.Tensors, manifest.Phases = manifest.GetTensors()[:1], manifest.GetPhases()[:1]
	definition, err := model.NewModel(manifest, make([]float32, 8), nil)
	require.NoError(t, err)
	_, studios := enrollStudios(t, 2, definition)
	startAgents(studios...)
	studios[0].createMix("coats", "b")
	mix := studios[0].requireFinalState("coats", stateComplete)
	require.Contains(t, mix.GetExplanation(), "for b, the model has no per-member head")
}
