package compute

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions/decisionstest"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

const extraModelName = "extra"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is an engine in a synctest bubble, with one model whose generator tasks call runTask.
type fixture struct {
	training.StyleTrainer
	*Engine
	runTask     func(context.Context) error
	stopEngine  func()
	uplinkLimit atomic.Int64
}

func (f *fixture) TrainGenerator(
	ctx context.Context, _ *apiv1.GeneratorTask, _ func(*apiv1.GeneratorResult),
) (*apiv1.GeneratorResult, error) {
	return nil, f.runTask(ctx)
}

func startEngine(t *testing.T, home string, limits *apiv1.ComputeLimits, runTask func(context.Context) error) *fixture {
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	f, group := &fixture{runTask: runTask}, lifecycle.NewGroup()
	extra := training.Model{
		Definition: gan.ListDefinitions()[0], NewTrainer: func([]byte) (training.StyleTrainer, error) { return f, nil },
	}
	tables, err := records.Open(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	f.Engine, err = Open(Config{
		Decisions: decisionstest.NewCoordinator().OpenLog(t, records.NewInMemory()),
		Home:      home, Records: tables, Limits: limits, MaxScanInterval: time.Minute,
		Group: group, Observer: client.NopObserver{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		FindExtraModel: func(string) (training.Model, bool) { return extra, true },
		ReportBacklog:  func(time.Duration) {}, OnChange: func() {},
		SetUplinkLimit: func(bytesPerSecond int) error {
			f.uplinkLimit.Store(int64(bytesPerSecond))
			return nil
		},
	})
	require.NoError(t, err)
	group.StartLoop(f.Run)
	f.stopEngine = sync.OnceFunc(func() {
		group.Stop()
		group.Wait()
		f.Close()
		require.NoError(t, tables.Close())
	})
	t.Cleanup(f.stopEngine)
	return f
}

func (f *fixture) trainMix(t *testing.T, mix uint64, checkResult func(*Result) error) (*Result, error) {
	job := &scheduler.Job{Kind: scheduler.KindGenerator, Model: extraModelName, Mix: mix}
	defer f.RemoveJob(job)
	return f.Train(t.Context(), Request{Job: job, CheckResult: checkResult, BuildTask: func(bool) (*apiv1.TrainingTask, error) {
		return &apiv1.TrainingTask{Generator: &apiv1.GeneratorTask{}}, nil
	}})
}

func (f *fixture) setLimits(t *testing.T, change *apiv1.ComputeLimits) {
	_, err := f.SetLimits(change)
	require.NoError(t, err)
}

func TestFailingTaskBacksOffIsReportedAndResumes(t *testing.T) {
	for outage, isStateDropped := range map[time.Duration]bool{2 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			end, attemptCount := time.Now().Add(outage), 0
			var f *fixture
			var delay Delay
			f = startEngine(t, t.TempDir(), nil, func(context.Context) error {
				if attemptCount++; time.Now().Before(end) {
					return errors.New("cannot open secret.png")
				}
				delay = f.ExplainDelay(7, extraModelName, "")
				return nil
			})
			result, err := f.trainMix(t, 7, nil)
			require.NoError(t, err)
			require.Equal(t, isStateDropped, result.IsClean)
			require.LessOrEqual(t, time.Since(end), min(outage, maxRetryDelay))
			require.Less(t, attemptCount, 10+int(outage/maxRetryDelay))
			require.Contains(t, delay.Detail, "secret.png")
			require.NotContains(t, delay.Reason, "secret.png")
			require.Zero(t, f.ExplainDelay(7, extraModelName, ""))
		})
	}
}

func TestRejectedResultIsRetriedWithoutItsState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cleanFlags []bool
		_, err := startEngine(t, t.TempDir(), nil, training.Yield).trainMix(t, 1, func(result *Result) error {
			if cleanFlags = append(cleanFlags, result.IsClean); len(cleanFlags) == 1 {
				return errors.New("not finite")
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, cleanFlags)
	})
}

func TestRunningWorkObeysTheLimitsWhichSurviveARestart(t *testing.T) {
	for _, isImport := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const stepDuration = time.Minute
			var threadCount atomic.Int32
			runSteps := func(ctx context.Context) error {
				return training.RunParallel(ctx, 1<<30, func(ctx context.Context, _ int) error {
					threadCount.Add(1)
					_ = clock.Sleep(ctx, stepDuration)
					threadCount.Add(-1)
					return training.Yield(ctx)
				})
			}
			requireThreadsAfter := func(duration time.Duration, expected int32) {
				t.Helper()
				time.Sleep(duration + time.Second)
				synctest.Wait()
				require.Equal(t, expected, threadCount.Load())
			}
			home := t.TempDir()
			f := startEngine(t, home, &apiv1.ComputeLimits{SlotCount: new(uint32(3))}, runSteps)
			go func() {
				if isImport {
					_ = f.runBackgroundWork(t.Context(), apiv1.TaskImport, nil, runSteps)
				} else {
					_, _ = f.trainMix(t, 1, nil)
				}
			}()
			requireThreadsAfter(0, 3)
			f.setLimits(t, &apiv1.ComputeLimits{IsPaused: new(true)})
			requireThreadsAfter(stepDuration, 0)
			require.Contains(t, f.ExplainDelay(1, extraModelName, "").Reason, "paused")
			hours := time.Now().Add(10*time.Minute).Format("15:04-") + time.Now().Add(20*time.Minute).Format("15:04")
			f.setLimits(t, &apiv1.ComputeLimits{IsPaused: new(false), ActiveHours: &hours, MaxUplinkKbps: new(uint32(800))})
			requireThreadsAfter(5*time.Minute, 0)
			requireThreadsAfter(6*time.Minute, 3)
			f.setLimits(t, &apiv1.ComputeLimits{SlotCount: new(uint32(1))})
			requireThreadsAfter(stepDuration, 1)
			requireThreadsAfter(10*time.Minute, 0)
			_, err := f.SetLimits(&apiv1.ComputeLimits{SlotCount: new(uint32(0))})
			require.ErrorContains(t, err, "expected 1 to")

			f.stopEngine()
			restarted := startEngine(t, home, nil, nil)
			require.Equal(t, f.GetLimits().String(), restarted.GetLimits().String())
			require.EqualValues(t, 100_000, restarted.uplinkLimit.Load())
		})
	}
}

func TestAwaitedOneTimeTrainingPreemptsAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startEngine(t, t.TempDir(), &apiv1.ComputeLimits{SlotCount: new(uint32(1))}, nil)
		var isAwaited [2]atomic.Bool
		var stepCounts [2]atomic.Int32
		for index := range stepCounts {
			go func() {
				_ = f.runBackgroundWork(t.Context(), apiv1.TaskPretrain, isAwaited[index].Load, func(ctx context.Context) error {
					for clock.Sleep(ctx, time.Second) == nil && training.Yield(ctx) == nil {
						stepCounts[index].Add(1)
					}
					return nil
				})
			}()
			time.Sleep(10 * time.Second)
		}
		require.Zero(t, stepCounts[1].Load())
		isAwaited[1].Store(true)
		time.Sleep(time.Minute)
		require.InDelta(t, 20, stepCounts[0].Load(), 2)
		require.InDelta(t, 60, stepCounts[1].Load(), 2)
	})
}

func TestTaskCancelledWhilePreemptedReleasesItsSlotOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startEngine(t, t.TempDir(), &apiv1.ComputeLimits{SlotCount: new(uint32(2))}, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := f.runBackgroundWork(ctx, apiv1.TaskImport, nil, func(ctx context.Context) error {
			_, err := f.SetLimits(&apiv1.ComputeLimits{IsPaused: new(true)})
			return errors.Join(err, training.Yield(ctx))
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		f.setLimits(t, &apiv1.ComputeLimits{IsPaused: new(false)})
		startTime := time.Now()
		require.NoError(t, f.runBackgroundWork(t.Context(), apiv1.TaskImport, nil, func(ctx context.Context) error {
			return training.RunParallel(ctx, 6, func(ctx context.Context, _ int) error { return clock.Sleep(ctx, time.Second) })
		}))
		require.Equal(t, 3*time.Second, time.Since(startTime), "6 steps in 2 slots")
	})
}

func TestLaterOfOwnersLimitAndStartSettingWins(t *testing.T) {
	home := t.TempDir()
	restartEngine := func(slotCount uint32, change *apiv1.ComputeLimits) uint32 {
		f := startEngine(t, home, &apiv1.ComputeLimits{SlotCount: &slotCount}, nil)
		defer f.stopEngine()
		if change != nil {
			f.setLimits(t, change)
		}
		return f.GetLimits().GetSlotCount()
	}
	require.EqualValues(t, 2, restartEngine(4, &apiv1.ComputeLimits{SlotCount: new(uint32(2))}))
	require.EqualValues(t, 2, restartEngine(4, nil))
	require.EqualValues(t, 3, restartEngine(3, nil))
	require.EqualValues(t, 4, restartEngine(4, nil))
}
