package gan

import (
	"context"
	"fmt"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// TrainGenerator trains a generator for each partner. The requester's own styles are drawn by their teachers.
func (t *trainer) TrainGenerator(
	ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult),
) (*apiv1.GeneratorResult, error) {
	if err := t.checkModelName(task.GetModel()); err != nil {
		return nil, err
	}
	return t.buildGenerator(ctx, task, reportProgress, func(ctx context.Context, index int, result *apiv1.StyleResult) (drawer, error) {
		return t.learnPartnerStyle(ctx, task, index, result)
	})
}

// partnerSource returns the drawer of the partner with the member index, and sets its quality verdict in result.
type partnerSource func(ctx context.Context, index int, result *apiv1.StyleResult) (drawer, error)

func isOwnStyle(index int, style *apiv1.MemberStyle) bool {
	return index == 0 || len(style.GetBase()) > 0
}

func (t *trainer) buildGenerator(
	ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult), getPartner partnerSource,
) (*apiv1.GeneratorResult, error) {
	members, header := task.GetMembers(), generatorHeader{Model: t.config.Name, BlendVersion: latestBlendVersion}
	for index, style := range members {
		isTeacher := isOwnStyle(index, style)
		header.Members = append(header.Members, member{Label: style.GetLabel(), Weight: style.GetWeight(), IsTeacher: isTeacher})
	}
	if err := header.checkMembers(); err != nil {
		return nil, err
	}
	styles := &styleSet{config: t.config, members: header.Members, preparer: t.base.preparer, drawers: make([]drawer, len(members))}
	result := &apiv1.GeneratorResult{Styles: make([]*apiv1.StyleResult, len(members)), IsConverged: true, CompletedFraction: 1}
	var finishedCount atomic.Int64
	err := training.RunParallel(ctx, len(members), func(ctx context.Context, index int) (err error) {
		if styles.drawers[index], result.Styles[index], err = t.learnStyle(ctx, task, index, &header.Members[index], getPartner); err != nil {
			return fmt.Errorf("style %s: %w", members[index].GetLabel(), err)
		}
		if count := int(finishedCount.Add(1)); reportProgress != nil && index > 0 && count < len(members) {
			reportProgress(&apiv1.GeneratorResult{CompletedFraction: float64(count) / float64(len(members))})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, style := range result.GetStyles() {
		result.IsConverged = result.GetIsConverged() && style.GetQualityProblem() == "" && !task.GetIsPreview()
	}
	result.Generator, err = (&Generator{header: header, styles: styles}).encodeGenerator()
	return result, err
}

// learnStyle returns the drawer and the quality verdict of member index, and completes its entry in the header.
func (t *trainer) learnStyle(
	ctx context.Context, task *apiv1.GeneratorTask, index int, entry *member, getPartner partnerSource,
) (drawer, *apiv1.StyleResult, error) {
	style := task.GetMembers()[index]
	result := &apiv1.StyleResult{Studio: style.GetStudio(), Style: style.GetStyle()}
	if !isOwnStyle(index, style) {
		generator, err := getPartner(ctx, index, result)
		return generator, result, err
	}
	own := t.base
	if index > 0 {
		var err error
		if own, err = t.config.decodeBase(style.GetBase()); err != nil {
			return nil, nil, err
		}
	}
	result.HeldOutError, result.QualityProblem = own.Fit.Error, own.Fit.describeTeacherProblem()
	entry.Proportions = own.Proportions
	return own.teacher, result, nil
}
