package mixes

// This file tells a new store which ends of mixes an earlier store has recorded, so that each other end has its event. A home has a
// log of them outside the state directory. A new home has only the evidence of the coordinator's list.

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// getEndLogPath ends with the format version. The entries are those of the version log, with the final state instead of the version.
func getEndLogPath(home string) string { return filepath.Join(home, "ended-mixes-1") }

// These values replace the state in the entry of a mix that EndLiveMixes has failed. They are below every final state, and the
// highest entry of a mix counts.
const (
	loggedUnknownOutcome = 1
	// loggedOtherOutcome follows loggedUnknownOutcome if the mix has not failed for the other studios.
	loggedOtherOutcome = 2
)

// These are the values of the entry with the zero key, which says whether the log has every head.
const (
	loggedAllHeads    = 1
	loggedMissingHead = 2
)

// A mix can have a second entry, under getDetailKey. Its value has the record's disclosure from bit disclosureShift, and below that
// one bit for each member index that the final record shows as dropped.
const disclosureShift = 24

// ReasonUnknownDrops is the reason of a partial mix whose rebuilt record may show dropped members as active.
const ReasonUnknownDrops = "a restore of the coordinator has lost which members were dropped"

func getDetailKey(spec *apiv1.MixSpec) mixKey {
	key := getMixKey(spec)
	return mixKey{key.number, ^key.seed}
}

// getCountKey returns the key of the entry for the count at index in listCounts.
func getCountKey(spec *apiv1.MixSpec, index int) mixKey {
	key := getMixKey(spec)
	return mixKey{key.number, key.seed + 1 + uint64(index)}
}

// listCounts returns the counts of status that the end log keeps. Their order is part of its format.
func listCounts(status *apiv1.MixStatus) []*uint32 {
	counts := []*uint32{&status.Version, &status.RefusedRoundCount}
	for _, member := range status.GetMembers() {
		counts = append(counts, &member.ContributionCount)
	}
	return counts
}

// hasLoggedCounts reports whether the end log keeps the counts of a mix in the state of status.
func hasLoggedCounts(status *apiv1.MixStatus) bool {
	return HasSucceeded(status) || status.GetState() == apiv1.MixState_MIX_STATE_CANCELLED
}

// canSurviveDrop reports whether a mix with status can lose another member and succeed, which needs the requester and a partner.
func canSurviveDrop(status *apiv1.MixStatus) bool {
	return status.CountActiveMembers() > apiv1.MinCohortSize
}

// getLoggedDisclosure requires the mutex.
func (r *Runner) getLoggedDisclosure(spec *apiv1.MixSpec) apiv1.Disclosure {
	return apiv1.Disclosure(r.loggedEnds[getDetailKey(spec)] >> disclosureShift)
}

// hasLoggedDrop requires the mutex.
func (r *Runner) hasLoggedDrop(spec *apiv1.MixSpec, memberIndex int) bool {
	return memberIndex >= 0 && memberIndex < disclosureShift && r.loggedEnds[getDetailKey(spec)]&(1<<memberIndex) != 0
}

// loadEndLog also logs the stored ends that the log lacks, as after an upgrade, a restore or a power loss.
func (r *Runner) loadEndLog() (err error) {
	if r.loggedEnds, err = compactLog(getEndLogPath(r.config.Home)); err != nil {
		return err
	}
	return r.store.VisitMixes(func(record *storepb.MixRecord) error {
		r.logEnd(record)
		return nil
	})
}

// logEnd appends the end of a mix with partners, until its outcome is known. It does not sync: an entry is needed only if the store is
// lost too. The caller holds the mutex.
func (r *Runner) logEnd(record *storepb.MixRecord) {
	spec, state := record.GetMix().GetSpec(), record.GetMix().GetStatus().GetState()
	key, value := getMixKey(spec), uint32(state)
	r.logCounts(record.GetMix())
	r.logDetails(record)
	if IsOutcomeUnknown(record, r.studio) {
		value = loggedUnknownOutcome
	} else if !r.isRequester(spec) && strings.HasPrefix(record.GetMix().GetStatus().GetReason(), reasonOutOfConsortium) {
		value = loggedOtherOutcome
	}
	if !state.IsFinal() || IsLocal(spec) || r.loggedEnds[key] == value || r.loggedEnds[key] > loggedUnknownOutcome {
		return
	}
	r.appendEndLog(key, value)
}

// logCounts appends the counts of an ended mix with partners that exceed the logged ones. The caller holds the mutex.
func (r *Runner) logCounts(mix *apiv1.Mix) {
	if !hasLoggedCounts(mix.GetStatus()) || IsLocal(mix.GetSpec()) {
		return
	}
	for index, count := range listCounts(mix.GetStatus()) {
		// HasUnrecordedHead would read a larger value as a disclosure.
		if key, value := getCountKey(mix.GetSpec(), index), min(*count, 1<<disclosureShift-1); value > r.loggedEnds[key] {
			r.appendEndLog(key, value)
		}
	}
}

// logDetails appends the mix's second entry if record adds to it. The caller holds the mutex.
func (r *Runner) logDetails(record *storepb.MixRecord) {
	spec, status := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	value := uint32(max(record.GetDisclosure(), r.getLoggedDisclosure(spec))) << disclosureShift
	hasAllDrops := status.GetState().IsFinal()
	if partial := apiv1.MixState_MIX_STATE_PARTIAL; r.loggedEnds[getMixKey(spec)] == uint32(partial) {
		// applyEndLog takes any logged drops of a partial mix as complete, and a rebuilt record may have only those of a backup.
		hasAllDrops = status.GetState() == partial && status.GetReason() != ReasonUnknownDrops
	}
	for index, member := range status.GetMembers() {
		if r.hasLoggedDrop(spec, index) || (index < disclosureShift && hasAllDrops && !member.IsActive()) {
			value |= 1 << index
		}
	}
	if key := getDetailKey(spec); value > r.loggedEnds[key] {
		r.appendEndLog(key, value)
	}
}

func (r *Runner) appendEndLog(key mixKey, value uint32) {
	r.loggedEnds[key] = value
	file, err := os.OpenFile(getEndLogPath(r.config.Home), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.Write(encodeVersions(map[mixKey]uint32{key: value}))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		r.logger.Warn("cannot log the end of a mix; the next start repeats that", "mix", key.number, "error", err)
	}
}

// isKnownToEarlierStore reports whether a store that this one replaces has recorded the end of mix. Only the requester's agent
// completes a mix. The caller holds the mutex.
func (r *Runner) isKnownToEarlierStore(mix *apiv1.Mix) bool {
	spec, status := mix.GetSpec(), mix.GetStatus()
	return IsLocal(spec) || (r.isRequester(spec) && HasSucceeded(status)) || r.loggedEnds[getMixKey(spec)] > loggedUnknownOutcome ||
		r.hasLoggedDrop(spec, spec.FindMember(r.studio)) || status.GetEndedUnixMs() < r.earlierConnectionUnixMs
}

// findEarlierConnection sets earlierConnectionUnixMs from the ended mixes that the store lacks, unless it has copied the list.
func (r *Runner) findEarlierConnection(ctx context.Context, cursor uint64) error {
	if isCopied, err := r.store.HasCopiedHistory(); isCopied || err != nil {
		return err
	}
	for {
		page, err := r.client.ListMixes(ctx, cursor)
		if len(page) == 0 || err != nil {
			return err
		}
		for _, mix := range page {
			cursor = mix.GetSpec().GetNumber()
			if record, err := r.store.GetMix(cursor); err != nil {
				return err
			} else if record == nil && mix.GetStatus().GetState().IsFinal() {
				r.mutex.Lock()
				r.earlierConnectionUnixMs = max(r.earlierConnectionUnixMs, r.getConnectionUnixMs(mix))
				r.mutex.Unlock()
			}
		}
	}
}

// getConnectionUnixMs returns a time of the coordinator at or after which the studio's agent has worked on mix, or 0.
func (r *Runner) getConnectionUnixMs(mix *apiv1.Mix) int64 {
	spec, status := mix.GetSpec(), mix.GetStatus()
	switch index := spec.FindMember(r.studio); {
	case r.isRequester(spec) && HasSucceeded(status):
		return status.GetEndedUnixMs()
	case r.isRequester(spec), index >= 0 && index < len(status.GetMembers()) && status.GetMembers()[index].GetContributionCount() > 0:
		return spec.GetCreatedUnixMs()
	}
	return 0
}

// markHistoryCopied is durable before the next change of a record, which putRecord relies on.
func (r *Runner) markHistoryCopied() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isCopied, err := r.store.HasCopiedHistory(); isCopied || err != nil {
		return err
	}
	return errors.Join(r.store.MarkHistoryCopied(), r.store.Sync())
}

// keepLoggedSuccess returns the final status of m, which is ended unless a lost store had recorded the success of the generator that
// m has. A coordinator that was restored from before that success fails the mix.
func (m *liveMix) keepLoggedSuccess(ended *apiv1.MixStatus) *apiv1.MixStatus {
	logged := proto.CloneOf(m.getStatus())
	logged.State = apiv1.MixState(m.runner.loggedEnds[getMixKey(m.spec)])
	if HasSucceeded(ended) || !HasSucceeded(logged) || !isGeneratorCurrent(m.record.GetGenerator(), logged) {
		return ended
	}
	logged.EndedUnixMs, logged.IsDeleted = ended.GetEndedUnixMs(), ended.GetIsDeleted()
	return logged
}

// hasLoggedRemoval reports whether EndLiveMixes has failed another studio's mix in this home. The caller holds the mutex.
func (r *Runner) hasLoggedRemoval(spec *apiv1.MixSpec) bool {
	value := r.loggedEnds[getMixKey(spec)]
	return value == loggedUnknownOutcome || value == loggedOtherOutcome
}

// keepLoggedFailure returns reported as the lost store would have it, which has recorded the failure that hasLoggedRemoval reports.
func keepLoggedFailure(reported *apiv1.Mix) *apiv1.Mix {
	mix := proto.CloneOf(reported)
	if status := mix.Status; status.State.IsFinal() {
		setFailedState(status)
	} else {
		status.State, status.Reason, status.EndedUnixMs = apiv1.MixState_MIX_STATE_FAILED, reasonLeftOrRemoved, time.Now().UnixMilli()
	}
	return mix
}

// applyEndLog completes record, which is about to become final, with the state, counts, drops and disclosure that a lost store had
// recorded. A coordinator that was restored from before the end of a mix fails it, and lacks its later uploads and drops. The caller
// holds the mutex.
func (r *Runner) applyEndLog(record *storepb.MixRecord, reported *apiv1.MixStatus) {
	if HasSucceeded(reported) {
		return // The coordinator has the whole history of this mix.
	}
	record.Mix = proto.CloneOf(record.GetMix())
	spec, status := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	if logged := r.getLoggedDisclosure(spec); logged > record.GetDisclosure() {
		record.Disclosure, record.DisclosureUnixMs, record.HasUnrecordedUploads = logged, 0, true
	}
	switch logged := apiv1.MixState(r.loggedEnds[getMixKey(spec)]); logged {
	case apiv1.MixState_MIX_STATE_COMPLETE, apiv1.MixState_MIX_STATE_PARTIAL:
		status.State, status.Reason, record.IsSuccessRebuilt = logged, "", true
	case apiv1.MixState_MIX_STATE_CANCELLED:
		status.State, status.Reason = logged, reasonCancelled
	default:
	}
	for index, member := range status.GetMembers() {
		switch {
		case !member.IsActive():
		case !r.hasLoggedDrop(spec, index):
			member.NeedsApproval = member.GetNeedsApproval() && !HasSucceeded(status)
		case index == spec.FindMember(r.studio) && r.hasLoggedRemoval(spec):
			member.DropReason = dropReasonLeft
		default:
			member.DropReason = "dropped for a reason that a restore of the coordinator has lost"
		}
	}
	if hasLoggedCounts(status) {
		for index, count := range listCounts(status) {
			*count = max(*count, r.loggedEnds[getCountKey(spec, index)])
		}
	}
	hasLoggedDrops := r.loggedEnds[getDetailKey(spec)]&(1<<disclosureShift-1) != 0
	if status.GetState() == apiv1.MixState_MIX_STATE_PARTIAL && !hasLoggedDrops && (GetCurrentGenerator(record) == nil || canSurviveDrop(status)) {
		status.Reason = ReasonUnknownDrops
	}
	if err := r.recoverRebuiltRecord(record); err != nil {
		r.logger.Warn("cannot read a generator", "mix", spec.GetNumber(), "error", err) // runRecoveryLoop retries.
	}
}

// recoverRebuiltRecord is the whole recovery of a record with IsSuccessRebuilt, which is never trained. It takes the generator and its
// status from the generator's file, or sets RecoveryError if that is absent or may precede a drop.
func (r *Runner) recoverRebuiltRecord(record *storepb.MixRecord) error {
	if !record.GetIsSuccessRebuilt() || !r.NeedsRecovery(record) {
		return nil
	}
	spec, rebuilt := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	stored, err := r.store.GetGeneratorRecord(spec.GetNumber())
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
		r.setGenerator(record, info, nil)
	}
	return nil
}

// markEndLogComplete appends the entry with the zero key. It requires a copied list from a coordinator that reports no holders of a
// restore: then no head is in a mix that both the coordinator and the log lack.
func (r *Runner) markEndLogComplete() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.loggedEnds[mixKey{}] == 0 {
		r.appendEndLog(mixKey{}, loggedAllHeads)
	}
}

// logMissingHead marks the log as incomplete if one of holders has a head that neither the store nor the log has, as in an older copy of
// the home. A later mix of that holder would hide this evidence. It requires a copied list.
func (r *Runner) logMissingHead(holders []string) error {
	if len(holders) == 0 {
		return nil
	}
	if isKnown, err := r.HasUnrecordedHead(); isKnown || err != nil {
		return err
	}
	recordedHolders := map[string]bool{}
	err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
		spec, members := record.GetMix().GetSpec(), record.GetMix().GetStatus().GetMembers()
		if index := spec.FindMember(r.studio); index > 0 && index < len(members) &&
			(record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_STYLE || members[index].GetRowCount() > 0) {
			recordedHolders[spec.GetRequester()] = true
		}
		return nil
	})
	if err == nil && slices.ContainsFunc(holders, func(holder string) bool { return !recordedHolders[holder] }) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.appendEndLog(mixKey{}, loggedMissingHead)
	}
	return err
}

// HasUnrecordedHead reports whether the end log has the upload of a head for a mix that the store lacks, or cannot exclude one.
func (r *Runner) HasUnrecordedHead() (bool, error) {
	keys := map[mixKey]bool{}
	r.mutex.Lock()
	isLogComplete := r.loggedEnds[mixKey{}] == loggedAllHeads
	for key, value := range r.loggedEnds {
		if apiv1.Disclosure(value>>disclosureShift) >= apiv1.Disclosure_DISCLOSURE_STYLE {
			keys[key] = true
		}
	}
	r.mutex.Unlock()
	err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
		delete(keys, getDetailKey(record.GetMix().GetSpec()))
		return nil
	})
	return len(keys) > 0 || !isLogComplete, err
}
