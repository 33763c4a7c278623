// Package training defines the boundary between a studio's agent and whatever trains for it: the built-in sketch model,
// a workstation on the LAN, an external trainer, or the synthetic load generator.
package training

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Trainer trains one model on one studio's data. Calls may run concurrently. Each uses one thread, leaves its task
// unchanged, and returns promptly when ctx is done. A long task calls Yield between its steps.
type Trainer interface {
	// Pretrain returns the studio's base generator, which later tasks carry in their base field.
	Pretrain(ctx context.Context, seed uint64) ([]byte, error)
	// TrainRound trains the tensors of the task's phase.
	TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error)
	// TrainGenerator trains the requester's generator against the final version. If reportProgress is not nil, it
	// receives a few intermediate results.
	TrainGenerator(ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.GeneratorResult, error)
}
