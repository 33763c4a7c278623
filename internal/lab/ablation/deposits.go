package ablation

import (
	"context"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
)

// TransmitDeposit returns deposit as a requester receives it, and the size of its payloads.
func TransmitDeposit(layout *model.Layout, deposit training.Deposit) (received training.Deposit, sizeBytes int, err error) {
	delta, err := layout.EncodeDeposit(deposit.Trunk, apiv1.MaxBudgetBytes)
	if err != nil {
		return received, 0, err
	}
	encodedHead, err := layout.EncodeHead(model.Head{Weights: deposit.Head, IsTeacherPoor: deposit.IsTeacherPoor}, apiv1.MaxBudgetBytes)
	if err != nil {
		return received, 0, err
	}
	head, err := layout.DecodeHead(encodedHead)
	if err != nil {
		return received, 0, err
	}
	trunk, err := layout.DecodeDeposit(delta)
	return training.Deposit{Trunk: trunk, Head: head.Weights, IsTeacherPoor: head.IsTeacherPoor}, len(delta) + len(encodedHead), err
}

// averageDeposits returns the trunk of a version of the studios' deposits, or the initial one if there is no studio.
func (m *Mix) averageDeposits(studios []*Studio) ([]float32, error) {
	c, err := m.newCoordinator()
	if err != nil {
		return nil, err
	}
	payloads := make([][]byte, len(studios))
	for index, studio := range studios {
		if payloads[index], err = c.layout.EncodeDeposit(studio.trainer.GetDeposit().Trunk, apiv1.MaxBudgetBytes); err != nil {
			return nil, err
		}
	}
	if len(payloads) > 0 {
		err = m.commitRound(c, payloads)
	}
	return c.weights.GetShared(), err
}

// listAveragedStudios returns the studios from whose average the generator of partner learns.
func (m *Mix) listAveragedStudios(partner int) (studios []*Studio) {
	switch {
	case m.ZeroesDeltas:
		return nil
	case m.IsUnaveraged:
		return m.Studios[partner : partner+1]
	case m.OmitsOwnDelta:
		return slices.Delete(slices.Clone(m.Studios), partner, partner+1)
	}
	return m.Studios
}

// runWithDeposits is Run for a model with deposits.
func (m *Mix) runWithDeposits(ctx context.Context) (*gan.Generator, []*apiv1.StyleResult, error) {
	var members []training.Member
	for index, style := range m.createGeneratorTask().GetMembers() {
		member := training.Member{MemberStyle: style}
		if !m.IsSupervised {
			if err := m.learnMember(ctx, index, &member); err != nil {
				return nil, nil, err
			}
		}
		members = append(members, member)
	}
	defer executor.StartCPUTimer(&m.RequesterTime)()
	result, err := m.Studios[0].trainer.AssembleGenerator(ctx, members)
	if err != nil {
		return nil, nil, err
	}
	generator, err := gan.LoadGenerator(result.GetGenerator())
	return generator, result.GetStyles(), err
}

// learnMember uploads the deposit of member index, and replaces a partner's base with what the requester learns of it.
func (m *Mix) learnMember(ctx context.Context, index int, member *training.Member) error {
	c, err := m.newCoordinator()
	if err != nil {
		return err
	}
	deposit, sizeBytes, err := TransmitDeposit(c.layout, m.Studios[index].trainer.GetDeposit())
	if m.UploadBytes += sizeBytes; err != nil || index == 0 {
		return err
	}
	requester, task := m.Studios[0], training.PartnerTask{Seed: m.Seed<<8 + uint64(index), Deposit: deposit}
	if m.ReusesGenerators {
		if task.Average, err = m.averageDeposits([]*Studio{requester, m.Studios[index]}); err != nil {
			return err
		}
		earlier, err := requester.trainer.LearnPartner(ctx, task)
		if err != nil {
			return err
		}
		task.KeptGenerator, task.Seed = earlier.Generator, ^task.Seed
	}
	if task.Average, err = m.averageDeposits(m.listAveragedStudios(index)); err != nil {
		return err
	}
	defer executor.StartCPUTimer(&m.RequesterTime)()
	member.Base = nil
	member.Partner, err = requester.trainer.LearnPartner(ctx, task)
	return err
}
