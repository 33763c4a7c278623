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
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// recoveryRetryInterval follows a failure that may be temporary, such as a model that is not enabled yet.
	recoveryRetryInterval = 5 * time.Second
	// maxRefusalRetryInterval bounds the doubling interval after refusals, which can last while a partner is offline.
	maxRefusalRetryInterval = 5 * time.Minute
	// scrubInterval finds a damaged generator well within the 7 days for which the coordinator keeps its weights.
	scrubInterval = 24 * time.Hour
)

// generatorRecorder is the part of the Runner that stores generators and records them.
type generatorRecorder interface {
	UpdateRecord(number uint64, update func(*storepb.MixRecord) error) error
	ReadGenerator(number uint64) (*storepb.Generator, error)
	adoptStoredGenerator(mix *apiv1.Mix) (bool, error)
	setGenerator(record *storepb.MixRecord, info *apiv1.GeneratorInfo, sources []*apiv1.PairSource)
	findLayout(spec *apiv1.MixSpec) (*model.Layout, error)
	createGenerator(ctx context.Context, kind scheduler.Kind, inputs generatorInputs, reportPreview func(*storepb.Generator, float64)) error
}

// generatorRecovery finds the missing and damaged generators of finished mixes, and has them trained again.
type generatorRecovery struct {
	config   *Config
	recorder generatorRecorder
	// recoveryTrigger wakes runRecoveryLoop.
	recoveryTrigger chan struct{}
	// recoveringMixes holds, by number, the model's name of each mix for which recoverWithRetry runs.
	recoveringMixes sync.Map
	// refusalMessages holds, by number, the temporary refusal of the latest attempt.
	refusalMessages sync.Map
}

func newGeneratorRecovery(config *Config, recorder generatorRecorder) *generatorRecovery {
	return &generatorRecovery{config: config, recorder: recorder, recoveryTrigger: make(chan struct{}, 1)}
}

// NeedsRecovery reports whether the mix was completed with a generator that this agent does not have.
func (g *generatorRecovery) NeedsRecovery(record *storepb.MixRecord) bool {
	status := record.GetMix().GetStatus()
	return HasSucceeded(status) && record.GetMix().GetSpec().GetRequester() == g.config.Studio && !record.GetIsDeleted() &&
		!isGeneratorCurrent(record.GetGenerator(), status)
}

// runScrubLoop reads every generator, so that a damaged one is trained again while that is possible.
func (g *generatorRecovery) runScrubLoop(ctx context.Context) error {
	for {
		err := g.config.Store.VisitMixes(func(record *storepb.MixRecord) (err error) {
			if record.GetIsSuccessRebuilt() && g.NeedsRecovery(record) {
				err = g.recorder.UpdateRecord(record.GetMix().GetSpec().GetNumber(), g.recoverRebuiltRecord)
			} else if record.GetRecoveryError() != "" && g.NeedsRecovery(record) {
				_, err = g.recorder.adoptStoredGenerator(record.GetMix()) // The owner may have copied the file back.
			} else if record.GetGenerator() != nil {
				err = g.scrubGenerator(record.GetMix().GetSpec().GetNumber())
			}
			if err != nil {
				g.config.Logger.Warn("cannot read a generator", "mix", record.GetMix().GetSpec().GetNumber(), "error", err)
			}
			return ctx.Err()
		})
		if err != nil || clock.SleepAcrossSuspension(ctx, scrubInterval) != nil {
			return err
		}
	}
}

// runRecoveryLoop trains missing generators again, at the lowest priority. It does not wait for a designer to ask, because
// the coordinator deletes an ended mix's weights after its retention period. Mixes with the same model and own styles run
// one at a time, so a missing trainer or an unusable style delays no other mix.
func (g *generatorRecovery) runRecoveryLoop(ctx context.Context) error {
	groupMutexes := map[string]*sync.Mutex{}
	for {
		err := g.config.Store.VisitMixes(func(record *storepb.MixRecord) error {
			number := record.GetMix().GetSpec().GetNumber()
			if !g.NeedsRecovery(record) || record.GetRecoveryError() != "" {
				return nil
			}
			if _, isStarted := g.recoveringMixes.LoadOrStore(number, record.GetMix().GetSpec().GetRequest().GetModel()); !isStarted {
				group := getRecoveryGroup(record)
				groupMutex := cmp.Or(groupMutexes[group], &sync.Mutex{})
				groupMutexes[group] = groupMutex
				g.config.Group.StartGoroutine(func() {
					defer g.recoveringMixes.Delete(number)
					g.recoverWithRetry(ctx, number, groupMutex)
				})
			}
			return nil
		})
		if err != nil || lifecycle.WaitForTrigger(ctx, g.recoveryTrigger) != nil {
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

func (g *generatorRecovery) recoverWithRetry(ctx context.Context, number uint64, groupMutex *sync.Mutex) {
	defer g.refusalMessages.Delete(number)
	for attempt, interval := 1, time.Duration(0); ; attempt++ {
		groupMutex.Lock()
		err := g.recoverGenerator(ctx, number)
		groupMutex.Unlock()
		if _, isHeadError := errors.AsType[headError](err); isHeadError || isPermanentRefusal(err) {
			cause := cmp.Or(apiv1.FindRefusal(err).GetMessage(), err.Error())
			err = g.recorder.UpdateRecord(number, func(record *storepb.MixRecord) error {
				record.RecoveryError = cause
				return nil
			})
		}
		refusal := apiv1.FindRefusal(err)
		if g.refusalMessages.Store(number, refusal.GetMessage()); refusal == nil {
			interval = 0
		}
		interval = min(max(recoveryRetryInterval, 2*interval), maxRefusalRetryInterval)
		if err == nil || clock.Sleep(ctx, interval) != nil {
			return
		}
		if attempt == 1 {
			g.config.Logger.Warn("cannot train a missing generator again yet", "mix", number, "error", err)
		}
	}
}

// GetRecoveryRefusal returns the temporary refusal that delays the recovery of a mix, or "".
func (g *generatorRecovery) GetRecoveryRefusal(number uint64) string {
	stored, _ := g.refusalMessages.Load(number)
	message, _ := stored.(string)
	return message
}

func isPermanentRefusal(err error) bool {
	code := apiv1.FindRefusal(err).GetCode()
	return code == apiv1.RefusalCode_REFUSAL_CODE_WEIGHTS_EXPIRED || code == apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN ||
		code == apiv1.RefusalCode_REFUSAL_CODE_MODEL_RETIRED
}

// rereadGenerator is adoptStoredGenerator, repeated once after a delay if the file exists. A read error may be temporary, and a
// generator that is trained again draws other sketches.
func (g *generatorRecovery) rereadGenerator(ctx context.Context, mix *apiv1.Mix) (bool, error) {
	if isStored, err := g.recorder.adoptStoredGenerator(mix); isStored || err != nil || !g.config.Store.Generators.HasGeneratorFile(mix.GetSpec().GetNumber()) {
		return isStored, err
	}
	if err := clock.Sleep(ctx, lifecycle.RetryInterval); err != nil {
		return false, err
	}
	return g.recorder.adoptStoredGenerator(mix)
}

func (g *generatorRecovery) recoverGenerator(ctx context.Context, number uint64) error {
	record, err := g.config.Store.GetMix(number)
	if err != nil || ctx.Err() != nil || !g.NeedsRecovery(record) {
		return err
	}
	if g.config.RepairGenerator != nil {
		g.config.RepairGenerator(ctx, number)
	}
	if isStored, err := g.rereadGenerator(ctx, record.GetMix()); isStored || err != nil {
		return err
	}
	if record.GetIsSuccessRebuilt() {
		return g.recorder.UpdateRecord(number, g.recoverRebuiltRecord)
	}
	spec := record.GetMix().GetSpec()
	if name := spec.GetRequest().GetModel(); slices.Contains(g.config.RetiredModels, name) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_RETIRED, "its model %s is retired", name)
	}
	layout, err := g.recorder.findLayout(spec)
	if err != nil {
		return err
	}
	plan := layout.ResolvePlan(spec)
	codec := g.config.NewCodec(plan)
	weights := codec.NewWeights(spec)
	if !IsLocal(spec) {
		if err := g.downloadWeights(ctx, record.GetMix(), plan, weights); err != nil {
			return err
		}
	}
	return g.recorder.createGenerator(ctx, scheduler.KindRecovery, newGeneratorInputs(record, plan, codec, weights), nil)
}

func (g *generatorRecovery) downloadWeights(ctx context.Context, mix *apiv1.Mix, plan *model.Layout, weights Weights) error {
	spec, status := mix.GetSpec(), mix.GetStatus()
	err := g.config.Client.GetVersions(ctx, client.KnownMix{Mix: spec.GetNumber(), Hash: spec.GetGenesisHash()},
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

// recoverRebuiltRecord is the whole recovery of a record with IsSuccessRebuilt, which is never trained. It takes the generator and its
// status from the generator's file, or sets RecoveryError if that is absent or may precede a drop.
func (g *generatorRecovery) recoverRebuiltRecord(record *storepb.MixRecord) error {
	if !record.GetIsSuccessRebuilt() || !g.NeedsRecovery(record) {
		return nil
	}
	spec, rebuilt := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	stored, err := g.config.Store.Generators.GetGeneratorRecord(spec.GetNumber())
	if err != nil {
		return err
	}
	record.RecoveryError = cmp.Or(rebuilt.GetReason(), "the coordinator lacks its end; it was probably restored from an older backup")
	if stored == nil || !isSameMix(spec, stored.GetMix().GetSpec()) {
		return nil
	}
	status := stored.GetMix().GetStatus()
	if rebuilt.GetReason() == ReasonUnknownDrops && !HasSucceeded(status) && canSurviveDrop(status) {
		return nil
	}
	status.State, status.EndedUnixMs = rebuilt.GetState(), rebuilt.GetEndedUnixMs()
	if info := stored.GetGenerator(); isGeneratorCurrent(info, status) && !hasDroppedStyle(info, record.GetMix()) &&
		status.GetVersion() >= rebuilt.GetVersion() {
		record.Mix.Status, record.Generator = status, nil
		g.recorder.setGenerator(record, info, nil)
	}
	return nil
}
