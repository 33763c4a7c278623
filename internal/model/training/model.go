package training

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

// Model is a model that this process can train. Its functions may run concurrently, and do not change their arguments.
type Model struct {
	// Definition must equal the model that the coordinator has registered under the same name.
	Definition *apiv1.Model
	// ImageSize is the width and height of the pairs. Their photos have dataset.GetModelChannelCount(ImageSize) channels.
	ImageSize int
	// Pretrain runs the one-time training of one style. It calls Yield between steps. reportProgress is not nil; the
	// model should call it about once a second, with a checkpoint about every 20 seconds of work.
	Pretrain func(ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask,
		reportProgress func(*apiv1.PretrainProgress)) (*apiv1.PretrainResult, error)
	// IgnoresParent is set if Pretrain does not use PretrainTask.parent_base. A style then neither waits for a parent nor depends on one.
	IgnoresParent bool
	// NewTrainer returns the trainer for a result of Pretrain, which holds all that the mixes need of the style's pairs. The
	// agent keeps the trainer for all mixes of that revision, so it can cache what it derives from base.
	NewTrainer func(base []byte) (StyleTrainer, error)
	// NewDepositTrainer replaces NewTrainer in a model whose mixes average deposits. Exactly one of them is set.
	NewDepositTrainer func(base []byte) (DepositTrainer, error)
}

// GetName returns the name in the model's manifest.
func (m Model) GetName() string { return m.Definition.GetManifest().GetName() }

// StyleTrainer trains one model on one revision of one style. Calls may run concurrently. Each uses one thread except
// through RunParallel, leaves its task unchanged, and returns promptly when ctx is done. A long task calls Yield between steps.
type StyleTrainer interface {
	// TrainRound trains the trunk and the head in local_state for one averaged round.
	TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error)
	// TrainHead returns the studio's head for the task's trunk.
	TrainHead(ctx context.Context, task *apiv1.HeadTask) (*apiv1.HeadResult, error)
	// TrainGenerator trains the requester's generator. If reportProgress is not nil, it receives a few intermediate
	// results, whose generator may be empty. reportProgress is safe for concurrent use.
	TrainGenerator(ctx context.Context, task *apiv1.GeneratorTask,
		reportProgress func(*apiv1.GeneratorResult)) (*apiv1.GeneratorResult, error)
}

// Trainer is the trainer of one base. DepositTrainer is set for a model with deposits, and StyleTrainer for any other.
type Trainer struct {
	StyleTrainer
	DepositTrainer
}

// UsesDeposits reports whether the model's mixes average deposits instead of running live rounds.
func (m Model) UsesDeposits() bool { return m.NewDepositTrainer != nil }

// LoadTrainer calls NewTrainer or NewDepositTrainer.
func (m Model) LoadTrainer(base []byte) (trainer Trainer, err error) {
	if m.UsesDeposits() {
		trainer.DepositTrainer, err = m.NewDepositTrainer(base)
	} else {
		trainer.StyleTrainer, err = m.NewTrainer(base)
	}
	return trainer, err
}
