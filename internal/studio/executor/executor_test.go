package executor

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/training"
)

const pretrainCPUTime = 10 * time.Millisecond

// spinningTrainer panics in every method but Pretrain.
type spinningTrainer struct{ training.Trainer }

func (spinningTrainer) Pretrain(context.Context, uint64) ([]byte, error) {
	for start := readThreadCPUTime(); readThreadCPUTime()-start < pretrainCPUTime; {
		continue
	}
	return []byte("base"), nil
}

func newLocal(slowdown float64) *Local {
	return &Local{Slowdown: slowdown, FindTrainer: func(string) (training.Trainer, error) { return spinningTrainer{}, nil }}
}

func TestSlowdownHoldsSlotForMultipleOfCPUTime(t *testing.T) {
	start := time.Now()
	result, cpuTime, err := newLocal(5).Execute(t.Context(), &apiv1.TrainingTask{}, nil)
	require.NoError(t, err)
	require.Equal(t, "base", string(result.GetBase()))
	require.GreaterOrEqual(t, cpuTime, pretrainCPUTime)
	require.GreaterOrEqual(t, time.Since(start), 5*cpuTime)
}

func TestTrainerPanicBecomesError(t *testing.T) {
	_, _, err := newLocal(0).Execute(t.Context(), &apiv1.TrainingTask{Model: "m", Round: &apiv1.RoundTask{}}, nil)
	require.ErrorContains(t, err, `trainer of model "m" panicked`)
}

// yieldingTrainer yields once, and then acts as spinningTrainer.
type yieldingTrainer struct{ spinningTrainer }

func (y yieldingTrainer) Pretrain(ctx context.Context, seed uint64) ([]byte, error) {
	if err := training.Yield(ctx); err != nil {
		return nil, err
	}
	return y.spinningTrainer.Pretrain(ctx, seed)
}

func TestPreemptedTaskLendsItsSlotAndIsNotCreditedThatTime(t *testing.T) {
	const slowdown = 3
	slots := NewSlots(&Local{Slowdown: slowdown, FindTrainer: func(string) (training.Trainer, error) { return yieldingTrainer{}, nil }}, 1)
	var urgentCPUTime time.Duration
	ctx := WithPreemption(t.Context(), Preemption{
		Release: func() bool { return urgentCPUTime == 0 },
		Resume: func() (err error) {
			var urgent sync.WaitGroup
			urgent.Go(func() { _, urgentCPUTime, err = slots.Execute(t.Context(), &apiv1.TrainingTask{}, nil) })
			urgent.Wait()
			return err
		},
	})
	start := time.Now()
	_, cpuTime, err := slots.Execute(ctx, &apiv1.TrainingTask{}, nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, urgentCPUTime, pretrainCPUTime)
	require.GreaterOrEqual(t, time.Since(start), slowdown*(cpuTime+urgentCPUTime))
	require.Len(t, slots.free, 1)
}

func TestTaskCancelledWhilePreemptedReleasesItsSlotOnce(t *testing.T) {
	slots := NewSlots(&Local{FindTrainer: func(string) (training.Trainer, error) { return yieldingTrainer{}, nil }}, 2)
	<-slots.free
	ctx := WithPreemption(t.Context(), Preemption{Release: func() bool { return true }, Resume: func() error { return context.Canceled }})
	_, _, err := slots.Execute(ctx, &apiv1.TrainingTask{}, nil)
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, slots.free, 1)
}
