package mixes

import (
	"context"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// recoveryBatchSize bounds the records that one scan of the store keeps in memory.
const recoveryBatchSize = 256

// HasSucceeded reports whether a mix has ended with a generator.
func HasSucceeded(status *apiv1.MixStatus) bool {
	return status.GetState() == apiv1.MixState_MIX_STATE_COMPLETE || status.GetState() == apiv1.MixState_MIX_STATE_PARTIAL
}

// NeedsRecovery reports whether the mix was completed with a generator that this agent does not have, because the state
// directory was lost or a clone trained it.
func (r *Runner) NeedsRecovery(record *storepb.MixRecord) bool {
	status := record.GetMix().GetStatus()
	return HasSucceeded(status) && r.isRequester(record.GetMix().GetSpec()) && !record.GetIsDeleted() &&
		!isGeneratorCurrent(record.GetGenerator(), status)
}

// runRecoveryLoop trains missing generators again, newest first, one at a time and at the lowest priority. It does not
// wait for a designer to ask, because the coordinator deletes an ended mix's weights after its retention period.
func (r *Runner) runRecoveryLoop(ctx context.Context) error {
	// failed holds the mixes whose failure was not a refusal. They are tried again after the next trigger.
	failed := map[uint64]bool{}
	for {
		var mixes []*apiv1.Mix
		err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
			number := record.GetMix().GetSpec().GetNumber()
			if len(mixes) < recoveryBatchSize && r.NeedsRecovery(record) && record.GetRecoveryError() == "" && !failed[number] {
				mixes = append(mixes, record.GetMix())
			}
			return nil
		})
		if err != nil {
			return err
		}
		if len(mixes) == 0 {
			if err := lifecycle.WaitForTrigger(ctx, r.recoveryTrigger); err != nil {
				return err
			}
			clear(failed)
			continue
		}
		for _, mix := range mixes {
			err := r.recoverGenerator(ctx, mix)
			if ctx.Err() != nil {
				return nil
			}
			if err != nil {
				failed[mix.GetSpec().GetNumber()] = true
				r.logger.Warn("cannot train a missing generator again", "mix", mix.GetSpec().GetNumber(), "error", err)
			}
		}
	}
}

func (r *Runner) recoverGenerator(ctx context.Context, mix *apiv1.Mix) error {
	if isStored, err := r.adoptStoredGenerator(ctx, mix); isStored || err != nil {
		return err
	}
	layout, err := r.compute.FindMixLayout(mix.GetSpec())
	if err != nil {
		return err
	}
	versions := r.newChain(mix.GetSpec(), layout)
	if versions.weights != nil {
		err = r.client.GetVersions(ctx, versions.getKnownMix(), versions.applyLink)
		if err == nil && versions.version != mix.GetStatus().GetVersion() {
			err = fmt.Errorf("the coordinator served version %d, expected the final version %d", versions.version, mix.GetStatus().GetVersion())
		}
	}
	if err == nil {
		err = checkRowsAvailable(mix, layout, versions)
	}
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		return r.UpdateRecord(mix.GetSpec().GetNumber(), func(record *storepb.MixRecord) error {
			record.RecoveryError = refusal.GetMessage()
			return nil
		})
	}
	if err != nil {
		return err
	}
	return r.trainGenerator(ctx, scheduler.KindRecovery, mix, buildGeneratorTask(mix, versions.weights), nil)
}

// checkRowsAvailable refuses weights from which a member's row was deleted when it left the consortium. Training on the
// initial row would put a wrong style under that member's name.
func checkRowsAvailable(mix *apiv1.Mix, layout *model.Layout, versions *chain) error {
	if versions.weights == nil || !layout.HasRows() {
		return nil
	}
	rows := versions.weights.EncodeCheckpoint().GetRows()
	for _, style := range listStyles(mix) {
		memberIndex := uint32(mix.GetSpec().FindMember(style.GetStudio()))
		if !slices.ContainsFunc(rows, func(row *apiv1.Row) bool { return row.GetMemberIndex() == memberIndex }) {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WEIGHTS_EXPIRED, "the coordinator no longer has the style of %s", style.GetStudio())
		}
	}
	return nil
}
