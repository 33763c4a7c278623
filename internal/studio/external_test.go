package studio

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

const externalModelName = "external-model"

// startExternalMix returns two studios that have enabled the external model, and no trainer. The first requested "coats".
func startExternalMix(t *testing.T) (requester, member *testStudio) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	startAgents(studios...)
	request := newCreateRequest("coats", "b")
	request.Model = externalModelName
	_, err := studios[0].api.CreateMix(studios[0].ctx, connect.NewRequest(request))
	require.ErrorContains(t, err, "studio model enable")
	for _, studio := range studios {
		callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	}
	callAgent(studios[0], studios[0].api.CreateMix, request)
	return studios[0], studios[1]
}

func (s *testStudio) openExecutorClient(token string) apiv1connect.ExecutorServiceClient {
	addToken := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+strings.TrimSpace(token))
			return next(ctx, request)
		}
	})
	return apiv1connect.NewExecutorServiceClient(http.DefaultClient, s.agent.GetURL(), connect.WithInterceptors(addToken))
}

// completeExternalTask waits for a task and completes it. A round sets its tensor to the studio's row value, and a
// generator holds the task's tensors. A non-empty failure fails the task instead.
func (s *testStudio) completeExternalTask(failure string) {
	executors, granted := s.acquireExternalTask()
	callAgent(s, executors.CompleteTask, s.buildExternalReport(granted, failure))
}

func (s *testStudio) acquireExternalTask() (apiv1connect.ExecutorServiceClient, *apiv1.Lease) {
	token, err := os.ReadFile(agentclient.GetOwnerTokenPath(s.config.Home))
	require.NoError(s.t, err)
	executors := s.openExecutorClient(string(token))
	var granted *apiv1.Lease
	for granted == nil {
		granted = callAgent(s, executors.AcquireTask,
			&apiv1.AcquireTaskRequest{Model: externalModelName, ImageSize: testImageSize}).GetLease()
	}
	return executors, granted
}

func (s *testStudio) buildExternalReport(granted *apiv1.Lease, failure string) *apiv1.CompleteTaskRequest {
	var err error
	report := &apiv1.CompleteTaskRequest{LeaseId: granted.GetId(), Error: failure}
	if granted.GetTask().GetRound() != nil {
		trained := model.NamedTensor{
			Name: granted.GetTrainableTensors()[0], Shape: []int{8}, Values: slices.Repeat([]float32{s.trainer.rowValue}, 8),
		}
		if trunk := s.trainer.externalTrunk; trunk != nil && trained.Name == "trunk" {
			trained.Shape, trained.Values = []int{len(trunk)}, trunk
		}
		report.Tensors, err = safetensors.EncodeTensors([]model.NamedTensor{trained}, nil)
		assert.NoError(s.t, err)
	} else {
		report.Result = &apiv1.TrainingResult{Generator: &apiv1.GeneratorResult{
			Generator: granted.GetTensors(), Styles: []*apiv1.StyleResult{{}, {}},
		}}
	}
	return report
}

// runExternalTrainers acts as each studio's trainer until the first studio's mix "coats" is complete. The number of tasks varies,
// because a task is aborted while the other studio has no trainer.
func runExternalTrainers(studios ...*testStudio) {
	defer attachExternalTrainers(studios...)()
	studios[0].requireFinalState("coats", stateComplete)
}

// attachExternalTrainers acts as each studio's trainer until detachTrainers is called.
func attachExternalTrainers(studios ...*testStudio) (detachTrainers func()) {
	var trainers sync.WaitGroup
	ctx, cancel := context.WithCancel(studios[0].ctx)
	for _, studio := range studios {
		token, err := os.ReadFile(agentclient.GetOwnerTokenPath(studio.config.Home))
		require.NoError(studio.t, err)
		executors := studio.openExecutorClient(string(token))
		trainers.Go(func() {
			for ctx.Err() == nil {
				request := &apiv1.AcquireTaskRequest{Model: externalModelName, ImageSize: testImageSize}
				response, err := executors.AcquireTask(ctx, connect.NewRequest(request))
				if err == nil && response.Msg.GetLease() != nil {
					// The report of an aborted task is refused.
					_, _ = executors.CompleteTask(ctx,
						connect.NewRequest(studio.buildExternalReport(response.Msg.GetLease(), "")))
				}
			}
		})
	}
	return func() {
		cancel()
		trainers.Wait()
	}
}

func TestExternalMixWaitsVisiblyForItsTrainerAndBlocksNoOtherMix(t *testing.T) {
	requester, member := startExternalMix(t)
	requester.stopAgent()
	requester.startAgent()
	requester.waitForMix("coats", "names the missing trainer", func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetExplanation(), "no trainer of model external-model is attached")
	})
	requester.waitForPause("coats", 0, "no trainer is attached")
	requester.createMix("built-in", "b")
	requester.requireFinalState("built-in", stateComplete)

	runExternalTrainers(requester, member)
	exported := callAgent(requester, requester.api.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "coats"}).GetSafetensors()
	require.Contains(t, string(exported), `"sketchmix_mix_id":"coats"`)
	tensors, err := safetensors.DecodeTensors(exported)
	require.NoError(t, err)
	require.InDelta(t, 1.5, tensors[0].Values[0], 0.05)
	require.InDeltaSlice(t, []float32{1, 2}, tensors[1].Values[7:9], 0.05)
}

func TestDisablingAModelLeavesItsMixes(t *testing.T) {
	requester, member := startExternalMix(t)
	defer attachExternalTrainers(requester)()
	member.completeExternalTask("")
	callAgent(member, member.api.DisableModel, &apiv1.ModelSelector{Name: externalModelName})
	status := requester.requireFinalState("coats", stateFailed).GetMix().GetStatus()
	require.Contains(t, status.GetMembers()[1].GetDropReason(), "disabled")
	member.stopAgent()
	member.startAgent()
	require.Equal(t, []string{testModelName}, member.getStatus().GetModels())
}

func TestFailingTrainerIsReportedInTheStudioAndKeepsItsMix(t *testing.T) {
	requester, member := startExternalMix(t)
	// Without a trainer the requester would pause the mix, and the member would get no further task.
	defer attachExternalTrainers(requester)()
	// The pauses from before the trainers were attached can abort a task, which hides its error until the next one. They end by the first commit.
	executors, granted := member.acquireExternalTask()
	for granted.GetTask().GetRound().GetVersion() == 0 {
		callAgent(member, executors.CompleteTask, member.buildExternalReport(granted, ""))
		_, granted = member.acquireExternalTask()
	}
	callAgent(member, executors.CompleteTask, member.buildExternalReport(granted, "cannot read unreleased-collection.png"))
	for range 3 {
		member.completeExternalTask("cannot read unreleased-collection.png")
	}
	require.Contains(t, member.getStatus().GetProblem(), "unreleased-collection.png")
	mix := requester.waitForPause("coats", 1, "its training fails")
	require.NotContains(t, mix.String(), "unreleased-collection")
	runExternalTrainers(requester, member)
	require.Empty(t, member.getStatus().GetProblem())
}

func TestDesignerCannotActAsATrainer(t *testing.T) {
	studio, _ := startExternalMix(t)
	executors := studio.openExecutorClient(callAgent(studio, studio.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken())
	_, err := executors.AcquireTask(studio.ctx,
		connect.NewRequest(&apiv1.AcquireTaskRequest{Model: externalModelName, ImageSize: testImageSize}))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}

func TestTrainerThatLeavesItsHeadUntrainedPausesTheMix(t *testing.T) {
	requester, member := startExternalMix(t)
	defer attachExternalTrainers(requester)()
	member.trainer.rowValue = 0
	detachTrainer := attachExternalTrainers(member)
	mix := requester.waitForMix("coats", "pauses or ends", func(mix *apiv1.LocalMix) bool {
		status := mix.GetMix().GetStatus()
		return status.GetState().IsFinal() || strings.Contains(status.GetMembers()[1].GetPauseReason(), "its training fails")
	})
	problem := member.getStatus().GetProblem()
	detachTrainer()
	require.False(t, mix.GetMix().GetStatus().GetState().IsFinal())
	require.Contains(t, problem, "initial values")
	member.trainer.rowValue = 2
	defer attachExternalTrainers(member)()
	requester.requireFinalState("coats", stateComplete)
}
