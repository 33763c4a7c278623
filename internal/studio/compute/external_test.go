package compute

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions/decisionstest"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const externalModelName, headRoundCount = "external", 3

var trainerHolder = lease.Holder{Name: external.HolderName}

// externalFixture is an engine that trains a partner's head of an external model. The test acts as its trainer.
type externalFixture struct {
	*Engine
	t       *testing.T
	results chan *Result
}

func testWithExternalHead(t *testing.T, test func(*testing.T, *externalFixture)) {
	synctest.Test(t, func(t *testing.T) {
		const pairCount = 64
		home, group := t.TempDir(), lifecycle.NewGroup()
		require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
		engine, err := Open(Config{
			Decisions: decisionstest.NewCoordinator().OpenLog(t, records.NewInMemory()),
			Home:      home, Records: records.NewInMemory(), MaxScanInterval: time.Hour, Models: gan.ListTestModels()[:1], PreparedModels: []string{},
			Data: styles.RenderedSource{pairfiles.DefaultStyle: {PairCount: pairCount, RenderPairs: func(size int) *dataset.Pairs {
				return synthetic.NewStudio(1, 0).RenderPairs(pairCount, size)
			}}},
			Group: group, Observer: client.NopObserver{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			ReportBacklog: func(time.Duration) {}, OnChange: func() {}, SetUplinkLimit: func(int) error { return nil },
		})
		require.NoError(t, err)
		group.StartLoop(engine.Run)
		t.Cleanup(func() {
			group.Stop()
			group.Wait()
			engine.Close()
		})
		f := &externalFixture{engine, t, make(chan *Result, 1)}
		f.enableModel(externalModelName)
		go func() {
			job := &scheduler.Job{Kind: scheduler.KindHead, Model: externalModelName, Pool: externalModelName, Mix: 1}
			result, _ := f.Train(t.Context(), Request{Job: job, BuildTask: func(bool) (*apiv1.TrainingTask, error) {
				return &apiv1.TrainingTask{Head: &apiv1.HeadTask{Shared: []float32{0}}}, nil
			}})
			f.results <- result
		}()
		test(t, f)
	})
}

func (f *externalFixture) enableModel(name string) {
	newTensor := func(name string, kind apiv1.TensorKind) *apiv1.Tensor {
		return &apiv1.Tensor{Name: name, Kind: kind, FractionBits: 16, MaxDeltaNorm: 1 << 24, QuantizerStepPermille: 10}
	}
	_, err := f.EnableModel(name, func() (*apiv1.Model, error) {
		return model.NewModel(&apiv1.Manifest{
			Name: name, RoundTimeoutMs: 60_000,
			Tensors: []*apiv1.Tensor{
				newTensor("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED), newTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER),
			},
			Phases: []*apiv1.Phase{{RoundCount: 1, Tensors: []string{"trunk"}}, {RoundCount: headRoundCount, Tensors: []string{"head"}}},
		}, []float32{0}, []float32{0})
	})
	require.NoError(f.t, err)
}

// acquireLease returns nil if no task arrives in a minute.
func (f *externalFixture) acquireLease() (granted *apiv1.Lease) {
	for end := time.Now().Add(time.Minute); granted == nil && time.Now().Before(end); {
		granted = f.findEntry(externalModelName).external.AcquireLease(f.t.Context(), &apiv1.AcquireTaskRequest{})
	}
	return granted
}

func (f *externalFixture) completeRound(granted *apiv1.Lease, headValue float32) {
	require.NotNil(f.t, granted)
	tensors, err := safetensors.EncodeTensors([]model.NamedTensor{{Name: "head", Values: []float32{headValue}}}, nil)
	require.NoError(f.t, err)
	require.NoError(f.t, f.broker.CompleteLease(trainerHolder, &apiv1.CompleteTaskRequest{LeaseId: granted.GetId(), Tensors: tensors}))
}

func (f *externalFixture) completeRounds(roundCount int, headValue float32) {
	for range roundCount {
		f.completeRound(f.acquireLease(), headValue)
	}
}

func TestUnchangedHeadCountsAsAnException(t *testing.T) {
	for _, failureCount := range []int{1, maxStatefulFailureCount - 1, maxStatefulFailureCount} {
		testWithExternalHead(t, func(t *testing.T, f *externalFixture) {
			f.completeRounds(failureCount*headRoundCount, 0)
			f.completeRounds(headRoundCount, 1)
			require.Equal(t, failureCount == maxStatefulFailureCount, (<-f.results).IsClean)
		})
	}
}

func TestLostLeasesKeepTheLocalState(t *testing.T) {
	testWithExternalHead(t, func(t *testing.T, f *externalFixture) {
		disconnected, cancel := context.WithCancel(t.Context())
		cancel()
		for range 2 * maxStatefulFailureCount {
			f.broker.RenewLease(disconnected, trainerHolder, &apiv1.RenewLeaseRequest{LeaseId: f.acquireLease().GetId()})
		}
		f.completeRounds(headRoundCount, 1)
		require.False(t, (<-f.results).IsClean)
	})
}

func TestPauseStopsAHeadBetweenItsRounds(t *testing.T) {
	for _, isTrainerRestarted := range []bool{false, true} {
		testWithExternalHead(t, func(t *testing.T, f *externalFixture) {
			setPaused := func(isPaused bool) {
				_, err := f.SetLimits(&apiv1.ComputeLimits{IsPaused: &isPaused})
				require.NoError(t, err)
			}
			if granted := f.acquireLease(); isTrainerRestarted {
				f.completeRound(granted, 1)
				time.Sleep(time.Minute)
				setPaused(true)
			} else {
				setPaused(true)
				f.completeRound(granted, 1)
			}
			require.Nil(t, f.acquireLease())
			setPaused(false)
			granted := f.acquireLease()
			require.EqualValues(t, 1, granted.GetTask().GetRound().GetRowCount())
			f.completeRound(granted, 1)
			f.completeRounds(headRoundCount-2, 1)
			require.NotNil(t, <-f.results)
		})
	}
}

func TestDrawingSlotsAreBoundedPerModel(t *testing.T) {
	testWithExternalHead(t, func(t *testing.T, f *externalFixture) {
		f.enableModel("other")
		acquireSlot := func(modelName string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := f.AcquireDrawingSlot(ctx, modelName)
			return err
		}
		require.NoError(t, errors.Join(acquireSlot(externalModelName), acquireSlot(externalModelName)))
		require.ErrorIs(t, acquireSlot(externalModelName), context.DeadlineExceeded)
		require.NoError(t, acquireSlot("other"))
	})
}

func TestAbortedTaskPassesItsFailuresToTheNextOneOfItsMix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f *fixture
		var delay Delay
		var abortTask context.CancelFunc
		attemptCount := 0
		// Each task fails once, and is aborted in its second attempt. The last task succeeds instead.
		f = startEngine(t, t.TempDir(), nil, func(context.Context) error {
			if attemptCount++; attemptCount >= 2*reportedFailureCount {
				delay = f.ExplainDelay(7, extraModelName, "")
				return nil
			} else if attemptCount%2 == 0 {
				abortTask()
			}
			return errors.New("out of memory")
		})
		for range reportedFailureCount {
			var ctx context.Context
			ctx, abortTask = context.WithCancel(t.Context())
			job := &scheduler.Job{Kind: scheduler.KindGenerator, Model: extraModelName, Mix: 7}
			_, _ = f.Train(ctx, Request{Job: job, BuildTask: func(bool) (*apiv1.TrainingTask, error) {
				return &apiv1.TrainingTask{Generator: &apiv1.GeneratorTask{}}, nil
			}})
			f.RemoveJob(job)
			abortTask()
		}
		require.Contains(t, delay.Detail, "out of memory")
	})
}
