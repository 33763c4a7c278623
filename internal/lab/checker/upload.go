package checker

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

type uploadKey struct {
	studio, digest            string
	round, baseVersion, phase uint32
}

// upload holds the events of one delta: the same bytes under the same header, from any connection of one studio.
type upload struct {
	uploadKey
	events []*event
	// start and ack are the first of their kind, or nil.
	start, ack  *event
	isCommitted bool
}

func (m *mixChecker) addUploadEvent(current *event) {
	key := uploadKey{
		current.Studio, string(current.Digest), current.Header.GetRound(), current.Header.GetBaseVersion(), current.Header.GetPhase(),
	}
	if current.Kind == history.KindUploadStart {
		key.digest = string(current.Payload.Digest)
		m.result.MaxUploadBytes = max(m.result.MaxUploadBytes, current.Payload.SizeBytes)
	}
	delta := m.uploadsByKey[key]
	if delta == nil {
		delta = &upload{uploadKey: key}
		m.uploadsByKey[key] = delta
		m.uploads = append(m.uploads, delta)
	}
	delta.events = append(delta.events, current)
	if current.Kind == history.KindUploadStart && delta.start == nil {
		delta.start = current
	}
	if current.Kind == history.KindUploadResult && current.Refusal == nil && delta.ack == nil {
		delta.ack = current
	}
}

// checkUploads runs after checkVersions, which marks the committed uploads.
func (m *mixChecker) checkUploads() {
	acksByRound := map[uint32][]*event{}
	for _, delta := range m.uploads {
		if delta.ack == nil && !delta.isCommitted || m.isReplayUnderOtherHeader(delta) {
			continue
		}
		if delta.start == nil {
			m.reportViolation(RuleMissingRecord, delta.events[:1], "studio %s has an answer for round %d without the start of an upload",
				delta.studio, delta.round)
			continue
		}
		m.countAcceptedUpload(delta)
		if delta.round > 0 {
			m.checkRefusals(delta)
		}
		if sizeBytes := delta.start.Payload.SizeBytes; sizeBytes >= m.getBudgetBytes() {
			m.reportViolation(RuleOverBudget, delta.events, "a delta of %d bytes of studio %s was accepted, and the budget is %d",
				sizeBytes, delta.studio, m.getBudgetBytes())
		}
		if delta.ack == nil {
			continue
		}
		if m.spec.FindMember(delta.studio) < 0 {
			m.reportViolation(RuleForeignDelta, []*event{delta.ack},
				"a delta of studio %s, which is outside the cohort, was acknowledged", delta.studio)
			continue
		}
		if delta.round == 0 && m.spec.IsSealed() {
			continue // A later head may replace a preview before any receipt names it.
		}
		acks := acksByRound[delta.round]
		if i := slices.IndexFunc(acks, func(other *event) bool { return other.Studio == delta.studio }); i >= 0 {
			m.reportViolation(RuleDuplicateDelta, []*event{acks[i], delta.ack},
				"two different deltas of studio %s were acknowledged in round %d", delta.studio, delta.round)
			continue
		}
		acksByRound[delta.round] = append(acks, delta.ack)
		m.checkAckIsKept(delta, acksByRound[delta.round])
		m.checkResends(delta)
	}
}

// isReplayUnderOtherHeader reports whether the same bytes were accepted earlier for the same round. A delta is keyed by
// its round alone, so a replay is acknowledged whatever base version and phase it names.
func (m *mixChecker) isReplayUnderOtherHeader(delta *upload) bool {
	return !delta.isCommitted && slices.ContainsFunc(m.uploads, func(other *upload) bool {
		return other.round == delta.round && other.studio == delta.studio && other.digest == delta.digest &&
			(other.isCommitted || other.ack != nil && other.ack.TimeNs < delta.ack.TimeNs)
	})
}

func (m *mixChecker) countAcceptedUpload(delta *upload) {
	m.result.AcceptedUploadCount++
	m.result.AcceptedBytesByStudio[delta.studio] += int64(delta.start.Payload.SizeBytes)
	if i := slices.IndexFunc(delta.events, func(
		current *event,
	) bool {
		return current.Kind == history.KindUploadSent
	}); i >= 0 && delta.ack != nil {
		m.result.AckLatencies = append(m.result.AckLatencies, time.Duration(max(0, delta.ack.TimeNs-delta.events[i].TimeNs)))
	}
}

// checkAckIsKept checks promise 1 for one delta. roundAcks are the acknowledgements of its round so far, with its own.
func (m *mixChecker) checkAckIsKept(delta *upload, roundAcks []*event) {
	memberIndex, version := m.spec.FindMember(delta.studio), delta.baseVersion+1
	if delta.isCommitted {
		return
	}
	if next := m.findReceipt(version); next != nil && next.Receipt.GetRound() <= delta.round {
		m.reportViolation(RuleLostDelta, []*event{delta.ack, next},
			"the acknowledged delta of studio %s for round %d is not in version %d, which round %d created",
			delta.studio, delta.round, version, next.Receipt.GetRound())
		return
	}
	if base := m.findReceipt(delta.baseVersion); base != nil && base.Receipt.GetRound() >= delta.round {
		m.reportViolation(RuleLostDelta, []*event{delta.ack, base},
			"a delta of studio %s was acknowledged for round %d, which had closed at its base version %d",
			delta.studio, delta.round, delta.baseVersion)
		return
	}
	// The round is open, refused or unobserved. A lost delta would cause a refusal, so the refusal needs checking too.
	for _, current := range m.statuses {
		status := current.Status
		isOpen := status.GetRound() == delta.round && status.GetVersion() == delta.baseVersion && !status.GetState().IsFinal() &&
			!status.GetHasFinishedRounds()
		if isOpen && m.isBefore(delta.ack, current.Source, current.RequestTimeNs) && m.showsContributing(current, memberIndex) &&
			status.GetMembers()[memberIndex].GetRole() != apiv1.MemberRole_MEMBER_ROLE_DELIVERED {
			m.reportViolation(RuleLostDelta, []*event{delta.ack, current},
				"round %d is open and lacks the delta of studio %s that it acknowledged before this read", delta.round, delta.studio)
			return
		}
	}
	refusal := m.findRoundRefusal(delta)
	if refusal == nil {
		return
	}
	// A dropped member's delta counts for no quorum.
	counted := slices.DeleteFunc(slices.Clone(roundAcks), func(ack *event) bool {
		return !m.isActiveThroughRound(m.spec.FindMember(ack.Studio), delta.round)
	})
	if slices.Contains(counted, delta.ack) && len(counted) == m.computeQuorum(version, m.findMaxActiveCount(delta.round)) {
		m.reportViolation(RuleLostDelta, append(counted, refusal),
			"round %d was refused, although its %d acknowledged deltas are a quorum", delta.round, len(counted))
	}
}

// isActiveThroughRound reports whether no status shows the member as dropped or private, or one of a later round as neither.
func (m *mixChecker) isActiveThroughRound(memberIndex int, round uint32) bool {
	return !m.isEverDropped(memberIndex) && !m.mayBePrivate(memberIndex, math.MaxUint32) || slices.ContainsFunc(m.statuses, func(current *event) bool {
		return current.Status.GetRound() > round && m.showsContributing(current, memberIndex)
	})
}

// findMaxActiveCount returns the largest number of members that can have been active when round closed.
func (m *mixChecker) findMaxActiveCount(round uint32) int {
	count := len(m.getCohort())
	for _, current := range m.statuses {
		if current.Status.GetRound() <= round {
			count = min(count, current.Status.CountContributingMembers())
		}
	}
	return count
}

// findRoundRefusal returns an event that shows a later round on the same base version as delta, or nil.
func (m *mixChecker) findRoundRefusal(delta *upload) *event {
	if next := m.findReceipt(delta.baseVersion + 1); next != nil && next.Receipt.GetRound() > delta.round {
		return next
	}
	for _, current := range m.statuses {
		if current.Status.GetVersion() == delta.baseVersion && current.Status.GetRound() > delta.round {
			return current
		}
	}
	return nil
}

// checkRefusals checks that an accepted delta was not also refused.
func (m *mixChecker) checkRefusals(delta *upload) {
	for i, refused := range delta.events {
		if refused.Refusal == nil {
			continue
		}
		switch refused.Refusal.GetCode() {
		case apiv1.RefusalCode_REFUSAL_CODE_UPLOAD_IN_PROGRESS, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED,
			apiv1.RefusalCode_REFUSAL_CODE_BODY_TIMEOUT:
			continue // These say nothing about the delta.
		case apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, apiv1.RefusalCode_REFUSAL_CODE_NORM_EXCEEDED,
			apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET:
			// These hold for the same bytes at any time.
		default:
			// Any other refusal may precede an attempt that succeeds.
			isRetried := slices.ContainsFunc(delta.events[i:], func(later *event) bool { return later.Kind == history.KindUploadStart })
			if isRetried && (delta.ack == nil || !m.isBefore(delta.ack, refused.Source, refused.TimeNs)) {
				continue
			}
		}
		m.reportViolation(RuleChangedAnswer, delta.events[:i+1],
			"the delta of studio %s for round %d was accepted, and also refused with %v",
			delta.studio, delta.round, refused.Refusal.GetCode())
		return
	}
}

// checkResends checks that only an upload that began before the acknowledgement sent a large body after it. A small
// body travels with its header, before the coordinator can decline it.
func (m *mixChecker) checkResends(delta *upload) {
	if delta.start.Payload.SizeBytes <= apiv1.MaxInlineBytes {
		return
	}
	earlyUploadCounts := map[string]int{} // unanswered, by source
	for _, current := range delta.events {
		isAfterAck := m.isBefore(delta.ack, current.Source, current.TimeNs)
		switch {
		case current.Kind == history.KindUploadStart && !isAfterAck:
			earlyUploadCounts[current.Source]++
		case current.Kind == history.KindUploadResult:
			earlyUploadCounts[current.Source] = max(0, earlyUploadCounts[current.Source]-1)
		case current.Kind == history.KindUploadSent && isAfterAck && earlyUploadCounts[current.Source] == 0:
			m.reportViolation(RuleResentBody, []*event{delta.ack, current},
				"studio %s sent the %d bytes of its delta for round %d again after their acknowledgement",
				delta.studio, delta.start.Payload.SizeBytes, delta.round)
			return
		}
	}
}
