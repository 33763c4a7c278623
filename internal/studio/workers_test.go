package studio

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/worker"
)

// testWorker is a worker of one slot that trains as its studio's own trainer would.
type testWorker struct {
	name    string
	studio  *testStudio
	config  worker.Config
	trainer *fakeTrainer
	base    atomic.Pointer[string]
	stop    context.CancelFunc
	result  chan error
}

// startStudiosWithWorkerPort starts two agents, and returns the first, which prefers its workers unless configure changes that.
func startStudiosWithWorkerPort(t *testing.T, configure func(*testStudio), definitions ...*apiv1.Model) *testStudio {
	_, studios := enrollStudios(t, 2, definitions...)
	studios[0].openWorkerPort()
	if configure != nil {
		configure(studios[0])
	}
	startAgents(studios...)
	coordinatortest.WaitUntil(t, "the one-time training has ended", studios[0].agent.compute.IsReady)
	return studios[0]
}

func (s *testStudio) openWorkerPort() {
	ports, err := process.ReservePortBlock()
	require.NoError(s.t, err)
	s.t.Cleanup(ports.Release)
	s.config.WorkerListenAddress = process.FormatLoopbackAddress(ports.Ports[0])
	s.config.ConfigureCompute = func(config *compute.Config) { config.SharesSlots = true }
}

func (s *testStudio) addWorker(name string) *testWorker {
	token, err := pki.ParseWorkerToken(callAgent(s, s.api.AddWorker, &apiv1.WorkerSelector{Name: name}).GetToken())
	require.NoError(s.t, err)
	added := &testWorker{name: name, studio: s, trainer: &fakeTrainer{rowValue: s.trainer.rowValue}}
	trained := s.config.Models[0]
	trained.NewTrainer = func(base []byte) (training.StyleTrainer, error) {
		added.base.Store(new(string(base)))
		return added.trainer, nil
	}
	added.config = worker.Config{
		Token: token, Addresses: token.GetAddresses(), Models: []Model{trained}, SlotCount: 1, TrainingCount: 1, Logger: s.config.Logger,
	}
	return added
}

func (w *testWorker) startWorker() {
	var ctx context.Context
	ctx, w.stop = context.WithCancel(w.studio.t.Context())
	w.result = make(chan error, 1)
	go func() {
		w.result <- worker.Run(ctx, w.config)
		close(w.result)
	}()
	w.studio.t.Cleanup(func() {
		w.stop()
		require.NoError(w.studio.t, <-w.result)
	})
}

func (w *testWorker) getStatus() *apiv1.Worker {
	for _, status := range callAgent(w.studio, w.studio.api.ListWorkers, &apiv1.ListWorkersRequest{}).GetWorkers() {
		if status.GetName() == w.name {
			return status
		}
	}
	return nil
}

func (w *testWorker) waitUntilOnline() {
	coordinatortest.WaitUntil(w.studio.t, w.name+" is online", func() bool { return w.getStatus().GetSlotCount() == 1 })
}

// holdTask makes the worker take a round of a new mix and never finish it.
func (w *testWorker) holdTask(mixID string) {
	blocker := newBarrier()
	w.trainer.roundHook = func(ctx context.Context, _ *apiv1.RoundTask, _ *apiv1.RoundResult) error {
		return blocker.waitUntilOpen(ctx)
	}
	w.startWorker()
	w.waitUntilOnline()
	w.studio.createMix(mixID, "b")
	blocker.waitUntilReached(w.studio.t)
}

func TestWorkerAddsASlot(t *testing.T) {
	var blocker *barrier
	studio := startStudiosWithWorkerPort(t, func(studio *testStudio) {
		studio.config.ConfigureCompute, blocker = nil, studio.blockRounds(0)
	})
	studio.createMix("blocked", "b")
	blocker.waitUntilReached(t)
	studio.createMix("next", "b")
	desk := studio.addWorker("desk")
	desk.startWorker()
	studio.requireGenerator("next", "a", "b")
	require.EqualValues(t, testRoundCount+1, desk.getStatus().GetTasks().GetCompletedCount())
}

func TestStoppedWorkerCostsOnlyItsTask(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil)
	desk := studio.addWorker("desk")
	desk.holdTask("coats")
	desk.stop()
	require.Zero(t, studio.requireFinalState("coats", stateComplete).GetMix().GetStatus().GetRefusedRoundCount())
	require.EqualValues(t, 1, desk.getStatus().GetTasks().GetLostCount())
	tasks, _ := studio.trainer.getTasks()
	require.Len(t, tasks, testRoundCount)
}

func TestStalledWorkerCostsOnlyItsTask(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil, newTestModel(t, testModelName, 2*time.Second))
	desk := studio.addWorker("desk")
	desk.holdTask("coats")
	studio.requireFinalState("coats", stateComplete)
	require.NotZero(t, desk.getStatus().GetTasks().GetLostCount())
}

func TestWorkerSkipsTheAddressOfAnotherServer(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil)
	other := httptest.NewTLSServer(http.NotFoundHandler())
	defer other.Close()
	desk := studio.addWorker("desk")
	desk.config.Addresses = append([]string{other.Listener.Addr().String()}, desk.config.Addresses...)
	desk.startWorker()
	desk.waitUntilOnline()
}

func TestRevocationCutsOnlyThatWorker(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil)
	revoked, other := studio.addWorker("revoked"), studio.addWorker("other")
	revoked.holdTask("coats")
	other.startWorker()
	other.waitUntilOnline()
	callAgent(studio, studio.api.RevokeWorker, &apiv1.WorkerSelector{Name: "revoked"})
	require.ErrorContains(t, <-revoked.result, "the token is revoked")
	studio.requireGenerator("coats", "a", "b")
	require.NotZero(t, other.getStatus().GetTasks().GetCompletedCount())

	studio.stopAgent()
	studio.startAgent()
	other.waitUntilOnline()
	revoked.base.Store(nil)
	revoked.startWorker()
	require.ErrorContains(t, <-revoked.result, "the token is revoked")
	require.Nil(t, revoked.base.Load())
}

func TestFaultyWorkersChangeNoResult(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil)
	var workers []*testWorker
	for i, corruptResult := range []func(*apiv1.RoundResult) error{
		func(*apiv1.RoundResult) error { return errors.New("out of memory") },
		func(result *apiv1.RoundResult) error { result.Weights[0] = float32(math.NaN()); return nil },
		func(result *apiv1.RoundResult) error { result.Weights = result.Weights[1:]; return nil },
	} {
		faulty := studio.addWorker(fmt.Sprint("desk-", i))
		faulty.trainer.roundHook = func(_ context.Context, _ *apiv1.RoundTask, result *apiv1.RoundResult) error {
			return corruptResult(result)
		}
		faulty.trainer.generatorHook = func(_ context.Context, _ *apiv1.GeneratorTask, result *apiv1.GeneratorResult) error {
			result.Generator = nil
			return nil
		}
		faulty.startWorker()
		faulty.waitUntilOnline()
		workers = append(workers, faulty)
	}
	for _, faulty := range workers {
		coordinatortest.WaitUntil(t, faulty.name+" has trained a round", func() bool {
			id := agentclient.GenerateMixID()
			studio.createMix(id, "b")
			studio.requireFinalState(id, stateComplete)
			studio.requireGenerator(id, "a", "b")
			tasks, _ := faulty.trainer.getTasks()
			return len(tasks) > 0
		})
	}
}

func TestWorkerFollowsTheDataSet(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "pairs")
	writePairs := func(pairCount int) {
		require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(1, 0).RenderPairs(pairCount, testImageSize)))
	}
	writePairs(dataset.MinPairCount)
	studio := startStudiosWithWorkerPort(t, func(studio *testStudio) {
		studio.config.Data, studio.config.DataDirectory = nil, directory
		studio.config.Models[0].Pretrain = func(
			_ context.Context, pairs *dataset.Pairs, _ *apiv1.PretrainTask, _ func(*apiv1.PretrainProgress),
		) (*apiv1.PretrainResult, error) {
			return &apiv1.PretrainResult{Base: fmt.Append(nil, pairs.GetCount())}, nil
		}
	})
	desk := studio.addWorker("desk")
	desk.startWorker()
	desk.waitUntilOnline()
	writePairs(dataset.MinPairCount + 1)
	coordinatortest.WaitUntil(t, "the worker has the base of the new revision", func() bool {
		return *desk.base.Load() == fmt.Sprint(dataset.MinPairCount+1)
	})
}

func TestWorkerWithTheSameModelsAndAnotherTaskVersionIsRefused(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil)
	client := studio.addWorker("desk").newClient()
	layout, err := studio.agent.compute.FindLayout(testModelName)
	require.NoError(t, err)
	for _, version := range []uint32{0, executor.TaskVersion, executor.TaskVersion + 1} {
		request := &apiv1.AcquireTaskRequest{ModelDigests: map[string][]byte{testModelName: layout.GetDigest()}, TaskVersion: version}
		if _, err := client.AcquireTask(studio.ctx, connect.NewRequest(request)); version == executor.TaskVersion {
			require.NoError(t, err)
		} else {
			require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL, rpc.DecodeRefusal(err).GetCode(), "task version %d", version)
		}
	}
}

func TestWorkerOfAnotherReleaseIsRefused(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil)
	desk := studio.addWorker("desk")
	desk.config.Models[0].Definition = newTestModel(t, testModelName, time.Minute)
	desk.startWorker()
	require.ErrorContains(t, <-desk.result, "install the agent's release")
	_, err := studio.api.AddWorker(studio.ctx, connect.NewRequest(&apiv1.WorkerSelector{Name: "desk"}))
	require.ErrorContains(t, err, "revoke it first")
}
