package checker

import (
	"bytes"
	"slices"
	"sort"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// progress is what an event proves about its mix. No field ever decreases.
type progress struct {
	version, round uint32
	hasEnded       bool
}

func (e *event) getProgress() progress {
	switch {
	case e.Kind == history.KindStatus:
		return progress{e.Status.GetVersion(), e.Status.GetRound(), e.Status.GetState().IsFinal()}
	case e.Kind == history.KindDelivery:
		return progress{version: e.Version}
	case e.Receipt != nil:
		return progress{version: e.Receipt.GetVersion(), round: e.Receipt.GetRound()}
	case e.Kind == history.KindUploadResult && e.Refusal == nil:
		return progress{version: e.Header.GetBaseVersion(), round: e.Header.GetRound()}
	}
	return progress{}
}

func (p progress) isBehind(other progress) bool {
	return p.version < other.version || p.round < other.round || other.hasEnded && !p.hasEnded
}

// progressLog holds, in time order, the events that were ahead of all before them.
type progressLog []*event

func (l *progressLog) addEvent(current *event) {
	if len(*l) == 0 || (*l)[len(*l)-1].getProgress().isBehind(current.getProgress()) {
		*l = append(*l, current)
	}
}

// findEventAhead returns an event from before timeNs that is ahead of state, or nil.
func (l progressLog) findEventAhead(state progress, timeNs int64) *event {
	count := sort.Search(len(l), func(i int) bool { return l[i].TimeNs >= timeNs })
	if count > 0 && state.isBehind(l[count-1].getProgress()) {
		return l[count-1]
	}
	return nil
}

// checkStatuses checks that no session goes backwards, and that no read is behind what was seen before it began. The
// second rule extends the first across connections and restarts. Concurrent reads may return in any order.
func (m *mixChecker) checkStatuses() {
	type session struct {
		source        string
		requestTimeNs int64
	}
	latestBySession := map[session]*event{}
	logsBySource := map[string]*progressLog{}
	var globalLog progressLog
	var final *event
	for _, current := range m.events {
		if logsBySource[current.Source] == nil {
			logsBySource[current.Source] = new(progressLog)
		}
		logsBySource[current.Source].addEvent(current)
		globalLog.addEvent(current)
		if current.Kind != history.KindStatus {
			continue
		}
		state, key := current.getProgress(), session{current.Source, current.RequestTimeNs}
		ahead := logsBySource[current.Source].findEventAhead(state, current.RequestTimeNs)
		if ahead == nil {
			ahead = globalLog.findEventAhead(state, current.RequestTimeNs-m.toleranceNs)
		}
		if previous := latestBySession[key]; previous != nil && state.isBehind(previous.getProgress()) {
			m.reportViolation(RuleRegression, []*event{previous, current}, "a session of studio %s received %+v after %+v",
				current.Studio, state, previous.getProgress())
		} else if ahead != nil {
			m.reportViolation(RuleStaleRead, []*event{ahead, current},
				"a read of studio %s returned %+v, but began after studio %s saw %+v",
				current.Studio, state, ahead.Studio, ahead.getProgress())
		}
		latestBySession[key] = current
		if state.hasEnded && final == nil {
			final = current
		}
	}
	if final != nil {
		m.checkFinalStatus(final)
	}
}

// checkDrops checks that no status shows a member as active after another has shown it as dropped.
func (m *mixChecker) checkDrops() {
	for memberIndex, share := range m.getCohort() {
		var drops, actives []*event
		for _, current := range m.statuses {
			if members := current.Status.GetMembers(); memberIndex >= len(members) {
				continue
			} else if members[memberIndex].IsActive() {
				actives = append(actives, current)
			} else if !slices.ContainsFunc(drops, current.isInSameSession) { // A session's first drop precedes its others.
				drops = append(drops, current)
			}
		}
		for _, dropped := range drops {
			isLater := func(active *event) bool {
				return active.isInSameSession(dropped) && active.TimeNs > dropped.TimeNs ||
					m.isBefore(dropped, active.Source, active.RequestTimeNs) || dropped.getProgress().isBehind(active.getProgress())
			}
			if i := slices.IndexFunc(actives, isLater); i >= 0 {
				m.reportViolation(RuleRegression, []*event{dropped, actives[i]}, "studio %s is active again after it was dropped",
					share.GetStudio())
				break
			}
		}
	}
}

func (e *event) isInSameSession(other *event) bool {
	return e.Source == other.Source && e.RequestTimeNs == other.RequestTimeNs
}

// haveSameOutcome reports whether two final statuses agree on the state, the version, the active members and their row counts.
func haveSameOutcome(first, second *apiv1.MixStatus) bool {
	return first.GetState() == second.GetState() && first.GetVersion() == second.GetVersion() &&
		slices.EqualFunc(first.GetMembers(), second.GetMembers(), func(left, right *apiv1.MemberStatus) bool {
			return left.IsActive() == right.IsActive() && left.GetRowCount() == right.GetRowCount()
		})
}

func (m *mixChecker) checkFinalStatus(final *event) {
	status := final.Status
	for _, current := range m.events {
		if state := current.getProgress(); state.version > status.GetVersion() ||
			state.hasEnded && !haveSameOutcome(status, current.Status) {
			m.reportViolation(RuleFork, []*event{final, current},
				"the mix ended as %v at version %d, which a %s of studio %s contradicts",
				status.GetState(), status.GetVersion(), current.Kind, current.Studio)
			break
		}
	}
	isComplete := status.GetState() == apiv1.MixState_MIX_STATE_COMPLETE
	if !isComplete && status.GetState() != apiv1.MixState_MIX_STATE_PARTIAL {
		return
	}
	if m.model == nil || m.findReceipt(status.GetVersion()) == nil {
		if len(m.getCohort()) > 0 && m.mayPrecedeRecording(m.getCohort()[0].GetStudio(), status.GetVersion()) {
			m.result.PartlyRecordedMixCount = 1
		} else {
			m.reportViolation(RuleMissingRecord, []*event{final}, "the mix is %v, but no studio received its final version, %d",
				status.GetState(), status.GetVersion())
		}
		return
	}
	if roundCount := countPlannedRounds(m.model.Manifest); status.GetVersion() < roundCount ||
		len(status.GetMembers()) != len(m.getCohort()) {
		m.reportViolation(RuleMissingRow, []*event{final}, "the mix is %v with %d of %d rounds and %d of %d members",
			status.GetState(), status.GetVersion(), roundCount, len(status.GetMembers()), len(m.getCohort()))
		return
	}
	for i, member := range status.GetMembers() {
		lacksRow := isPerMemberVersion(m.model.Manifest, status.GetVersion()) &&
			(member.GetRowCount() == 0 || !m.mayHaveRow(i, status.GetVersion()))
		if m.showsContributing(final, i) && lacksRow || !member.IsActive() && isComplete {
			m.reportViolation(RuleMissingRow, []*event{final}, "the mix is %v without a committed row of studio %s",
				status.GetState(), m.getCohort()[i].GetStudio())
		}
	}
}

// mayHaveRow reports whether a per-member version up to lastVersion has a row of the member, or was not observed.
func (m *mixChecker) mayHaveRow(memberIndex int, lastVersion uint32) bool {
	for version := lastVersion; version > 0 && isPerMemberVersion(m.model.Manifest, version); version-- {
		if observed := m.findReceipt(version); observed == nil || findContribution(observed.Receipt, memberIndex) != nil {
			return true
		}
	}
	return false
}

func findContribution(receipt *apiv1.Receipt, memberIndex int) *apiv1.Contribution {
	i := slices.IndexFunc(receipt.GetContributions(), func(contribution *apiv1.Contribution) bool {
		return int(contribution.GetMemberIndex()) == memberIndex
	})
	if i < 0 {
		return nil
	}
	return receipt.GetContributions()[i]
}

// checkDeliveries checks that the versions delivered to a studio ascend, within a process and across its restarts. Two
// processes of one studio that run at once are not ordered, so a process is compared with what preceded its start.
func (m *mixChecker) checkDeliveries() {
	latestBySource := map[string]*event{}
	logsByStudio := map[string]progressLog{}
	for _, current := range m.events {
		if current.Kind != history.KindDelivery {
			continue
		}
		studioLog := logsByStudio[current.Studio]
		if previous := latestBySource[current.Source]; previous != nil && current.Version < previous.Version {
			m.reportViolation(RuleRegression, []*event{previous, current}, "studio %s was given version %d after version %d",
				current.Studio, current.Version, previous.Version)
		} else if ahead := studioLog.findEventAhead(current.getProgress(),
			m.index.openTimesNs[current.Source]-m.toleranceNs); ahead != nil {
			m.reportViolation(RuleRegression, []*event{ahead, current},
				"studio %s was given version %d after a restart, and version %d before it", current.Studio, current.Version, ahead.Version)
		}
		studioLog.addEvent(current)
		latestBySource[current.Source], logsByStudio[current.Studio] = current, studioLog
		if observed := m.findReceipt(current.Version); observed == nil && m.mayPrecedeRecording(current.Studio, current.Version) {
			m.result.PartlyRecordedMixCount = 1
		} else if observed == nil || !bytes.Equal(observed.Receipt.GetHash(), current.Digest) {
			m.reportViolation(RuleFork, []*event{current}, "studio %s was given version %d with hash %x, which is not in the chain",
				current.Studio, current.Version, current.Digest)
		}
	}
}

// listUnknownReports returns the events that name the mix as unknown, and the members' pages of mixes that omit it. A session
// asks only about live mixes, so only a page shows the loss of an ended one.
func (m *mixChecker) listUnknownReports() []*event {
	reports := slices.DeleteFunc(slices.Clone(m.events), func(current *event) bool { return current.Kind != history.KindUnknownMix })
	for _, share := range m.getCohort() {
		for _, page := range m.index.mixLists[share.GetStudio()] {
			index, isListed := slices.BinarySearch(page.ListedMixes, m.number)
			if m.number > page.AfterMix && !isListed && (len(page.ListedMixes) == 0 || index < len(page.ListedMixes)) {
				reports = append(reports, page)
			}
		}
	}
	return reports
}

// checkUnknownReports checks that the coordinator forgets no mix early. An ended one may expire, so a report is wrong only
// if it comes within the receipt retention of a time at which the mix was live.
func (m *mixChecker) checkUnknownReports() {
	for _, current := range m.listUnknownReports() {
		if memberIndex := m.spec.FindMember(current.Studio); memberIndex < 0 || m.isEverDropped(memberIndex) {
			continue
		}
		isTooRecentToExpire := func(seen *event) bool {
			maxAgeMs := uint64(max(0, current.TimeNs-seen.RequestTimeNs+m.toleranceNs) / int64(time.Millisecond))
			return !seen.Status.GetState().IsFinal() && m.isBefore(seen, current.Source, current.RequestTimeNs) &&
				maxAgeMs < current.ReceiptRetentionMs
		}
		if i := slices.IndexFunc(m.statuses, isTooRecentToExpire); i >= 0 {
			m.reportViolation(RuleLostDelta, []*event{m.statuses[i], current},
				"studio %s was told that the mix is unknown, after studio %s saw it", current.Studio, m.statuses[i].Studio)
			return
		}
	}
}
