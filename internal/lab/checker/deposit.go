package checker

import (
	"bytes"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// grantKey identifies the grant of a studio's deposit to a mix.
type grantKey struct {
	studio, digest string
	mix            uint64
}

// addStudioEvent indexes a record that belongs to no mix.
func (x *historyIndex) addStudioEvent(location history.Location) error {
	current, err := x.readEvent(location)
	switch {
	case err != nil:
		return err
	case current.Kind == history.KindCommit && current.Digest != nil:
		for _, mix := range current.ListedMixes {
			x.isGranted[grantKey{current.Studio, string(current.Digest), mix}] = true
		}
		return nil
	case current.Kind == history.KindCommit:
		x.commits[current.Studio] = append(x.commits[current.Studio], current)
		return nil
	case current.Header.IsDeposit():
		x.deposits.addUploadEvent(current)
		return nil
	}
	x.linesByMix[0] = append(x.linesByMix[0], location)
	return nil
}

// checkDepositUploads checks and counts the acknowledged deposits.
func (x *historyIndex) checkDepositUploads() *Result {
	m := x.deposits
	for _, deposit := range m.uploads {
		if deposit.ack == nil || deposit.start == nil {
			continue
		}
		if m.countAcceptedUpload(deposit); deposit.start.Payload.SizeBytes >= apiv1.MaxBudgetBytes {
			m.reportViolation(RuleOverBudget, deposit.events, "a deposit of %d bytes of studio %s was accepted",
				deposit.start.Payload.SizeBytes, deposit.studio)
		}
	}
	return &m.result
}

// findDeposit returns a recorded upload of the member, or nil.
func (m *mixChecker) findDeposit(memberIndex int, digest []byte) *upload {
	deposit := m.index.deposits.uploadsByKey[uploadKey{studio: m.getCohort()[memberIndex].GetStudio(), digest: string(digest)}]
	if deposit == nil || deposit.start == nil {
		return nil
	}
	return deposit
}

// checkContributedDeposit returns a copy of the deposit that the version of current names, or nil.
func (m *mixChecker) checkContributedDeposit(current *event, memberIndex int, digest []byte) *upload {
	deposit := m.findDeposit(memberIndex, digest)
	if deposit == nil {
		return nil
	}
	events := []*event{deposit.start, current}
	if !m.isForMix(deposit, digest, memberIndex) {
		m.reportViolation(RuleForeignDelta, events, "the deposit of studio %s is for another model, style or mix", deposit.studio)
	}
	if sizeBytes := deposit.start.Payload.SizeBytes; sizeBytes >= m.getBudgetBytes() {
		m.reportViolation(RuleOverBudget, events, "a deposit has %d bytes, and the budget is %d", sizeBytes, m.getBudgetBytes())
	}
	// The round has committed after the mix's creation, and after the start of each read that lacks its version.
	afterNs := time.UnixMilli(m.spec.GetCreatedUnixMs()).UnixNano()
	for _, read := range m.statuses {
		if read.Status.GetVersion() == 0 {
			afterNs = max(afterNs, read.RequestTimeNs)
		}
	}
	m.checkWithdrawals(deposit, current, afterNs, nil)
	return new(*deposit)
}

// mayPrecedeDepositRecording reports whether the coordinator dates the member's deposit before the start of that studio's history.
func (m *mixChecker) mayPrecedeDepositRecording(memberIndex int) bool {
	startTimeNs, isRecorded := m.index.startTimesNs[m.getCohort()[memberIndex].GetStudio()]
	return slices.ContainsFunc(m.statuses, func(read *event) bool {
		members := read.Status.GetMembers()
		return memberIndex < len(members) && members[memberIndex].GetDepositUnixMs() != 0 &&
			(!isRecorded || time.UnixMilli(members[memberIndex].GetDepositUnixMs()).UnixNano() < startTimeNs+m.toleranceNs)
	})
}

// checkDepositDeliveries checks that only the requester downloads deposits, and only those of the mix's version or their replacements.
func (m *mixChecker) checkDepositDeliveries() {
	omittedDigests := map[uint32][]string{} // by member index
	for _, delivery := range m.events {
		index, events := int(delivery.MemberIndex), []*event{delivery}
		if m.spec.UsesDeposits() && delivery.Receipt != nil && delivery.Studio != m.spec.GetRequester() {
			m.reportViolation(RuleDisclosure, events, "studio %s is not the requester and received the mean of deposits", delivery.Studio)
		}
		if delivery.Kind != history.KindDeposit {
			continue
		}
		version := m.findReceipt(1)
		if !m.spec.UsesDeposits() || delivery.Studio != m.spec.GetRequester() || delivery.MemberIndex >= uint32(len(m.getCohort())) ||
			version != nil && !bytes.Equal(findContribution(version.Receipt, index).GetDigest(), delivery.Digest) &&
				!m.mayBeReplacement(delivery, omittedDigests) {
			m.reportViolation(RuleDisclosure, events, "studio %s received a deposit that is in no version of its own mix", delivery.Studio)
		} else if deposit := m.findDeposit(index, delivery.Digest); deposit != nil {
			m.checkWithdrawals(deposit, delivery, delivery.RequestTimeNs, m.getCohort())
		}
	}
}

// mayBeReplacement reports whether a status accounts for the delivered deposit, or none was requested after delivery. A recorded replacement
// must be of the member's style and the mix's model. Each deposit that no status names takes one of the replacements that a status omits.
func (m *mixChecker) mayBeReplacement(delivery *event, omittedDigests map[uint32][]string) bool {
	index := int(delivery.MemberIndex)
	deposit := m.findDeposit(index, delivery.Digest)
	if deposit != nil && !m.isForMix(deposit, delivery.Digest, index) {
		return false
	}
	hasMember := func(isMatch func(*apiv1.MemberStatus) bool) bool {
		return slices.ContainsFunc(m.statuses, func(read *event) bool {
			return index < len(read.Status.GetMembers()) && isMatch(read.Status.GetMembers()[index])
		})
	}
	isNamed := func(member *apiv1.MemberStatus) bool {
		// A status has only the revision of an earlier replacement. The first replaced deposit is that of the version.
		replaced := member.GetReplacedDeposits()
		return bytes.Equal(member.GetReplacementDigest(), delivery.Digest) ||
			slices.ContainsFunc(replaced[min(1, len(replaced)):], func(earlier *apiv1.ReplacedDeposit) bool {
				return deposit == nil || earlier.GetStyleRevision() == deposit.start.Header.GetStyleRevision()
			})
	}
	isLater := func(read *event) bool {
		return read.Status.GetState().IsFinal() || m.isBefore(delivery, read.Source, read.RequestTimeNs)
	}
	omitted := omittedDigests[delivery.MemberIndex]
	if hasMember(isNamed) || !slices.ContainsFunc(m.statuses, isLater) || slices.Contains(omitted, string(delivery.Digest)) {
		return true
	}
	omittedDigests[delivery.MemberIndex] = append(omitted, string(delivery.Digest))
	return hasMember(func(member *apiv1.MemberStatus) bool { return int(member.GetOmittedReplacementCount()) > len(omitted) })
}

func (m *mixChecker) isForMix(deposit *upload, digest []byte, memberIndex int) bool {
	header := deposit.start.Header.GetDeposit()
	return header.GetModel() == m.spec.GetRequest().GetModel() && header.GetStyle() == m.getCohort()[memberIndex].GetStyle() &&
		(header.GetMix() == 0 || header.GetMix() == m.number || m.index.isGranted[grantKey{deposit.studio, string(digest), m.number}])
}

// checkWithdrawals reports a use after afterNs of a deposit whose style or a parent style was withdrawn between its last upload and that time.
// sparedCohort is that of a mix which already has the deposit, and keeps it after a shorter list that still has the whole cohort.
func (m *mixChecker) checkWithdrawals(deposit *upload, use *event, afterNs int64, sparedCohort []*apiv1.Share) {
	header := deposit.start.Header.GetDeposit()
	styles := append([]string{header.GetStyle()}, header.GetParentStyles()...)
	for _, commit := range m.index.commits[deposit.studio] {
		isWithdrawn := func(style string) bool {
			if style == header.GetStyle() && header.GetGroupKeyId() == 0 && m.isListedAtUse(commit, header, use) {
				return withdrawsEveryMix(commit, style)
			}
			return withdrawsStyle(commit, style, sparedCohort)
		}
		if slices.ContainsFunc(styles, isWithdrawn) && m.isBefore(commit, "", afterNs) &&
			!slices.ContainsFunc(deposit.events, func(sent *event) bool {
				return sent.Kind == history.KindUploadStart && !m.isBefore(sent, commit.Source, commit.RequestTimeNs)
			}) {
			m.reportViolation(RuleDisclosure, []*event{deposit.start, commit, use},
				"a deposit of studio %s was used after the confirmed withdrawal of its style", deposit.studio)
			return
		}
	}
}

// isListedAtUse reports whether commit replaces one list of the deposit's style by another, and it or a later commit before use has the whole
// cohort. For a deposit that is not standing, a first list counts too.
func (m *mixChecker) isListedAtUse(commit *event, header *apiv1.DepositHeader, use *event) bool {
	style := header.GetStyle()
	return (header.GetMix() != 0 || !commit.PreviousSharing.FindStyle(style).GetIsSharedWithAll()) && commit.Sharing.FindStyle(style).IsShared() &&
		slices.ContainsFunc(m.index.commits[commit.Studio], func(other *event) bool {
			return !m.isBefore(other, commit.Source, commit.RequestTimeNs) && !m.isBefore(use, other.Source, other.RequestTimeNs) &&
				other.Sharing.FindStyle(style).FindForbiddenStudio(commit.Studio, m.getCohort()) == ""
		})
}

// withdrawsEveryMix reports whether commit restricts the style in another respect than its list.
func withdrawsEveryMix(commit *event, style string) bool {
	before, after := commit.PreviousSharing.FindStyle(style), commit.Sharing.FindStyle(style)
	return slices.Contains(commit.WithdrawnStyles, style) || after.GetRequiresApproval() && !before.GetRequiresApproval() ||
		after.GetTerms().IsStricterThan(before.GetTerms())
}

func withdrawsStyle(commit *event, style string, sparedCohort []*apiv1.Share) bool {
	before, after := commit.PreviousSharing.FindStyle(style), commit.Sharing.FindStyle(style)
	isSpared := sparedCohort != nil && after.FindForbiddenStudio(commit.Studio, sparedCohort) == ""
	// No list holds the empty ID, which stands for every other studio.
	return withdrawsEveryMix(commit, style) || !isSpared && slices.ContainsFunc(append([]string{""}, before.GetStudios()...), func(partner string) bool {
		return before.IsSharedWith(partner) && !after.IsSharedWith(partner)
	})
}
