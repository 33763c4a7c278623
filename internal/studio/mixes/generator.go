package mixes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/span"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func (m *liveMix) collectGeneratorInputs(ctx context.Context) (inputs generatorInputs, err error) {
	if err := m.waitForWeights(ctx); err != nil {
		return inputs, err
	}
	err = m.runner.runLocked(ctx, func() error {
		inputs = newGeneratorInputs(m.record, m.plan, m.codec, m.weights)
		inputs.training, m.generatorFraction = m.training, 0
		return nil
	})
	return inputs, err
}

// ReasonOwnStylesUnsupported is why a mix of an external model cannot have several of the requester's styles.
const ReasonOwnStylesUnsupported = "an external model takes one style from each studio"

// deliverGenerator stores the generator of the final version and the current members, and then completes the mix.
func (m *liveMix) deliverGenerator(ctx context.Context) error {
	start := time.Now()
	inputs, err := m.collectGeneratorInputs(ctx)
	if err != nil {
		return err
	}
	span.Log(m.runner.logger, "version", m.spec.GetNumber(), start)
	if len(inputs.record.GetOwnStyles()) > 1 && m.runner.compute.GetImageSize(m.spec.GetRequest().GetModel()) == 0 {
		return m.dropMember(ctx, m.runner.studio, ReasonOwnStylesUnsupported)
	}
	isStored, err := m.runner.adoptStoredGenerator(inputs.record.GetMix())
	if !isStored && err == nil && slices.ContainsFunc(inputs.record.GetMix().GetStatus().GetMembers(), needsDeposit) {
		return nil // The replacement of the deposit changes the work's key.
	}
	if !isStored && err == nil {
		err = m.waitForUpdates(ctx, inputs.record)
	}
	if !isStored && err == nil {
		err = m.runner.createGenerator(ctx, scheduler.KindGenerator, inputs, func(preview *storepb.Generator, fraction float64) {
			m.setPreview(ctx, preview, fraction)
		})
	}
	if unusable, isHeadError := errors.AsType[headError](err); isHeadError && !errors.Is(unusable.cause, errHeadMissing) {
		// A final head cannot be replaced.
		m.runner.logger.Error("cannot train a generator", "mix", m.spec.GetNumber(), "error", err)
		reason := reasonInvalidHead
		if apiv1.FindRefusal(unusable.cause) != nil {
			reason = reasonDepositEnded
		}
		// A requester cannot drop its last partner. It fails the mix by leaving it.
		if unusable.studio != m.runner.studio && inputs.record.GetMix().GetStatus().CountActiveMembers() <= apiv1.MinCohortSize {
			return m.dropMember(ctx, m.runner.studio, fmt.Sprintf("it cannot learn its last partner %s (%s)", unusable.studio, reason))
		}
		return m.dropMember(ctx, unusable.studio, reason)
	}
	if err != nil {
		return err
	}
	err = m.completeMix(ctx, inputs.record.GetMix().GetStatus())
	if m.spec.UsesDeposits() && apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED {
		// The next attempt asks for each deposit again, and so waits for a replacement or stops reusing a generator.
		if err = m.runner.discardGenerator(ctx, m.spec.GetNumber()); err == nil {
			return m.deliverGenerator(ctx)
		}
	}
	return err
}

// discardGenerator deletes the generator of an unfinished mix, unless ctx has ended.
func (r *Runner) discardGenerator(ctx context.Context, number uint64) error {
	fileMutex := r.getGeneratorMutex(number)
	fileMutex.Lock()
	defer fileMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.Generator = nil
		return nil
	})
	return r.group.CheckStoreError(errors.Join(err, r.store.Sync(), r.store.Generators.DeleteGenerator(number)))
}

// waitForUpdates keeps a refresh from using the studio's previous revisions, which it is meant to replace.
func (m *liveMix) waitForUpdates(ctx context.Context, record *storepb.MixRecord) error {
	if record.GetRepeatedMix() == 0 && !m.spec.GetRequest().GetIsRefresh() {
		return nil
	}
	for _, style := range ListStyles(record) {
		name := style.GetStyle()
		if style.GetStudio() != m.runner.studio {
			continue
		}
		err := m.runner.runLocked(ctx, func() error {
			m.awaitedUpdate = &name
			m.reconcileWorkLocked()
			return nil
		})
		if err = cmp.Or(err, m.runner.compute.Styles.WaitForUpdate(ctx, m.getModelName(), name)); err != nil {
			return err
		}
	}
	return m.runner.runLocked(ctx, func() error {
		m.awaitedUpdate = nil
		m.reconcileWorkLocked()
		return nil
	})
}

// waitForPartnerUpdate is waitForUpdates before a partner's first round, because every round trains its head. The wait runs once and
// outlives ctx, which the mix's own pause can end: restarting it would let further additions prolong it without a bound.
func (m *liveMix) waitForPartnerUpdate(ctx context.Context) error {
	if m.memberIndex == 0 || !m.spec.GetRequest().GetIsRefresh() {
		return nil
	}
	m.partnerUpdateOnce.Do(func() {
		m.runner.mutex.Lock()
		record := m.record
		m.runner.mutex.Unlock()
		m.partnerUpdateDone = make(chan struct{})
		m.runner.group.StartGoroutine(func() {
			// waitForUpdates fails only when m.ctx ends.
			if m.waitForUpdates(m.ctx, record) == nil {
				close(m.partnerUpdateDone)
			}
		})
	})
	return lifecycle.WaitForTrigger(ctx, m.partnerUpdateDone)
}

func (m *liveMix) completeMix(ctx context.Context, status *apiv1.MixStatus) error {
	if IsLocal(m.spec) {
		return m.runner.runLocked(ctx, func() error { return m.runner.endMixLocallyLocked(m, apiv1.MixState_MIX_STATE_COMPLETE, "") })
	}
	request := &apiv1.CompleteMixRequest{
		Mix:         m.spec.GetNumber(),
		Version:     status.GetVersion(),
		MemberCount: uint32(status.CountActiveMembers()),
	}
	m.runner.mutex.Lock()
	request.ComputeMs, request.ReplacementCount = uint64(m.computeTime.Milliseconds()), new(m.record.GetGenerator().GetReplacementCount())
	request.OriginMixes = store.ListOriginMixes(m.record)
	m.runner.mutex.Unlock()
	defer span.Log(m.runner.logger, "completion", m.spec.GetNumber(), time.Now())
	ended, err := lifecycle.CallWithRetry(ctx, func() (*apiv1.Mix, error) { return m.runner.client.CompleteMix(ctx, request) })
	if err != nil {
		return err
	}
	if err = m.runner.RecordResponse(ended); isRejectedMix(err) {
		return err
	}
	return m.runner.group.CheckStoreError(err)
}

// adoptStoredGenerator reports whether the store holds the mix's current generator, and makes the mix's record show it.
func (r *Runner) adoptStoredGenerator(mix *apiv1.Mix) (bool, error) {
	stored, err := r.store.Generators.GetGenerator(mix.GetSpec().GetNumber())
	if err != nil || !isGeneratorCurrent(stored.GetInfo(), mix.GetStatus()) {
		return false, err
	}
	return true, r.publishGenerator(mix.GetSpec().GetNumber(), stored.GetInfo(), nil)
}

// createGenerator trains the mix's generator and stores it durably.
func (r *Runner) createGenerator(ctx context.Context, kind scheduler.Kind, inputs generatorInputs,
	reportPreview func(*storepb.Generator, float64),
) error {
	generator, result, err := r.trainGenerator(ctx, kind, inputs, reportPreview)
	if err != nil {
		return err
	}
	number := inputs.record.GetMix().GetSpec().GetNumber()
	defer span.Log(r.logger, "write", number, time.Now())
	r.mutex.Lock()
	if mix := r.liveMixes[number]; mix != nil {
		mix.computeTime += result.CPUTime
	}
	r.mutex.Unlock()
	fileMutex := r.getGeneratorMutex(number)
	fileMutex.Lock()
	defer fileMutex.Unlock()
	// This check under the lock keeps an outdated generator from replacing the current one.
	if err := ctx.Err(); err != nil {
		return err
	}
	if kind == scheduler.KindRecovery { // The standby may have returned the original during the training.
		if isStored, err := r.adoptStoredGenerator(inputs.record.GetMix()); isStored || err != nil {
			return err
		}
	}
	if err := r.store.Generators.PutGenerator(inputs.record, generator); err != nil {
		return r.group.CheckStoreError(fmt.Errorf("write the generator of mix %d: %w", number, err))
	}
	r.storeWarmStarts(number, result.Output.GetGenerator(), generator.GetInfo())
	return r.publishGenerator(number, generator.GetInfo(), slices.Concat(result.Sources, result.ExtraSources))
}

func (r *Runner) getGeneratorMutex(number uint64) *sync.Mutex {
	return &r.generatorMutexes[number%uint64(len(r.generatorMutexes))]
}

// publishGenerator makes a durable generator visible in the mix's record. It also syncs that record: otherwise, after a
// crash, a mix that was complete could not draw until the coordinator answered.
func (r *Runner) publishGenerator(number uint64, info *apiv1.GeneratorInfo, sources []*apiv1.PairSource) error {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		r.setGenerator(record, info, sources)
		return nil
	})
	return r.group.CheckStoreError(errors.Join(err, r.store.Sync()))
}

// setGenerator adds info to record if it is current, and the generator of record is not.
func (r *Runner) setGenerator(record *storepb.MixRecord, info *apiv1.GeneratorInfo, sources []*apiv1.PairSource) {
	info, sources = proto.CloneOf(info), slices.Clone(sources)
	info.DurableUnixMs = cmp.Or(info.GetDurableUnixMs(), time.Now().UnixMilli())
	for _, style := range info.GetStyles() {
		if style.GetStudio() == r.studio && style.GetRevision() != 0 {
			sources = append(sources, &apiv1.PairSource{Style: style.GetStyle(), Revision: style.GetRevision()})
		}
	}
	if status := record.GetMix().GetStatus(); isGeneratorCurrent(info, status) && !isGeneratorCurrent(record.GetGenerator(), status) {
		record.Generator, record.RecoveryError = info, ""
		record.UsedRevisions = mergeRevisions(record.GetUsedRevisions(), r.studio, sources)
	}
}

// ReadGenerator returns the finished generator of a mix, or nil. If its file is missing or damaged, it is trained again.
func (r *Runner) ReadGenerator(number uint64) (*storepb.Generator, error) {
	record, err := r.store.GetMix(number)
	info := GetCurrentGenerator(record)
	if info == nil || err != nil {
		return nil, err
	}
	stored, err := r.store.Generators.GetGenerator(number)
	if err != nil {
		return nil, err
	}
	if isGeneratorCurrent(stored.GetInfo(), record.GetMix().GetStatus()) {
		stored.Info.DurableUnixMs = info.GetDurableUnixMs()
		return stored, nil
	}
	defer lifecycle.SendTrigger(r.recoveryTrigger)
	return nil, r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.Generator, record.IsGeneratorLost = nil, true
		return nil
	})
}
