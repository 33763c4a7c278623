package mixes

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// deliverGenerator stores the generator of the final version and the current members, and then completes the mix.
func (m *liveMix) deliverGenerator(ctx context.Context) error {
	if err := m.waitForWeights(ctx); err != nil {
		return err
	}
	var mix *apiv1.Mix
	var task *apiv1.GeneratorTask
	err := m.runner.runLocked(ctx, func() error {
		mix, task = m.record.GetMix(), buildGeneratorTask(m.record.GetMix(), m.chain.weights)
		m.preview, m.generatorFraction = nil, 0
		return nil
	})
	if err != nil {
		return err
	}
	isStored, err := m.runner.adoptStoredGenerator(ctx, mix)
	if !isStored && err == nil {
		err = m.runner.trainGenerator(ctx, scheduler.KindGenerator, mix, task, func(progress *apiv1.GeneratorResult) { m.setPreview(ctx, mix, progress) })
	}
	if err != nil {
		return err
	}
	request := &apiv1.CompleteMixRequest{Mix: m.spec.GetNumber(), Version: mix.GetStatus().GetVersion(), MemberCount: uint32(len(task.GetMembers()))}
	ended, err := lifecycle.CallWithRetry(ctx, func() (*apiv1.Mix, error) { return m.runner.client.CompleteMix(ctx, request) })
	if err != nil {
		// A refusal means that the status has changed. Its event replaces this work.
		m.runner.logger.Debug("mix not completed", "mix", m.spec.GetNumber(), "error", err)
		return nil
	}
	return m.runner.group.CheckStoreError(m.runner.RecordResponse(ended))
}

func (m *liveMix) setPreview(ctx context.Context, mix *apiv1.Mix, progress *apiv1.GeneratorResult) {
	_ = m.runner.runLocked(ctx, func() error {
		if fraction := progress.GetCompletedFraction(); fraction >= 0 && fraction <= 1 {
			m.generatorFraction = fraction
		}
		if len(progress.GetGenerator()) > 0 {
			m.preview = &storepb.Generator{Info: &apiv1.GeneratorInfo{Version: mix.GetStatus().GetVersion(), Styles: listStyles(mix)}, Generator: progress.GetGenerator()}
		}
		m.runner.notifyWatchers(m.spec)
		return nil
	})
}

// listStyles returns the active members, with their weights scaled to sum to 1.
func listStyles(mix *apiv1.Mix) []*apiv1.GeneratorStyle {
	var styles []*apiv1.GeneratorStyle
	total := 0.0
	for i, share := range mix.GetSpec().GetRequest().GetCohort() {
		if mix.GetStatus().GetMembers()[i].IsActive() {
			styles = append(styles, &apiv1.GeneratorStyle{Studio: share.GetStudio(), Weight: float64(share.GetWeightPpm())})
			total += float64(share.GetWeightPpm())
		}
	}
	for _, style := range styles {
		style.Weight /= total
	}
	return styles
}

// buildGeneratorTask fills the fields that come from the mix. weights is nil for a synthetic model.
func buildGeneratorTask(mix *apiv1.Mix, weights *model.Weights) *apiv1.GeneratorTask {
	spec := mix.GetSpec()
	task := &apiv1.GeneratorTask{Model: spec.GetRequest().GetModel(), MixSeed: spec.GetSeed()}
	for _, style := range listStyles(mix) {
		task.Members = append(task.Members, &apiv1.MemberStyle{Studio: style.GetStudio(), Weight: style.GetWeight()})
	}
	if weights != nil {
		task.Shared = weights.GetShared()
		for _, member := range task.GetMembers() {
			member.Row = weights.GetRow(spec.FindMember(member.GetStudio()))
		}
	}
	return task
}

// isGeneratorCurrent reports whether a generator was trained for this version and these members.
func isGeneratorCurrent(info *apiv1.GeneratorInfo, status *apiv1.MixStatus) bool {
	return info != nil && info.GetVersion() == status.GetVersion() && len(info.GetStyles()) == status.CountActiveMembers()
}

// adoptStoredGenerator reports whether the store holds the mix's current generator, and makes the mix's record show it.
func (r *Runner) adoptStoredGenerator(ctx context.Context, mix *apiv1.Mix) (bool, error) {
	stored, err := r.store.GetGenerator(mix.GetSpec().GetNumber())
	if err != nil || !isGeneratorCurrent(stored.GetInfo(), mix.GetStatus()) {
		return false, r.group.CheckStoreError(err)
	}
	return true, r.publishGenerator(ctx, mix.GetSpec().GetNumber(), stored.GetInfo())
}

// trainGenerator trains the mix's generator and stores it durably.
func (r *Runner) trainGenerator(ctx context.Context, kind scheduler.Kind, mix *apiv1.Mix, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult)) error {
	number := mix.GetSpec().GetNumber()
	job := scheduler.NewGeneratorJob(mix, r.compute.GetPool(task.GetModel()))
	job.Kind = kind
	defer r.compute.RemoveJob(job)
	result := &apiv1.GeneratorResult{}
	_, err := r.compute.Train(ctx, compute.Request{
		Job: job, ReportProgress: reportProgress,
		BuildTask: func(isClean bool) (*apiv1.TrainingTask, error) {
			return &apiv1.TrainingTask{Generator: task}, r.group.CheckStoreError(r.prepareGeneratorAttempt(task, isClean))
		},
		CheckResult: func(trained *compute.Result) error {
			if result = trained.Output.GetGenerator(); r.config.IsSynthetic {
				return nil
			}
			if err := validateGeneratorResult(task, result); err != nil {
				return err
			}
			// Stored before the slot is released, so that the next task can start from them.
			return r.group.CheckStoreError(r.storeWarmStarts(task, result))
		},
	})
	if err != nil {
		return err
	}
	info := &apiv1.GeneratorInfo{Version: mix.GetStatus().GetVersion(), Styles: listStyles(mix), IsConverged: result.GetIsConverged()}
	for i, style := range result.GetStyles() {
		info.Styles[i].HeldOutError = style.GetHeldOutError()
	}
	// The check of ctx under the mutex keeps an outdated generator from replacing the current one.
	err = r.runLocked(ctx, func() error {
		return r.store.PutGenerator(&storepb.MixRecord{Mix: mix}, &storepb.Generator{Info: info, Generator: result.GetGenerator()})
	})
	if err != nil {
		return err
	}
	return r.publishGenerator(ctx, number, info)
}

// prepareGeneratorAttempt gives each attempt a new seed. A retry has no warm starts, which may be what diverged.
func (r *Runner) prepareGeneratorAttempt(task *apiv1.GeneratorTask, isClean bool) (err error) {
	task.Seed = rand.Uint64()
	for _, member := range task.GetMembers() {
		if member.WarmStart = nil; !isClean {
			if member.WarmStart, err = r.store.GetWarmStart(task.GetModel(), member.GetStudio()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Runner) storeWarmStarts(task *apiv1.GeneratorTask, result *apiv1.GeneratorResult) (err error) {
	for i, style := range result.GetStyles() {
		err = errors.Join(err, r.store.PutWarmStart(task.GetModel(), task.GetMembers()[i].GetStudio(), style.GetWarmStart()))
	}
	return err
}

func validateGeneratorResult(task *apiv1.GeneratorTask, result *apiv1.GeneratorResult) error {
	if len(result.GetGenerator()) == 0 || len(result.GetStyles()) != len(task.GetMembers()) {
		return fmt.Errorf("the trainer returned a generator of %d bytes with %d styles, expected %d styles",
			len(result.GetGenerator()), len(result.GetStyles()), len(task.GetMembers()))
	}
	for i, style := range result.GetStyles() {
		if value := style.GetHeldOutError(); math.IsNaN(value) || math.IsInf(value, 0) {
			return fmt.Errorf("the generator diverged: held_out_error of %s is %g", task.GetMembers()[i].GetStudio(), value)
		}
	}
	return nil
}

// publishGenerator makes the stored generator durable, and only then visible in the mix's record. It also syncs that
// record: otherwise, after a crash, a mix that was complete could not draw until the coordinator answered.
func (r *Runner) publishGenerator(ctx context.Context, number uint64, info *apiv1.GeneratorInfo) error {
	if err := r.group.CheckStoreError(r.store.Sync()); err != nil {
		return err
	}
	info = proto.CloneOf(info)
	info.DurableUnixMs = time.Now().UnixMilli()
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		if status := record.GetMix().GetStatus(); isGeneratorCurrent(info, status) && !isGeneratorCurrent(record.GetGenerator(), status) {
			record.Generator = info
		}
		return nil
	})
	if err == nil {
		err = r.store.Sync()
	}
	return errors.Join(r.group.CheckStoreError(err), ctx.Err())
}
