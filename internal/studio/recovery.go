package studio

import (
	"context"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// recoveryBatchSize bounds the records that one scan of the store keeps in memory.
const recoveryBatchSize = 256

func hasSucceeded(status *apiv1.MixStatus) bool {
	return status.GetState() == apiv1.MixState_MIX_STATE_COMPLETE || status.GetState() == apiv1.MixState_MIX_STATE_PARTIAL
}

// needsRecovery reports whether the mix was completed with a generator that this agent does not have, because the state
// directory was lost or a clone trained it.
func (a *Agent) needsRecovery(record *storepb.MixRecord) bool {
	status := record.GetMix().GetStatus()
	return hasSucceeded(status) && a.isRequester(record.GetMix().GetSpec()) && !record.GetIsDeleted() &&
		!isGeneratorCurrent(record.GetGenerator(), status)
}

// runRecoveryLoop trains missing generators again, newest first, one at a time and at the lowest priority. It does not
// wait for a designer to ask, because the coordinator deletes an ended mix's weights after its retention period.
func (a *Agent) runRecoveryLoop(ctx context.Context) error {
	// failed holds the mixes whose failure was not a refusal. They are tried again after the next trigger.
	failed := map[uint64]bool{}
	for {
		var mixes []*apiv1.Mix
		err := a.store.VisitMixes(func(record *storepb.MixRecord) error {
			number := record.GetMix().GetSpec().GetNumber()
			if len(mixes) < recoveryBatchSize && a.needsRecovery(record) && record.GetRecoveryError() == "" && !failed[number] {
				mixes = append(mixes, record.GetMix())
			}
			return nil
		})
		if err != nil {
			return err
		}
		if len(mixes) == 0 || !a.catalog.getData().isPretrained {
			if err := waitForTrigger(ctx, a.recoveryTrigger); err != nil {
				return err
			}
			clear(failed)
			continue
		}
		for _, mix := range mixes {
			err := a.recoverGenerator(ctx, mix)
			if ctx.Err() != nil {
				return nil
			}
			if err != nil {
				failed[mix.GetSpec().GetNumber()] = true
				a.logger.Warn("cannot train a missing generator again", "mix", mix.GetSpec().GetNumber(), "error", err)
			}
		}
	}
}

func (a *Agent) recoverGenerator(ctx context.Context, mix *apiv1.Mix) error {
	if isStored, err := a.adoptStoredGenerator(ctx, mix); isStored || err != nil {
		return err
	}
	layout, err := a.catalog.findMixLayout(mix.GetSpec())
	if err != nil {
		return err
	}
	versions := a.newChain(mix.GetSpec(), layout)
	if versions.weights != nil {
		err = a.client.GetVersions(ctx, versions.getKnownMix(), versions.applyLink)
		if err == nil && versions.version != mix.GetStatus().GetVersion() {
			err = fmt.Errorf("the coordinator served version %d, expected the final version %d", versions.version, mix.GetStatus().GetVersion())
		}
	}
	if err == nil {
		err = checkRowsAvailable(mix, layout, versions)
	}
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		return a.updateRecord(mix.GetSpec().GetNumber(), func(record *storepb.MixRecord) error {
			record.RecoveryError = refusal.GetMessage()
			return nil
		})
	}
	if err != nil {
		return err
	}
	return a.trainGenerator(ctx, scheduler.KindRecovery, mix, buildGeneratorTask(mix, versions.weights), nil)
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
