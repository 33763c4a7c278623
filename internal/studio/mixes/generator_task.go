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
	"github.com/sketchmix/sketchmix/internal/studio/partners"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// generatorTrainer turns the final version of a mix into its generator.
type generatorTrainer struct {
	config   *Config
	partners *partners.Learner
}

func newGeneratorTrainer(config *Config) *generatorTrainer {
	return &generatorTrainer{config: config, partners: partners.NewLearner(partners.Config{
		Directory: partners.GetDirectory(config.Home), Coordinator: config.Client, Trainer: config.Compute,
		OpenHead: config.Keyring.OpenDepositHead, AreSourcesIntact: config.Compute.Styles.AreSourcesIntact, Logger: config.Logger,
		DeriveAncestryDigest: config.Keyring.DeriveAncestryDigest,
	})}
}

// generatorInputs is a copy of what a generator is trained on.
type generatorInputs struct {
	record *storepb.MixRecord
	codec  Codec
	shared []float32
	// plan and receipt, that of the version, are set in a mix of deposits, which has no heads and no rows.
	plan    *model.Layout
	receipt *apiv1.Receipt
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
	if spec.UsesDeposits() {
		inputs.plan, inputs.receipt = plan, weights.EncodeCheckpoint().GetReceipt()
		return inputs
	}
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

const problemPoorTeacher = "the partner's own training on its drawings was poor; its owner can see why"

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

func (t *generatorTrainer) openHead(inputs generatorInputs, memberIndex int) (model.Head, error) {
	if inputs.sealedHeads[memberIndex] == nil {
		return model.Head{}, errHeadMissing
	}
	plaintext, isFinal, err := t.config.Keyring.OpenHead(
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
func (t *generatorTrainer) openMembers(inputs generatorInputs) (styles []*apiv1.GeneratorStyle, rows [][]float32, err error) {
	spec := inputs.record.GetMix().GetSpec()
	if IsBlendLost(inputs.record) {
		return nil, nil, headError{t.config.Studio, sealing.ErrKeyMissing}
	}
	isRequesterPrivate := inputs.record.GetMix().GetStatus().GetMembers()[0].GetIsPrivate()
	for i, style := range listGeneratorStyles(inputs.record) {
		var head model.Head
		var err error
		memberIndex := spec.FindMember(style.GetStudio())
		switch isFurtherOwnStyle := i > 0 && memberIndex == 0; {
		case isFurtherOwnStyle || IsLocal(spec) || spec.UsesDeposits() || (i == 0 && (inputs.isPreview || isRequesterPrivate)):
		case inputs.sealedHeads != nil:
			head, err = t.openHead(inputs, memberIndex)
		default:
			head.Weights = inputs.rows[memberIndex]
		}
		if i > 0 && len(head.Weights) > 0 && slices.Equal(head.Weights, inputs.initialRow) {
			err = errors.New("it is untrained")
		}
		if memberIndex > 0 && inputs.hasNoHeads {
			style.QualityProblem = "the model has no per-member head, so a generator cannot tell this style from the others"
		} else if head.IsTeacherPoor {
			style.QualityProblem = problemPoorTeacher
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

// learnPartners returns what a mix of deposits has learned of each of styles, which it annotates. Any other entry is empty.
func (t *generatorTrainer) learnPartners(ctx context.Context, kind scheduler.Kind, inputs generatorInputs, styles []*apiv1.GeneratorStyle,
	reportPreview func(*storepb.Generator, float64),
) ([]partners.Style, error) {
	mix, learned := RevealOwnStyle(inputs.record), make([]partners.Style, len(styles))
	if !mix.GetSpec().UsesDeposits() {
		return learned, nil
	}
	if !t.config.Keyring.CanOpenHeads(mix.GetSpec()) {
		return nil, headError{t.config.Studio, sealing.ErrKeyMissing}
	}
	task := partners.Task{Mix: mix, Layout: inputs.plan, Receipt: inputs.receipt, Shared: inputs.shared, Kind: kind}
	if reportPreview != nil {
		task.ReportProgress = func(completedFraction float64) { reportPreview(nil, completedFraction) }
	}
	members, err := t.partners.LearnPartners(ctx, task)
	if err != nil {
		return nil, convertUnusableError(err)
	}
	for i, style := range styles {
		if member := members[mix.GetSpec().FindMember(style.GetStudio())]; member != nil {
			if learned[i], style.OriginMix = *member, member.OriginMix; member.IsTeacherPoor {
				style.QualityProblem = problemPoorTeacher
			}
		}
	}
	return learned, nil
}

func convertUnusableError(err error) error {
	if unusable, isUnusable := errors.AsType[partners.UnusableError](err); isUnusable {
		return headError{unusable.Studio, unusable.Cause}
	}
	return err
}

// trainGenerator returns a generator without storing it. reportPreview may be nil.
func (t *generatorTrainer) trainGenerator(ctx context.Context, kind scheduler.Kind, inputs generatorInputs,
	reportPreview func(preview *storepb.Generator, completedFraction float64),
) (*storepb.Generator, *compute.Result, error) {
	styles, rows, err := t.openMembers(inputs)
	if err != nil {
		return nil, nil, err
	}
	mix := inputs.record.GetMix()
	learned, err := t.learnPartners(ctx, kind, inputs, styles, reportPreview)
	if err != nil {
		return nil, nil, err
	}
	modelName := mix.GetSpec().GetRequest().GetModel()
	request := compute.Request{
		Job: scheduler.NewGeneratorJob(mix, t.config.Compute.GetPool(modelName)), Style: styles[0].GetStyle(),
		StateSources: inputs.training.sources, CheckResult: checkGeneratorResult,
	}
	request.Job.Kind = kind
	defer t.config.Compute.RemoveJob(request.Job)
	for _, style := range styles[1:] {
		if style.GetStudio() == t.config.Studio {
			request.ExtraStyles = append(request.ExtraStyles, style.GetStyle())
		}
	}
	request.BuildTask = func(isClean bool) (*apiv1.TrainingTask, error) {
		if isClean && mix.GetSpec().UsesDeposits() {
			return nil, errors.New("the partners' generators cannot be assembled, so they are learned again")
		}
		task := &apiv1.GeneratorTask{
			Model: modelName, MixSeed: mix.GetSpec().GetSeed(), Seed: rand.Uint64(), Shared: inputs.shared,
			Members: listMembers(styles), IsPreview: inputs.isPreview,
		}
		for i, member := range task.GetMembers() {
			member.Row, member.Partner = rows[i], learned[i].Result
		}
		if !isClean && !t.config.Compute.UsesDeposits(modelName) {
			task.LocalState = inputs.training.localState
			t.addWarmStarts(task, mix, styles)
		}
		return &apiv1.TrainingTask{Generator: task}, nil
	}
	info := &apiv1.GeneratorInfo{Version: mix.GetStatus().GetVersion(), Styles: styles, ReplacementCount: mix.GetStatus().CountReplacedDeposits()}
	if reportPreview != nil {
		request.ReportProgress = func(progress *apiv1.GeneratorResult) {
			reportPreview(&storepb.Generator{Info: info, Generator: progress.GetGenerator()}, progress.GetCompletedFraction())
		}
	}
	result, err := t.config.Compute.Train(ctx, request)
	if err == nil && kind == scheduler.KindRecovery && mix.GetSpec().UsesDeposits() {
		err = convertUnusableError(t.partners.CheckDeposits(ctx, partners.Task{Mix: mix, Receipt: inputs.receipt}))
	}
	if err != nil {
		return nil, nil, err
	}
	for _, style := range learned {
		result.CPUTime, result.ExtraSources = result.CPUTime+style.CPUTime, append(result.ExtraSources, style.Sources...)
	}
	return &storepb.Generator{
		Info:      t.describeResult(info, result),
		Generator: result.Output.GetGenerator().GetGenerator(),
	}, result, nil
}

// describeResult returns a copy of info with the quality verdict and the revisions of the studio's own styles.
func (t *generatorTrainer) describeResult(info *apiv1.GeneratorInfo, result *compute.Result) *apiv1.GeneratorInfo {
	info = proto.CloneOf(info)
	info.IsConverged = result.Output.GetGenerator().GetIsConverged()
	for i, trained := range result.Output.GetGenerator().GetStyles() {
		style := info.GetStyles()[i]
		style.HeldOutError = trained.GetHeldOutError()
		style.QualityProblem = cmp.Or(style.GetQualityProblem(), trained.GetQualityProblem())
		info.IsConverged = info.GetIsConverged() && style.GetQualityProblem() == ""
		if style.GetStudio() == t.config.Studio {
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
