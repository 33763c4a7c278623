package studio

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// onboardingStudio has one slot and a data directory. Its one-time training returns a digest of its pairs, and where it ran.
type onboardingStudio struct {
	*testStudio
	pairs *dataset.Pairs
	// returnTimers is paused from writePairs to the end of requireTraining. Otherwise a host that delays a worker's next poll by
	// 0.5 s would rightly move that worker's tasks to the agent.
	returnTimers pausableTimers
}

// pausableTimers starts timers that do not run while it is paused.
type pausableTimers struct {
	mutex sync.Mutex // guards the map
	// durations holds the paused timers. It is nil unless they are paused.
	durations map[*time.Timer]time.Duration
}

func (p *pausableTimers) startTimer(duration time.Duration, onExpiry func()) *time.Timer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.durations == nil {
		return time.AfterFunc(duration, onExpiry)
	}
	timer := time.AfterFunc(math.MaxInt64, onExpiry)
	p.durations[timer] = duration
	return timer
}

func (p *pausableTimers) setPaused(isPaused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isPaused {
		for timer, duration := range p.durations {
			if timer.Stop() {
				timer.Reset(duration)
			}
		}
		p.durations = nil
	} else if p.durations == nil {
		p.durations = map[*time.Timer]time.Duration{}
	}
}

func describePairs(pairs *dataset.Pairs) string {
	ids := make([]uint64, pairs.GetCount())
	for index := range ids {
		ids[index] = pairs.ComputeID(index)
	}
	slices.Sort(ids)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, ids)))
}

func setPretrain(model *training.Model, machine string, hook func(context.Context, func(*apiv1.PretrainProgress)) error) {
	model.Pretrain = func(
		ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
	) (result *apiv1.PretrainResult, err error) {
		if hook != nil {
			err = hook(ctx, reportProgress)
		}
		if previous := task.GetPreviousBase(); (len(previous) > 0) != (len(task.GetPreviousPairIds()) > 0) || len(task.GetParentBase()) > 0 {
			err = fmt.Errorf("the task has the previous base %q and the parent %q", previous, task.GetParentBase())
		}
		return &apiv1.PretrainResult{Base: fmt.Appendf(nil, "%s %s%s", describePairs(pairs), machine, task.GetCheckpoint())}, err
	}
}

func startOnboardingStudio(t *testing.T) *onboardingStudio {
	studio := &onboardingStudio{}
	startStudiosWithWorkerPort(t, func(started *testStudio) {
		studio.testStudio = started
		studio.config.Data, studio.config.DataDirectory = nil, filepath.Join(t.TempDir(), "pairs")
		studio.config.ConfigureCompute = func(config *compute.Config) { config.StartReturnTimer = studio.returnTimers.startTimer }
		studio.config.SlotCount = 1
		setPretrain(&studio.config.Models[0], "agent", nil)
		studio.writePairs(dataset.MinPairCount)
	})
	return studio
}

func (s *onboardingStudio) writePairs(pairCount int) {
	if s.api != nil { // A pause makes the files one revision.
		s.returnTimers.setPaused(true)
		s.agent.compute.SetSuspended(true)
		defer s.agent.compute.SetSuspended(false)
		defer func() { require.NoError(s.t, s.agent.compute.Styles.WaitForNewScan(coordinatortest.NewContext(s.t))) }()
	}
	require.NoError(s.t, dataset.WritePairs(s.config.DataDirectory, synthetic.NewStudio(1, 0).RenderPairs(pairCount, testImageSize)))
	var err error
	s.pairs, err = pairfiles.LoadPairs(s.t.Context(), s.config.DataDirectory, "", testImageSize, 1)
	require.NoError(s.t, err)
}

// requireTraining waits for the base of the pairs as this process decodes them.
func (s *onboardingStudio) requireTraining(expectedMachine string) {
	var machine []byte
	coordinatortest.WaitUntil(s.t, "the present pairs are trained", func() (isTrained bool) {
		if base := s.agent.compute.Styles.FindBase(testModelName, ""); base != nil {
			loaded, err := base.LoadContent()
			require.NoError(s.t, err)
			machine, isTrained = bytes.CutPrefix(loaded.Result.GetBase(), []byte(describePairs(s.pairs)+" "))
		}
		return isTrained
	})
	s.returnTimers.setPaused(false)
	require.Equal(s.t, expectedMachine, string(machine))
}

func (w *testWorker) setPermission(allowsSketches bool) {
	callAgent(w.studio, w.studio.api.SetWorkerPermission, &apiv1.WorkerPermission{Name: w.name, AllowsSketches: allowsSketches})
	require.Equal(w.studio.t, allowsSketches, w.getStatus().GetAllowsSketches())
}

// readInput requests the input of a lease with the worker's token.
func (w *testWorker) readInput(leaseID string) ([]byte, error) {
	stream, err := w.newClient().ReadInput(w.studio.ctx, connect.NewRequest(&apiv1.LeaseSelector{LeaseId: leaseID}))
	require.NoError(w.studio.t, err)
	var input []byte
	for stream.Receive() {
		input = append(input, stream.Msg().GetChunk()...)
	}
	return input, stream.Err()
}

func (w *testWorker) newClient() apiv1connect.ExecutorServiceClient {
	tlsConfig, err := w.config.Token.GetClientTLS()
	require.NoError(w.studio.t, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true}
	w.studio.t.Cleanup(transport.CloseIdleConnections)
	return apiv1connect.NewExecutorServiceClient(&http.Client{Transport: transport}, "https://"+w.config.Addresses[0])
}

func TestOnlyAnAllowedWorkerImportsAndTrains(t *testing.T) {
	studio := startOnboardingStudio(t)
	desk := studio.addWorker("desk")
	setPretrain(&desk.config.Models[0], "desk", nil)
	desk.startWorker()
	desk.waitUntilOnline()
	studio.writePairs(2 * dataset.MinPairCount)
	studio.requireTraining("agent")
	require.Empty(t, desk.getStatus().GetTasks().String(), "the worker has had no task")

	desk.setPermission(true)
	studio.stopAgent()
	studio.startAgent()
	coordinatortest.WaitUntil(t, "the agent has read the commit point", studio.isSynchronized)
	desk.waitUntilOnline()
	studio.writePairs(4 * dataset.MinPairCount)
	studio.requireTraining("desk")
	tasks := desk.getStatus().GetTasks()
	require.Greater(t, tasks.GetCompletedCount(), uint64(dataset.MinPairCount/8), "the worker has imported files")
	require.Zero(t, tasks.GetFailedCount()+tasks.GetLostCount())

	desk.setPermission(false)
	desk.waitUntilOnline()
	tasks = desk.getStatus().GetTasks()
	studio.writePairs(5 * dataset.MinPairCount)
	studio.requireTraining("agent")
	require.Equal(t, tasks.String(), desk.getStatus().GetTasks().String())
}

func TestInputGoesOnlyToTheAllowedHolderOfItsLease(t *testing.T) {
	studio := startOnboardingStudio(t)
	holder, allowed, denied := studio.addWorker("holder"), studio.addWorker("allowed"), studio.addWorker("denied")
	holder.setPermission(true)
	allowed.setPermission(true)
	client, request := holder.newClient(), &apiv1.AcquireTaskRequest{ModelDigests: map[string][]byte{}, TaskVersion: executor.TaskVersion}
	layout, err := studio.agent.compute.FindLayout(testModelName)
	require.NoError(t, err)
	request.ModelDigests[testModelName] = layout.GetDigest()
	leases := make(chan *apiv1.Lease)
	go func() {
		defer close(leases)
		for {
			response, err := client.AcquireTask(studio.ctx, connect.NewRequest(request))
			if err != nil {
				return
			} else if request.DataVersion = response.Msg.GetDataVersion(); response.Msg.GetLease() != nil {
				leases <- response.Msg.GetLease()
				return
			}
		}
	}()
	holder.waitUntilOnline()
	studio.writePairs(2 * dataset.MinPairCount)
	granted := <-leases
	require.NotZero(t, granted.GetPreparation().GetInputBytes())
	requireRefusal := func(caller *testWorker) {
		input, err := caller.readInput(granted.GetId())
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
		require.Empty(t, input)
	}
	requireRefusal(denied)
	requireRefusal(allowed)
	holder.setPermission(false)
	requireRefusal(holder)
	studio.requireTraining("agent")
}

var workerInterruptions = map[string]func(*testWorker){
	"exit": func(desk *testWorker) { desk.stop() }, "denial": func(desk *testWorker) { desk.setPermission(false) },
}

// startTrustedWorker starts a worker that may receive sketches. hook is that of setPretrain.
func (s *onboardingStudio) startTrustedWorker(name string, hook func(context.Context, func(*apiv1.PretrainProgress)) error) *testWorker {
	started := s.addWorker(name)
	setPretrain(&started.config.Models[0], name, hook)
	started.setPermission(true)
	started.startWorker()
	started.waitUntilOnline()
	return started
}

// holdTraining returns a worker whose training has stored a checkpoint and never finishes.
func (s *onboardingStudio) holdTraining() (desk *testWorker, isCancelled *atomic.Bool) {
	isCancelled = new(atomic.Bool)
	desk = s.startTrustedWorker("desk", func(ctx context.Context, reportProgress func(*apiv1.PretrainProgress)) error {
		reportProgress(&apiv1.PretrainProgress{CompletedFraction: 0.1, Checkpoint: []byte(" from the checkpoint")})
		reportProgress(&apiv1.PretrainProgress{CompletedFraction: 0.2})
		<-ctx.Done()
		isCancelled.Store(true)
		return ctx.Err()
	})
	s.writePairs(dataset.MinPairCount + 1)
	coordinatortest.WaitUntil(s.t, "the checkpoint is stored", func() bool {
		paths, _ := filepath.Glob(filepath.Join(styles.GetBaseDirectory(s.config.Home), "*.checkpoint"))
		return len(paths) > 0
	})
	return desk, isCancelled
}

func TestInterruptedTrainingResumesInTheAgent(t *testing.T) {
	for name, interrupt := range workerInterruptions {
		t.Run(name, func(t *testing.T) {
			studio := startOnboardingStudio(t)
			desk, isCancelled := studio.holdTraining()
			interrupt(desk)
			studio.requireTraining("agent from the checkpoint")
			coordinatortest.WaitUntil(t, "the worker has stopped its training", isCancelled.Load)
		})
	}
}

func TestInterruptedTrainingResumesOnAnotherWorker(t *testing.T) {
	for name, interrupt := range workerInterruptions {
		t.Run(name, func(t *testing.T) {
			studio := startOnboardingStudio(t)
			desk, _ := studio.holdTraining()
			studio.startTrustedWorker("spare", nil)
			interrupt(desk)
			studio.requireTraining("spare from the checkpoint")
		})
	}
}

func TestTrainingThatLosesThreeWorkersStaysInTheAgent(t *testing.T) {
	studio := startOnboardingStudio(t)
	var startCount atomic.Int32
	for index := range 4 {
		var desk atomic.Pointer[testWorker]
		desk.Store(studio.startTrustedWorker(fmt.Sprint("desk-", index), func(ctx context.Context, _ func(*apiv1.PretrainProgress)) error {
			startCount.Add(1)
			desk.Load().stop()
			return ctx.Err()
		}))
	}
	studio.writePairs(dataset.MinPairCount + 1)
	studio.requireTraining("agent")
	require.EqualValues(t, 3, startCount.Load())
}

func TestFailingWorkerChangesNoImportOrTraining(t *testing.T) {
	studio := startOnboardingStudio(t)
	desk := studio.startTrustedWorker("desk", func(context.Context, func(*apiv1.PretrainProgress)) error { return io.ErrShortBuffer })
	studio.writePairs(2 * dataset.MinPairCount)
	studio.requireTraining("agent")
	require.NotZero(t, desk.getStatus().GetTasks().GetFailedCount())
}

func TestEarlierCopyOfTheHomeHonorsADenial(t *testing.T) {
	studio := startOnboardingStudio(t)
	desk := studio.addWorker("desk")
	desk.setPermission(true)
	studio.stopAgent()
	earlierHome := copyDirectory(t, studio.config.Home)
	startAgents(studio.testStudio)
	desk.setPermission(false)
	studio.stopAgent()

	studio.config.Home = earlierHome
	studio.startAgent()
	for !studio.isSynchronized() {
		require.False(t, studio.agent.decisions.GetPolicy().MaySendSketches(desk.config.Token.GetFingerprint()))
		time.Sleep(time.Millisecond)
	}
	require.Nil(t, desk.getStatus(), "the copy has revoked all workers")
	require.False(t, studio.agent.decisions.GetPolicy().MaySendSketches(desk.config.Token.GetFingerprint()))
}

func TestWorkerWithoutATrainingSlotOnlyImports(t *testing.T) {
	studio := startOnboardingStudio(t)
	desk := studio.addWorker("desk")
	setPretrain(&desk.config.Models[0], "desk", nil)
	desk.config.TrainingCount = 0
	desk.setPermission(true)
	desk.startWorker()
	desk.waitUntilOnline()
	studio.writePairs(2 * dataset.MinPairCount)
	studio.requireTraining("agent")
	require.NotZero(t, desk.getStatus().GetTasks().GetCompletedCount())
}
