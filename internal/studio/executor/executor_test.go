package executor

import (
	"context"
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
