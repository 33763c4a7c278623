package mixes

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	reasonUnknownMix = "the coordinator has no record of this mix: it ended while this agent was offline and has expired, " +
		"or the coordinator was restored from an older backup"
	reasonReplacedMix   = "the coordinator has another mix under this number; it was probably restored from an older backup"
	reasonLeftOrRemoved = ReasonLeftConsortium + " or was removed from it"
	reasonCancelled     = "cancelled by the requester"
	dropReasonLeft      = "left the consortium"
)

// errMalformedMix precedes any change of a record, so the agent can continue without that state.
var errMalformedMix = errors.New("the coordinator sent a malformed state")

// errNumberReused protects a stored mix and its generator from a coordinator that was restored from a very old backup.
var errNumberReused = errors.New("the coordinator gave this mix the number of an earlier one; request it again under another ID")

func isSameMix(first, second *apiv1.MixSpec) bool {
	return bytes.Equal(first.GetGenesisHash(), second.GetGenesisHash())
}

func (r *Runner) isRequester(spec *apiv1.MixSpec) bool { return spec.GetRequester() == r.studio }

// loadLiveMixes restores the stored live mixes. None of them works until the session reports its current status.
func (r *Runner) loadLiveMixes() error {
	records, err := r.store.ListLiveMixes()
	if err != nil {
		return err
	}
	for _, record := range records {
		if err := r.addLiveMix(record).loadTrainingState(); err != nil {
			return err
		}
	}
	return nil
}

// RecordResponse records the mix that a coordinator call returned.
func (r *Runner) RecordResponse(mix *apiv1.Mix) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changed, err := r.recordResponseLocked(mix)
	if changed != nil {
		changed.reconcileWorkLocked()
	}
	return err
}

// recordResponseLocked returns the live mix whose status it has replaced, or nil.
func (r *Runner) recordResponseLocked(mix *apiv1.Mix) (*liveMix, error) {
	live, err := r.trackMixLocked(mix)
	if live == nil || err != nil {
		return nil, err
	}
	// Two statuses of one version have no known order. A newer version is stored, because the caller may show it.
	status := mix.GetStatus()
	if status.GetVersion() <= live.getStatus().GetVersion() {
		if status = mergeDrops(live.getStatus(), status); status == live.getStatus() {
			return nil, nil //nolint:nilnil // Nothing has changed.
		}
	}
	return live, live.saveStatus(status)
}

// mergeDrops returns status, or a copy of it with the further drops of other. A drop is permanent, whichever status is newer.
func mergeDrops(status, other *apiv1.MixStatus) *apiv1.MixStatus {
	for index, member := range other.GetMembers() {
		if !member.IsActive() && status.GetMembers()[index].IsActive() {
			status = proto.CloneOf(status)
			dropped := status.GetMembers()[index]
			dropped.DropReason, dropped.Role, dropped.IsAwaited = member.GetDropReason(), member.GetRole(), member.GetIsAwaited()
		}
	}
	return status
}

// trackMixLocked records a mix that is new or has ended, and returns it if it is live. It does not update a live mix's status.
// A final record never changes its state again, nor its status unless IsOutcomeUnknown.
func (r *Runner) trackMixLocked(latest *apiv1.Mix) (*liveMix, error) {
	number, isFinal := latest.GetSpec().GetNumber(), latest.GetStatus().GetState().IsFinal()
	if err := r.validateMixLocked(latest); err != nil {
		return nil, err
	}
	mix := r.liveMixes[number]
	if mix != nil && !isSameMix(mix.spec, latest.GetSpec()) {
		return nil, cmp.Or(r.endMixLocallyLocked(mix, apiv1.MixState_MIX_STATE_FAILED, reasonReplacedMix), errNumberReused)
	}
	if mix != nil && !isFinal {
		return mix, nil
	}
	record, reported := &storepb.MixRecord{}, latest.GetStatus()
	if r.isRequester(latest.GetSpec()) {
		record.OwnStyles, record.IsBlendUnverified = r.findOwnStyles(latest.GetSpec()), r.isBlendUnverified(latest.GetSpec())
		record.RequestedWeights = r.config.Keyring.OpenRequestedWeights(latest.GetSpec())
	}
	if mix != nil {
		// The client has merged only the statuses of this process.
		record, latest = proto.CloneOf(mix.record), proto.CloneOf(latest)
		latest.Status = mergeFinalStatus(mix.getStatus(), latest.GetStatus())
		mix.markUnrecordedUploads(record, latest.GetStatus())
		mix.cancel()
		delete(r.liveMixes, number)
		r.compute.SetForecast(number, nil)
	} else if stored, err := r.store.GetMix(number); stored != nil && !isSameMix(stored.GetMix().GetSpec(), latest.GetSpec()) {
		return nil, errNumberReused
	} else if isFinal && IsOutcomeUnknown(stored, r.studio) && len(stored.Mix.Status.Members) == len(latest.Status.Members) {
		stored.Mix.Status = mergeFinalStatus(stored.GetMix().GetStatus(), latest.GetStatus())
		return nil, r.saveRecordLocked(stored)
	} else if latest.GetStatus().GetIsDeleted() && stored != nil && !stored.GetIsDeleted() && (!r.config.KeepsGenerators || stored.GetGenerator() == nil) {
		stored.Mix.Status.IsDeleted = true // The record is of a backup.
		return nil, r.saveRecordLocked(stored)
	} else if stored != nil || err != nil {
		return nil, err
	} else if err := r.applyPendingRequest(record, latest.GetSpec()); err != nil {
		return nil, err
	}
	record.IsVetoed = record.GetIsVetoed() || r.getPolicy().DecideMix(latest.GetSpec()).Refusal == reasonVetoed
	if mix == nil && !IsLocal(latest.GetSpec()) {
		r.countUnlistedMixLocked()
	}
	if record.Mix = latest; !isFinal {
		return r.addLiveMix(record), r.saveRecordLocked(record)
	}
	if !HasSucceeded(reported) {
		r.getMigratedFacts(latest.GetSpec()).completeRecord(record)
		_ = r.recoverRebuiltRecord(record) // runRecoveryLoop retries.
	}
	err := r.saveRecordLocked(record)
	if r.NeedsRecovery(record) {
		lifecycle.SendTrigger(r.recoveryTrigger) // After the write, because the recovery loop reads the store without the mutex.
	}
	return nil, err
}

// mergeFinalStatus returns a copy of the newer status, with the drops, approvals and contributions of held that a restore or a
// recovery has lost.
func mergeFinalStatus(held, reported *apiv1.MixStatus) *apiv1.MixStatus {
	merged := proto.CloneOf(client.MergeStatus(held, reported))
	if !HasSucceeded(reported) { // The active members of a success are those whose styles the generator has.
		merged = mergeDrops(merged, held)
		for index, shown := range held.GetMembers() {
			member := merged.GetMembers()[index]
			member.NeedsApproval = member.GetNeedsApproval() && shown.GetNeedsApproval()
			if shown.GetContributionCount() > member.GetContributionCount() {
				member.ContributionCount, member.RowCount, member.ClippedCount = shown.ContributionCount, shown.RowCount, shown.ClippedCount
				member.StyleRevision, member.AncestryDigest = shown.StyleRevision, shown.AncestryDigest
			}
		}
	}
	return merged
}

// endMixLocallyLocked ends a mix that the coordinator will report no further state of.
func (r *Runner) endMixLocallyLocked(mix *liveMix, state apiv1.MixState, reason string) error {
	status := proto.CloneOf(mix.getStatus())
	status.State, status.Reason, status.EndedUnixMs = state, reason, time.Now().UnixMilli()
	_, err := r.trackMixLocked(&apiv1.Mix{Spec: mix.spec, Status: status})
	return err
}

// validateMixLocked checks the properties that the agent indexes by.
func (r *Runner) validateMixLocked(mix *apiv1.Mix) error {
	spec, status := mix.GetSpec(), mix.GetStatus()
	isValid := spec.FindMember(r.studio) >= 0 && len(spec.GetGenesisHash()) >= 8 &&
		len(status.GetMembers()) == len(spec.GetRequest().GetCohort())
	if live := r.liveMixes[spec.GetNumber()]; live != nil && isSameMix(live.spec, spec) {
		isValid = isValid && len(status.GetMembers()) == len(live.getStatus().GetMembers()) && spec.FindMember(r.studio) == live.memberIndex
	}
	if !isValid {
		return fmt.Errorf("%w of mix %d; report this to the administrator", errMalformedMix, spec.GetNumber())
	}
	return nil
}

// isRejectedMix reports whether an error of trackMixLocked is caused by the coordinator's message instead of the store.
func isRejectedMix(err error) bool {
	return errors.Is(err, errMalformedMix) || errors.Is(err, errNumberReused)
}

// saveRecordLocked stores record, which must not change afterwards, and notifies the watchers.
func (r *Runner) saveRecordLocked(record *storepb.MixRecord) (err error) {
	spec := record.GetMix().GetSpec()
	var previous *storepb.MixRecord
	if mix := r.liveMixes[spec.GetNumber()]; mix == nil {
		if previous, err = r.store.GetMix(spec.GetNumber()); err != nil {
			return err
		}
	} else if mix.record != record {
		previous, mix.record = mix.record, record
	}
	defer r.notifyWatchersLocked(spec)
	return r.putRecord(previous, record)
}

// UpdateRecord applies update to a copy of an existing record, and saves it unless update fails.
func (r *Runner) UpdateRecord(number uint64, update func(*storepb.MixRecord) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record, err := r.store.GetMix(number)
	if record == nil || err != nil {
		return errors.Join(fmt.Errorf("the record of mix %d is missing or unreadable", number), err)
	}
	if err := update(record); err != nil {
		return err
	}
	return r.saveRecordLocked(record)
}
