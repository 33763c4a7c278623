package mixes

// This file holds the owner's decisions about single mixes, which the agent enforces whatever the coordinator reports.

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"math"
	"path/filepath"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const ownerDecisionsFormatVersion = 1

// EventApprovalRequested is the kind of the event that asks the owner to approve a mix.
const EventApprovalRequested = "approval_requested"

// ownerDecisions is a file in the identity directory, so that it outlasts a state directory that is lost or rolled back. The keys
// are genesis hashes in hexadecimal. Entries are only added, and a departure overrides an approval.
type ownerDecisions struct {
	FormatVersion int `json:"format_version"`
	// Approvals holds the numbers of the mixes that the owner has approved, or that had a delta of the studio before the owner
	// required approval.
	Approvals map[string]uint64 `json:"approvals"`
	// Departures holds the reasons for which the studio has left mixes.
	Departures map[string]string `json:"departures"`
	// UnsealedMixes holds the numbers of the mixes without a key that were live before their requester's first key was pinned.
	UnsealedMixes map[string]uint64 `json:"unsealed_mixes,omitempty"`
}

func formatDecisionKey(spec *apiv1.MixSpec) string { return hex.EncodeToString(spec.GetGenesisHash()) }

func (d ownerDecisions) addApproval(spec *apiv1.MixSpec) {
	d.Approvals[formatDecisionKey(spec)] = spec.GetNumber()
}

// addDeparture keeps an earlier reason, and ignores an empty one.
func (d ownerDecisions) addDeparture(spec *apiv1.MixSpec, reason string) {
	if reason != "" && d.getDeparture(spec) == "" {
		d.Departures[formatDecisionKey(spec)] = reason
	}
}

func (d ownerDecisions) getDeparture(spec *apiv1.MixSpec) string {
	return d.Departures[formatDecisionKey(spec)]
}

func (d ownerDecisions) isApproved(spec *apiv1.MixSpec) bool {
	_, isApproved := d.Approvals[formatDecisionKey(spec)]
	return isApproved
}

func (d ownerDecisions) predatesPinnedKey(spec *apiv1.MixSpec) bool {
	_, isRecorded := d.UnsealedMixes[formatDecisionKey(spec)]
	return isRecorded
}

// recordUnsealedMixes precedes a head for requester, whose sealing may pin the first key. That key is no change for the live mixes
// that release 1dd2685 has requested without one.
func (r *Runner) recordUnsealedMixes(requester string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.updateOwnerDecisions(func(decisions ownerDecisions) {
		for _, mix := range r.liveMixes {
			if spec := mix.spec; spec.GetRequester() == requester && !spec.IsSealed() && !r.config.Keyring.HasKeyChanged(spec) {
				decisions.UnsealedMixes[formatDecisionKey(spec)] = spec.GetNumber()
			}
		}
	})
}

func (r *Runner) getOwnerDecisionsPath() string {
	return filepath.Join(pki.GetIdentityDirectory(r.config.Home), "mix-decisions.json")
}

// loadOwnerDecisions creates a missing file from the stored live mixes, because release 178d49d kept its vetoes in the store
// and its approvals only at the coordinator. Approvals are imported only once, so those of a lost file are asked for again.
func (r *Runner) loadOwnerDecisions() error {
	isImported, err := r.store.HasImportedApprovals()
	if err != nil {
		return err
	}
	if err = jsonfile.ReadFile(r.getOwnerDecisionsPath(), ownerDecisionsFormatVersion, &r.decisions); errors.Is(err, fs.ErrNotExist) {
		err = r.importOwnerDecisions(!isImported)
	}
	if err != nil || isImported {
		return err
	}
	return r.store.PutApprovalsImported(true)
}

func (r *Runner) importOwnerDecisions(includesApprovals bool) error {
	records, err := r.store.ListLiveMixes()
	if err != nil {
		return err
	}
	wasRequested := map[uint64]bool{}
	err = r.store.VisitEvents(0, math.MaxInt64, func(stored *storepb.Event) error {
		if stored.GetEvent().GetKind() == EventApprovalRequested {
			wasRequested[stored.GetEvent().GetMix()] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	hasSeveralKeys, err := r.listRequestersWithSeveralKeys()
	if err != nil {
		return err
	}
	state := r.config.Consent.GetState()
	return r.updateOwnerDecisions(func(decisions ownerDecisions) {
		for _, record := range records {
			spec := record.GetMix().GetSpec()
			member := record.GetMix().GetStatus().GetMembers()[spec.FindMember(r.studio)]
			// A mix that was requested before the owner required approval lacks needs_approval too, but raised no event.
			// A changed key raised the same event, and the approval of any other mix may have pinned that key since.
			isEventEvidence := wasRequested[spec.GetNumber()] && !r.config.Keyring.HasKeyChanged(spec) &&
				!hasSeveralKeys[spec.GetRequester()]
			wasAllowed := !member.GetNeedsApproval() && member.GetPauseReason() != ReasonNotApproved &&
				(member.GetContributionCount() > 0 || isEventEvidence)
			if record.GetIsVetoed() {
				decisions.addDeparture(spec, reasonVetoed)
			} else if includesApprovals && wasAllowed && state.DecideMix(r.studio, spec).RequiresApproval {
				decisions.addApproval(spec)
			}
		}
	})
}

// listRequestersWithSeveralKeys returns the set of the requesters whose stored mixes are sealed to different keys.
func (r *Runner) listRequestersWithSeveralKeys() (map[string]bool, error) {
	keys, hasSeveralKeys := map[string]string{}, map[string]bool{}
	err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); spec.IsSealed() {
			requester, key := spec.GetRequester(), string(spec.GetRequest().GetHeadKey())
			if keys[requester] != "" && keys[requester] != key {
				hasSeveralKeys[requester] = true
			}
			keys[requester] = key
		}
		return nil
	})
	return hasSeveralKeys, err
}

// updateOwnerDecisions applies update to a copy of the decisions, and stores the result durably. The caller holds the mutex.
func (r *Runner) updateOwnerDecisions(update func(ownerDecisions)) error {
	next := ownerDecisions{ownerDecisionsFormatVersion, map[string]uint64{}, map[string]string{}, map[string]uint64{}}
	maps.Copy(next.Approvals, r.decisions.Approvals)
	maps.Copy(next.Departures, r.decisions.Departures)
	maps.Copy(next.UnsealedMixes, r.decisions.UnsealedMixes)
	update(next)
	if next.FormatVersion == r.decisions.FormatVersion && maps.Equal(next.Approvals, r.decisions.Approvals) &&
		maps.Equal(next.Departures, r.decisions.Departures) && maps.Equal(next.UnsealedMixes, r.decisions.UnsealedMixes) {
		return nil
	}
	err := jsonfile.WriteFile(r.getOwnerDecisionsPath(), next)
	if err == nil {
		r.decisions = next
	}
	return err
}

// PrepareConsentChange stores what a change of the consent means for the live mixes, before the change is stored. The studio
// leaves permanently those that either consent forbids. A new need for approval exempts those that already have a delta of it.
func (r *Runner) PrepareConsentChange(previous, next consent.State) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.updateOwnerDecisions(func(decisions ownerDecisions) {
		for _, mix := range r.liveMixes {
			if IsLocal(mix.spec) || !mix.getMember().IsActive() {
				continue
			}
			before, after := previous.DecideMix(r.studio, mix.spec), next.DecideMix(r.studio, mix.spec)
			decisions.addDeparture(mix.spec, before.Refusal)
			decisions.addDeparture(mix.spec, after.Refusal)
			if after.RequiresApproval && !before.RequiresApproval && mix.hasDeliveredDelta() {
				decisions.addApproval(mix.spec)
			}
		}
	})
}

// hasDeliveredDelta requires both records to agree: the studio's also counts an upload that still waits for a connection.
func (m *liveMix) hasDeliveredDelta() bool {
	member := m.getMember()
	return m.record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_DELTAS &&
		(member.GetContributionCount() > 0 || member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_DELIVERED)
}

// getOwnerDecision returns the reason for which the studio leaves the mix, or else whether the mix waits for ApproveMix. The
// caller holds the mutex.
func (m *liveMix) getOwnerDecision() (refusal string, isApprovalPending bool) {
	runner := m.runner
	if departure := runner.decisions.getDeparture(m.spec); departure != "" || IsLocal(m.spec) {
		return departure, false
	}
	decision := runner.config.Consent.DecideMix(m.spec)
	return decision.Refusal, decision.RequiresApproval && !runner.decisions.isApproved(m.spec)
}

// EnforceOwnerDecisions is ReconcileMixes, and also discards the payloads of forbidden mixes that wait in the connection's buffers.
func (r *Runner) EnforceOwnerDecisions() {
	r.enforcementMutex.Lock()
	defer r.enforcementMutex.Unlock()
	r.ReconcileMixes()
	mayHaveQueuedPayload := false
	r.mutex.Lock()
	for _, mix := range r.liveMixes {
		if refusal, isApprovalPending := mix.getOwnerDecision(); refusal != "" || isApprovalPending || mix.isPrivate() {
			mayHaveQueuedPayload = mayHaveQueuedPayload || len(mix.unansweredUploads) > 0
			for upload := range mix.unansweredUploads {
				upload.cancel() // reconcileUploads lets one continue if the status shows a delivery.
			}
			clear(mix.unansweredUploads)
		}
	}
	r.mutex.Unlock()
	if mayHaveQueuedPayload {
		r.client.AbortConnection()
	}
}
