package mixes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// recoveryRetryInterval follows a failure that may be temporary, such as a model that is not enabled yet.
	recoveryRetryInterval = 5 * time.Second
	// scrubInterval finds a damaged generator well within the 7 days for which the coordinator keeps its weights.
	scrubInterval = 24 * time.Hour
)

// NeedsRecovery reports whether the mix was completed with a generator that this agent does not have.
func (r *Runner) NeedsRecovery(record *storepb.MixRecord) bool {
	status := record.GetMix().GetStatus()
	return HasSucceeded(status) && r.isRequester(record.GetMix().GetSpec()) && !record.GetIsDeleted() &&
		!isGeneratorCurrent(record.GetGenerator(), status)
}

// GetDownloadRefusal returns why the coordinator refuses the session, if the recovery of record needs its weights, and whether that is
// the studio's removal. It is no RecoveryError, because the studio can join again.
func (r *Runner) GetDownloadRefusal(record *storepb.MixRecord) (message string, isRemoved bool) {
	if IsLocal(record.GetMix().GetSpec()) {
		return "", false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sessionProblem, r.isRemoved
}

// runScrubLoop reads every generator, so that a damaged one is trained again while that is possible.
func (r *Runner) runScrubLoop(ctx context.Context) error {
	for {
		err := r.store.VisitMixes(func(record *storepb.MixRecord) (err error) {
			if record.GetIsSuccessRebuilt() && r.NeedsRecovery(record) {
				err = r.UpdateRecord(record.GetMix().GetSpec().GetNumber(), r.recoverRebuiltRecord)
			} else if record.GetRecoveryError() != "" && r.NeedsRecovery(record) {
				_, err = r.adoptStoredGenerator(record.GetMix()) // The owner may have copied the file back.
			} else if record.GetGenerator() != nil {
				err = r.scrubGenerator(record.GetMix().GetSpec().GetNumber())
			}
			if err != nil {
				r.logger.Warn("cannot read a generator", "mix", record.GetMix().GetSpec().GetNumber(), "error", err)
			}
			return ctx.Err()
		})
		if err != nil || clock.Sleep(ctx, scrubInterval) != nil {
			return err
		}
	}
}

// runRecoveryLoop trains missing generators again, at the lowest priority. It does not wait for a designer to ask, because
// the coordinator deletes an ended mix's weights after its retention period. Mixes with the same model and own styles run
// one at a time, so a missing trainer or an unusable style delays no other mix.
func (r *Runner) runRecoveryLoop(ctx context.Context) error {
	groupMutexes := map[string]*sync.Mutex{}
	for {
		err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
			number := record.GetMix().GetSpec().GetNumber()
			if !r.NeedsRecovery(record) || record.GetRecoveryError() != "" {
				return nil
			}
			if _, isStarted := r.recoveringMixes.LoadOrStore(number, record.GetMix().GetSpec().GetRequest().GetModel()); !isStarted {
				group := getRecoveryGroup(record)
				groupMutex := cmp.Or(groupMutexes[group], &sync.Mutex{})
				groupMutexes[group] = groupMutex
				r.group.StartGoroutine(func() {
					defer r.recoveringMixes.Delete(number)
					r.recoverWithRetry(ctx, number, groupMutex)
				})
			}
			return nil
		})
		if err != nil || lifecycle.WaitForTrigger(ctx, r.recoveryTrigger) != nil {
			return err
		}
	}
}

func getRecoveryGroup(record *storepb.MixRecord) string {
	spec := record.GetMix().GetSpec()
	names := []string{spec.GetRequest().GetModel()}
	for _, style := range ListStyles(record) {
		if style.GetStudio() == spec.GetRequester() {
			names = append(names, style.GetStyle())
		}
	}
	return strings.Join(names, "/")
}

func (r *Runner) recoverWithRetry(ctx context.Context, number uint64, groupMutex *sync.Mutex) {
	for attempt := 1; ; attempt++ {
		groupMutex.Lock()
		err := r.recoverGenerator(ctx, number)
		groupMutex.Unlock()
		if _, isHeadError := errors.AsType[headError](err); isHeadError || isPermanentRefusal(err) {
			cause := cmp.Or(apiv1.FindRefusal(err).GetMessage(), err.Error())
			err = r.UpdateRecord(number, func(record *storepb.MixRecord) error {
				record.RecoveryError = cause
				return nil
			})
		}
		if err == nil || clock.Sleep(ctx, recoveryRetryInterval) != nil {
			return
		}
		if attempt == 1 {
			r.logger.Warn("cannot train a missing generator again yet", "mix", number, "error", err)
		}
	}
}

func isPermanentRefusal(err error) bool {
	code := apiv1.FindRefusal(err).GetCode()
	return code == apiv1.RefusalCode_REFUSAL_CODE_WEIGHTS_EXPIRED || code == apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN ||
		code == apiv1.RefusalCode_REFUSAL_CODE_MODEL_RETIRED
}

// rereadGenerator is adoptStoredGenerator, repeated once after a delay if the file exists. A read error may be temporary, and a
// generator that is trained again draws other sketches.
func (r *Runner) rereadGenerator(ctx context.Context, mix *apiv1.Mix) (bool, error) {
	if isStored, err := r.adoptStoredGenerator(mix); isStored || err != nil || !r.store.HasGeneratorFile(mix.GetSpec().GetNumber()) {
		return isStored, err
	}
	if err := clock.Sleep(ctx, lifecycle.RetryInterval); err != nil {
		return false, err
	}
	return r.adoptStoredGenerator(mix)
}

func (r *Runner) recoverGenerator(ctx context.Context, number uint64) error {
	record, err := r.store.GetMix(number)
	if err != nil || ctx.Err() != nil || !r.NeedsRecovery(record) {
		return err
	}
	if isStored, err := r.rereadGenerator(ctx, record.GetMix()); isStored || err != nil {
		return err
	}
	if record.GetIsSuccessRebuilt() {
		return r.UpdateRecord(number, r.recoverRebuiltRecord)
	}
	spec := record.GetMix().GetSpec()
	if name := spec.GetRequest().GetModel(); slices.Contains(r.config.RetiredModels, name) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_RETIRED, "its model %s is retired", name)
	}
	layout, err := r.findLayout(spec)
	if err != nil {
		return err
	}
	plan := layout.ResolvePlan(spec)
	codec := r.config.NewCodec(plan)
	weights := codec.NewWeights(spec)
	if !IsLocal(spec) {
		if err := r.downloadWeights(ctx, record.GetMix(), plan, weights); err != nil {
			return err
		}
	}
	return r.createGenerator(ctx, scheduler.KindRecovery, newGeneratorInputs(record, plan, codec, weights), nil)
}

func (r *Runner) downloadWeights(ctx context.Context, mix *apiv1.Mix, plan *model.Layout, weights Weights) error {
	spec, status := mix.GetSpec(), mix.GetStatus()
	err := r.client.GetVersions(ctx, client.KnownMix{Mix: spec.GetNumber(), Hash: spec.GetGenesisHash()},
		func(update *apiv1.GetVersionsResponse) error { return advanceWeights(weights, update) })
	if err != nil {
		return err
	}
	if weights.GetVersion() != status.GetVersion() {
		// The read is linearizable, so a lower version does not rise later.
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WEIGHTS_EXPIRED,
			"the coordinator has version %d instead of the final version %d; it was probably restored from an older backup",
			weights.GetVersion(), status.GetVersion())
	}
	if spec.IsSealed() || !plan.HasRows() {
		return nil
	}
	// A departed member's row is deleted. Training on the initial row would put a wrong style under that member's name.
	rows := weights.EncodeCheckpoint().GetRows()
	for index, member := range status.GetMembers() {
		if member.IsActive() &&
			!slices.ContainsFunc(rows, func(row *apiv1.Row) bool { return int(row.GetMemberIndex()) == index }) {
			return headError{spec.GetRequest().GetCohort()[index].GetStudio(), errHeadMissing}
		}
	}
	return nil
}
