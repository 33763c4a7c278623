package studio

import (
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

func TestAgentKeepsABoundedNumberOfVersionsOfALiveMix(t *testing.T) {
	const roundCount, maxStoredCount = 70, 32
	manifest := newTestModel(t, testModelName, time.Hour).GetManifest()
	manifest.Phases[0].RoundCount = roundCount
	definition, err := model.NewModel(manifest, make([]float32, 8), make([]float32, 8))
	require.NoError(t, err)
	_, studios := enrollStudios(t, 2, definition)
	blocker := studios[1].blockRounds(roundCount - 1)
	startAgents(studios...)
	studios[0].createMix("coats", "b")
	blocker.waitUntilReached(t)
	storedCount := 0
	require.NoError(t, studios[1].agent.store.VisitVersions(1, func(*apiv1.GetVersionsResponse) error {
		storedCount++
		return nil
	}))
	require.Positive(t, storedCount)
	require.LessOrEqual(t, storedCount, maxStoredCount)
}

// reportExternalGenerator trains the requester's rounds, and returns the agent's answer to a generator with these weights.
func (s *testStudio) reportExternalGenerator(weights []float32) error {
	executors, granted := s.acquireExternalTask()
	for ; granted.GetTask().GetGenerator() == nil; _, granted = s.acquireExternalTask() {
		callAgent(s, executors.CompleteTask, s.buildExternalReport(granted, ""))
	}
	tensor := model.NamedTensor{Name: "weights", Shape: []int{len(weights)}, Values: weights}
	generator, err := safetensors.EncodeTensors([]model.NamedTensor{tensor}, nil)
	require.NoError(s.t, err)
	report := s.buildExternalReport(granted, "")
	report.Result.Generator.Generator = generator
	_, err = executors.CompleteTask(s.ctx, connect.NewRequest(report))
	return err
}

func TestGeneratorWithNaNIsRefusedAndALargeOneIsChunked(t *testing.T) {
	const chunkBytes = 1 << 20
	requester, member := startExternalMix(t)
	defer attachExternalTrainers(member)()
	require.ErrorContains(t, requester.reportExternalGenerator([]float32{1, float32(math.NaN())}), `"weights"`)
	require.NoError(t, requester.reportExternalGenerator(make([]float32, chunkBytes)))
	requester.requireFinalState("coats", stateComplete)

	stream, err := requester.api.DownloadGenerator(requester.ctx, connect.NewRequest(&apiv1.ExportGeneratorRequest{Mix: "coats"}))
	require.NoError(t, err)
	defer stream.Close()
	totalBytes := 0
	for stream.Receive() {
		require.LessOrEqual(t, len(stream.Msg().GetSafetensors()), chunkBytes)
		totalBytes += len(stream.Msg().GetSafetensors())
	}
	require.NoError(t, stream.Err())
	require.Greater(t, totalBytes, 4*chunkBytes)
}

func TestRefusedExportGivesNoCredit(t *testing.T) {
	const maxUnaryExportBytes = 64 << 20
	requester, member := startExternalMix(t)
	defer attachExternalTrainers(member)()
	require.NoError(t, requester.reportExternalGenerator(make([]float32, maxUnaryExportBytes/4+1)))
	requester.requireFinalState("coats", stateComplete)
	_, err := requester.api.ExportGenerator(requester.ctx, connect.NewRequest(&apiv1.ExportGeneratorRequest{Mix: "coats"}))
	require.ErrorContains(t, err, "call DownloadGenerator")
	stream, err := requester.api.DownloadGenerator(requester.ctx, connect.NewRequest(&apiv1.ExportGeneratorRequest{Mix: "coats"}))
	require.NoError(t, err)
	require.True(t, stream.Receive())
	_ = stream.Close()
	var reported []*apiv1.DailyUse
	coordinatortest.WaitUntil(t, "the export is reported", func() bool {
		today := apiv1.ComputeDay(time.Now().UnixMilli())
		reported, err = requester.agent.client.GetReportedUse(requester.ctx, []*apiv1.DailyUse{{Owner: "b", Day: today - 1}, {Owner: "b", Day: today}})
		return err == nil && reported[0].GetExportCount()+reported[1].GetExportCount() > 0
	})
	require.EqualValues(t, 1, reported[0].GetExportCount()+reported[1].GetExportCount())
}
