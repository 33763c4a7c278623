package executor

import (
	"context"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// runDepositTask is RunTask for a model with deposits.
func runDepositTask(ctx context.Context, trainer training.DepositTrainer, task *apiv1.TrainingTask) (*apiv1.TrainingResult, error) {
	if partner := task.GetPartner(); partner != nil {
		style, err := trainer.LearnPartner(ctx, training.PartnerTask{
			Seed: partner.GetSeed(), Average: partner.GetShared(), KeptGenerator: partner.GetKeptGenerator(),
			Deposit: training.Deposit{Trunk: partner.GetTrunk(), Head: partner.GetHead()},
		})
		if err != nil {
			return nil, err
		}
		return &apiv1.TrainingResult{Partner: &apiv1.PartnerResult{
			Generator: style.Generator, IsReused: style.IsReused, HeldOutError: style.HeldOutError, QualityProblem: style.QualityProblem,
		}}, nil
	}
	if task.GetGenerator() == nil {
		return nil, fmt.Errorf("model %q uses deposits, so it has no rounds", task.GetModel())
	}
	var members []training.Member
	for _, style := range task.GetGenerator().GetMembers() {
		member := training.Member{MemberStyle: style}
		if learned := style.GetPartner(); learned != nil {
			member.Partner = &training.PartnerStyle{
				Generator: learned.GetGenerator(), IsReused: learned.GetIsReused(),
				HeldOutError: learned.GetHeldOutError(), QualityProblem: learned.GetQualityProblem(),
			}
		}
		members = append(members, member)
	}
	generator, err := trainer.AssembleGenerator(ctx, members)
	return &apiv1.TrainingResult{Generator: generator}, err
}
