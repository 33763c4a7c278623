package mixes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// generatorInputs is a copy of what a generator is trained on.
type generatorInputs struct {
	record *storepb.MixRecord
	codec  Codec
	shared []float32
	// sealedHeads in a sealed mix with a per-member phase, and otherwise rows, are by member index. A local mix has neither.
	sealedHeads [][]byte
	rows        [][]float32
	// initialRow is the head of a member that has not trained. Only a sealed mix has it.
	initialRow []float32
	training   trainingState
	isPreview  bool
	// hasNoHeads is set if the mix has partners, and its model has no per-member phase.
	hasNoHeads bool
}

func newGeneratorInputs(record *storepb.MixRecord, plan *model.Layout, codec Codec, weights Weights) generatorInputs {
	inputs, spec := generatorInputs{record: record, codec: codec}, record.GetMix().GetSpec()
	if IsLocal(spec) {
		return inputs
	}
	inputs.shared, inputs.hasNoHeads = weights.GetShared(), !plan.HasRows()
	for index := range spec.GetRequest().GetCohort() {
		if spec.IsSealed() && plan.HasRows() {
			inputs.sealedHeads = append(inputs.sealedHeads, weights.GetHead(index))
			inputs.initialRow = weights.GetRow(index)
		} else {
			inputs.rows = append(inputs.rows, weights.GetRow(index))
		}
	}
	return inputs
}

// errHeadMissing follows a member's departure from the consortium, which deletes its heads.
var errHeadMissing = errors.New("the coordinator no longer has it")

// headError reports a member's head that cannot be used.
type headError struct {
	studio string
	cause  error
}

func (e headError) Error() string {
	return fmt.Sprintf("the head of %s is not usable: %v", e.studio, e.cause)
}

func (r *Runner) openHead(inputs generatorInputs, memberIndex int) (model.Head, error) {
	if inputs.sealedHeads[memberIndex] == nil {
		return model.Head{}, errHeadMissing
	}
	plaintext, isFinal, err := r.config.Keyring.OpenHead(
		inputs.record.GetMix().GetSpec(),
		memberIndex,
		inputs.sealedHeads[memberIndex],
	)
	switch {
	case err != nil || (memberIndex == 0 && len(plaintext) == 0):
		return model.Head{}, err
	case !isFinal && !inputs.isPreview:
		return model.Head{}, errHeadMissing
	}
	return inputs.codec.DecodeHead(plaintext)
}

// openMembers returns the generator's styles and the row of each. A preview omits the partners without a usable head.
func (r *Runner) openMembers(inputs generatorInputs) (styles []*apiv1.GeneratorStyle, rows [][]float32, err error) {
	spec := inputs.record.GetMix().GetSpec()
	if IsBlendLost(inputs.record) {
		return nil, nil, headError{r.studio, sealing.ErrKeyMissing}
	}
	isRequesterPrivate := inputs.record.GetMix().GetStatus().GetMembers()[0].GetIsPrivate()
	for i, style := range listGeneratorStyles(inputs.record) {
		var head model.Head
		var err error
		memberIndex := spec.FindMember(style.GetStudio())
		switch isFurtherOwnStyle := i > 0 && memberIndex == 0; {
		case isFurtherOwnStyle || IsLocal(spec) || (i == 0 && (inputs.isPreview || isRequesterPrivate)):
		case inputs.sealedHeads != nil:
			head, err = r.openHead(inputs, memberIndex)
		default:
			head.Weights = inputs.rows[memberIndex]
		}
		if i > 0 && len(head.Weights) > 0 && slices.Equal(head.Weights, inputs.initialRow) {
			err = errors.New("it is untrained")
		}
		if memberIndex > 0 && inputs.hasNoHeads {
			style.QualityProblem = "the model has no per-member head, so a generator cannot tell this style from the others"
		} else if head.IsTeacherPoor {
			style.QualityProblem = "the partner's own training on its drawings was poor; its owner can see why"
		}
		if err == nil {
			styles, rows = append(styles, style), append(rows, head.Weights)
		} else if !inputs.isPreview {
			return nil, nil, headError{style.GetStudio(), err}
		}
	}
	normalizeWeights(styles)
	return styles, rows, nil
}

func listMembers(styles []*apiv1.GeneratorStyle) (members []*apiv1.MemberStyle) {
	for _, style := range styles {
		members = append(
			members,
			&apiv1.MemberStyle{Studio: style.GetStudio(), Style: style.GetStyle(), Weight: style.GetWeight()},
		)
	}
	return members
}

// trainGenerator returns a generator without storing it. reportPreview may be nil.
func (r *Runner) trainGenerator(ctx context.Context, kind scheduler.Kind, inputs generatorInputs,
	reportPreview func(preview *storepb.Generator, completedFraction float64),
) (*storepb.Generator, *compute.Result, error) {
	styles, rows, err := r.openMembers(inputs)
	if err != nil {
		return nil, nil, err
	}
	mix := inputs.record.GetMix()
	modelName := mix.GetSpec().GetRequest().GetModel()
	request := compute.Request{
		Job: scheduler.NewGeneratorJob(mix, r.compute.GetPool(modelName)), Style: styles[0].GetStyle(),
		StateSources: inputs.training.sources, CheckResult: checkGeneratorResult,
	}
	request.Job.Kind = kind
	defer r.compute.RemoveJob(request.Job)
	for _, style := range styles[1:] {
		if style.GetStudio() == r.studio {
			request.ExtraStyles = append(request.ExtraStyles, style.GetStyle())
		}
	}
	request.BuildTask = func(isClean bool) (*apiv1.TrainingTask, error) {
		task := &apiv1.GeneratorTask{
			Model: modelName, MixSeed: mix.GetSpec().GetSeed(), Seed: rand.Uint64(), Shared: inputs.shared,
			Members: listMembers(styles), IsPreview: inputs.isPreview,
		}
		for i, member := range task.GetMembers() {
			member.Row = rows[i]
		}
		if !isClean {
			task.LocalState = inputs.training.localState
			r.addWarmStarts(task, mix, styles)
		}
		return &apiv1.TrainingTask{Generator: task}, nil
	}
	info := &apiv1.GeneratorInfo{Version: mix.GetStatus().GetVersion(), Styles: styles}
	if reportPreview != nil {
		request.ReportProgress = func(progress *apiv1.GeneratorResult) {
			reportPreview(&storepb.Generator{Info: info, Generator: progress.GetGenerator()}, progress.GetCompletedFraction())
		}
	}
	result, err := r.compute.Train(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	return &storepb.Generator{
		Info:      r.describeResult(info, result),
		Generator: result.Output.GetGenerator().GetGenerator(),
	}, result, nil
}

// describeResult returns a copy of info with the quality verdict and the revisions of the studio's own styles.
func (r *Runner) describeResult(info *apiv1.GeneratorInfo, result *compute.Result) *apiv1.GeneratorInfo {
	info = proto.CloneOf(info)
	info.IsConverged = result.Output.GetGenerator().GetIsConverged()
	for i, trained := range result.Output.GetGenerator().GetStyles() {
		style := info.GetStyles()[i]
		style.HeldOutError = trained.GetHeldOutError()
		style.QualityProblem = cmp.Or(style.GetQualityProblem(), trained.GetQualityProblem())
		info.IsConverged = info.GetIsConverged() && style.GetQualityProblem() == ""
		if style.GetStudio() == r.studio {
			style.Revision = result.Revisions[style.GetStyle()]
		}
	}
	return info
}

func checkGeneratorResult(result *compute.Result) error {
	members, trained := result.Task.GetGenerator().GetMembers(), result.Output.GetGenerator()
	if len(trained.GetGenerator()) == 0 || len(trained.GetStyles()) != len(members) {
		return fmt.Errorf("the trainer returned a generator of %d bytes with %d styles, expected %d styles",
			len(trained.GetGenerator()), len(trained.GetStyles()), len(members))
	}
	for i, style := range trained.GetStyles() {
		if value := style.GetHeldOutError(); math.IsNaN(value) || math.IsInf(value, 0) {
			return fmt.Errorf("the generator diverged: held_out_error of %s is %g", members[i].GetLabel(), value)
		}
	}
	return nil
}
