package compute

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

func TestAbortedTaskIsAProblemUntilItsMixSucceedsOrEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var abortTask context.CancelFunc
		remainingFailureCount := 0
		f := startEngine(t, t.TempDir(), nil, func(context.Context) error {
			if remainingFailureCount--; remainingFailureCount < 0 {
				return nil
			} else if remainingFailureCount == 0 {
				abortTask()
			}
			return errors.New("out of memory")
		})
		modelsByMix := map[uint64]string{7: extraModelName}
		require.Equal(t, []Problem{{Source: "model/" + extraModelName}}, f.ListProblems(nil, modelsByMix), "unknown before any task")
		failAndAbortTask := func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			abortTask, remainingFailureCount = cancel, reportedFailureCount+1
			job := &scheduler.Job{Kind: scheduler.KindGenerator, Model: extraModelName, Mix: 7}
			defer f.RemoveJob(job)
			_, err := f.Train(ctx, Request{Job: job, BuildTask: func(bool) (*apiv1.TrainingTask, error) {
				return &apiv1.TrainingTask{Generator: &apiv1.GeneratorTask{}}, nil
			}})
			require.ErrorIs(t, err, context.Canceled)
			require.Contains(t, f.ListProblems(nil, modelsByMix)[0].Message, "out of memory")
			require.Zero(t, f.ExplainDelay(7, extraModelName, ""))
		}
		failAndAbortTask()
		_, err := f.trainMix(t, 7, nil)
		require.NoError(t, err)
		require.Empty(t, f.ListProblems(nil, modelsByMix))
		failAndAbortTask()
		require.Empty(t, f.ListProblems(nil, nil))
	})
}

func TestTaskThatRefusesACleanAttemptIsTrainedInTheNextCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remainingFailureCount := 0
		f := startEngine(t, t.TempDir(), nil, func(context.Context) error {
			if remainingFailureCount--; remainingFailureCount < 0 {
				return nil
			}
			return errors.New("out of memory")
		})
		errNeedsState := errors.New("the task needs its state")
		trainTask := func() error {
			job := &scheduler.Job{Kind: scheduler.KindGenerator, Model: extraModelName, Mix: 7}
			defer f.RemoveJob(job)
			_, err := f.Train(t.Context(), Request{Job: job, BuildTask: func(isClean bool) (*apiv1.TrainingTask, error) {
				if isClean {
					return nil, errNeedsState
				}
				return &apiv1.TrainingTask{Generator: &apiv1.GeneratorTask{}}, nil
			}})
			return err
		}
		remainingFailureCount = maxStatefulFailureCount
		require.ErrorIs(t, trainTask(), errNeedsState)
		require.NoError(t, trainTask())
	})
}
