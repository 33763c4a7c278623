package studio

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestStoredPayloadWithoutSourcesIsComputedAgain(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker := member.blockRounds(0)
	startAgents(studios...)
	number := requester.createMix("coats", "b").GetMix().GetSpec().GetNumber()
	blocker.waitUntilReached(t)
	layout, err := member.agent.compute.FindLayout(testModelName)
	require.NoError(t, err)
	payload, err := layout.EncodeDelta(0, make([]float32, 8), slices.Repeat([]float32{9}, 8), 1000)
	require.NoError(t, err)
	require.NoError(t, member.agent.store.PutDelta(number, &storepb.Delta{Payload: payload}))
	member.stopAgent()
	close(blocker.opened)
	member.startAgent()
	requester.requireGenerator("coats", "a", "b")
}

func TestExternalStateOfACommittedRoundSurvivesACrash(t *testing.T) {
	requester, member := startExternalMix(t)
	defer attachExternalTrainers(requester)()
	state, err := safetensors.EncodeTensors([]model.NamedTensor{{Name: "step", Shape: []int{1}, Values: []float32{1}}}, nil)
	require.NoError(t, err)
	executors, granted := member.acquireExternalTask()
	for granted.GetTask().GetRound().GetVersion() == 0 {
		report := member.buildExternalReport(granted, "")
		report.Result = &apiv1.TrainingResult{Round: &apiv1.RoundResult{LocalState: state}}
		callAgent(member, executors.CompleteTask, report)
		_, granted = member.acquireExternalTask()
	}
	crashedHome := copyDirectory(t, member.config.Home)
	member.stopAgent()
	member.config.Home = crashedHome
	member.startAgent()
	_, granted = member.acquireExternalTask()
	require.Equal(t, state, granted.GetTask().GetRound().GetLocalState())
}

func TestExternalHeadIsRetrainedAfterAnAdditionAndDeletion(t *testing.T) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	requester, member, directory := studios[0], studios[1], t.TempDir()
	pairs := simdata.NewDrawnSource(0, 0, dataset.MinPairCount+1)[""].RenderPairs(testImageSize)
	require.NoError(t, dataset.WritePairs(directory, pairs))
	photoPath, outsidePath := filepath.Join(directory, "photos", "000000.png"), filepath.Join(directory, "outside.png")
	require.NoError(t, os.Rename(photoPath, outsidePath))
	movePhoto := func(oldPath, newPath string, expectedCount int) {
		require.NoError(t, os.Rename(oldPath, newPath))
		coordinatortest.WaitUntil(t, "the change is imported", func() bool {
			return member.agent.compute.Styles.ListStyles()[0].PairCount == expectedCount
		})
	}
	member.config.Data = styles.DirectorySource(directory)
	startAgents(studios...)
	for _, studio := range studios {
		callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	}
	request := newCreateRequest("coats", "b")
	request.Model = externalModelName
	callAgent(requester, requester.api.CreateMix, request)
	defer attachExternalTrainers(requester)()
	executors, granted := member.acquireExternalTask()
	for ; granted.GetTask().GetRound().GetRowCount() < perMemberRoundCount-1; _, granted = member.acquireExternalTask() {
		callAgent(member, executors.CompleteTask, member.buildExternalReport(granted, ""))
	}
	movePhoto(outsidePath, photoPath, dataset.MinPairCount+1)
	movePhoto(photoPath, outsidePath, dataset.MinPairCount)
	member.trainer.rowValue = 7
	callAgent(member, executors.CompleteTask, member.buildExternalReport(granted, ""))
	member.trainer.rowValue = 2

	runExternalTrainers(requester, member)
	require.InDelta(t, 2, requester.exportHeads("coats")[8], 0.05)
}

func (s *testStudio) exportHeads(selector string) []float32 {
	exported := callAgent(s, s.api.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: selector}).GetSafetensors()
	tensors, err := safetensors.DecodeTensors(exported)
	require.NoError(s.t, err)
	return tensors[1].Values
}

func TestUnsealedMixDoesNotAddTheTrunksResidualToAHead(t *testing.T) {
	external := newTestModel(t, externalModelName, time.Hour)
	external.Manifest.Tensors[0].QuantizerStepPermille = 700 // The trunk's residual is then large.
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), external)
	startAgents(studios...)
	for _, studio := range studios {
		callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	}
	requester, member := studios[0], studios[1]
	_, err := requester.agent.client.CreateMix(requester.ctx, &apiv1.MixRequest{
		Id: "coats", Model: externalModelName, BudgetBytes: 10_000,
		Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 500_000}, {Studio: "b", WeightPpm: 500_000}},
	})
	require.NoError(t, err)
	defer attachExternalTrainers(requester)()
	executors, granted := member.acquireExternalTask()
	for ; granted.GetTask().GetRound().GetRowCount() == 0; _, granted = member.acquireExternalTask() {
		report := member.buildExternalReport(granted, "")
		if granted.GetTrainableTensors()[0] == "trunk" {
			report.Tensors, err = safetensors.EncodeTensors([]model.NamedTensor{{
				Name: "trunk", Shape: []int{8}, Values: []float32{-9, 7, 5, -3, 1, 2, 4, 8},
			}}, nil)
			require.NoError(t, err)
		}
		callAgent(member, executors.CompleteTask, report)
	}
	tensors, err := safetensors.DecodeTensors(granted.GetTensors())
	require.NoError(t, err)
	require.InDeltaSlice(t, slices.Repeat([]float32{2}, 8), tensors[1].Values, 0.05)
}
