package training

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Deposit is the discriminator of one revision of a style, which serves any number of mixes. It depends on no other studio.
type Deposit struct {
	// Trunk holds the averaged tensors and Head the per-member ones, each concatenated in manifest order.
	// model.Layout's EncodeDeposit and EncodeHead turn them into payloads.
	Trunk, Head []float32
	// IsTeacherPoor is set if the style's one-time training failed its quality check, which covers the deposit.
	IsTeacherPoor bool
}

// PartnerTask asks a requester for a generator of one partner's style in one mix.
type PartnerTask struct {
	Seed uint64
	// Average is the trunk of the mix's committed version.
	Average []float32
	// Deposit is the partner's, decoded from its payloads. Its trunk is used only to fit its head to Average.
	Deposit Deposit
	// KeptGenerator, if not empty, is a PartnerStyle.Generator of an earlier mix. The caller decides whether consent allows reuse.
	KeptGenerator []byte
}

// PartnerStyle is a generator of one partner's style, verified against one mix's discriminator.
type PartnerStyle struct {
	Generator []byte
	// IsReused is set if Generator is PartnerTask.KeptGenerator. Otherwise this mix's deposits alone have shaped it.
	IsReused bool
	// HeldOutError and QualityProblem are as in apiv1.StyleResult.
	HeldOutError   float64
	QualityProblem string
}

// Member is one style of a mix with deposits.
type Member struct {
	// MemberStyle is as in apiv1.GeneratorTask, without a row or a warm start.
	*apiv1.MemberStyle
	// Partner is nil for a style of the requester.
	Partner *PartnerStyle
}

// DepositTrainer is the StyleTrainer of a model with deposits, and has the same rules of concurrency and cancellation.
type DepositTrainer interface {
	// GetDeposit returns the deposit that Model.Pretrain has trained. Every trainer of one base returns the same values.
	GetDeposit() Deposit
	// LearnPartner fits the partner's head to the average. It returns the kept generator if that was trained for the same deposit,
	// passes the quality verdict against the fitted discriminator, and has about the error that it had when it was trained.
	// Otherwise it trains a new one. Unusable weights of the right count give a QualityProblem, and no error.
	LearnPartner(ctx context.Context, task PartnerTask) (*PartnerStyle, error)
	// AssembleGenerator returns the mix's generator, without training. The first member is the trainer's own style.
	AssembleGenerator(ctx context.Context, members []Member) (*apiv1.GeneratorResult, error)
}
