package checker

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// checkVersions checks each observed version, in order.
func (m *mixChecker) checkVersions(ctx context.Context) error {
	var latestVersion uint32
	for _, current := range m.events {
		latestVersion = max(latestVersion, current.getProgress().version)
	}
	m.result.UnobservedVersionCount = int(latestVersion)
	if len(m.observations) == 0 {
		return nil
	}
	weights := m.newWeights()
	var previous *event
	for _, version := range slices.Sorted(maps.Keys(m.observations)) {
		if err := ctx.Err(); err != nil {
			return err
		}
		first := m.findReceipt(version)
		if version > 0 {
			m.result.UnobservedVersionCount--
			m.checkChain(previous, first)
			m.checkQuorum(first)
			m.checkPreviews(first)
			m.recomputeVersion(first, m.checkContributions(first), weights)
		}
		for _, observed := range m.observations[version] {
			if !proto.Equal(observed.Receipt, first.Receipt) {
				m.reportViolation(RuleFork, []*event{first, observed}, "studios %s and %s received different receipts of version %d",
					first.Studio, observed.Studio, version)
			}
			m.checkObservation(observed, weights)
		}
		previous = first
	}
	return nil
}

// checkChain checks the position of current in the plan and in the chain. previous is the nearest earlier receipt.
func (m *mixChecker) checkChain(previous, current *event) {
	receipt, manifest := current.Receipt, m.model.Manifest
	version, roundCount := receipt.GetVersion(), countPlannedRounds(manifest)
	events := []*event{current}
	before := &apiv1.Receipt{Hash: m.spec.GetGenesisHash()}
	if previous != nil && previous.Receipt.GetVersion() > 0 {
		events, before = append(events, previous), previous.Receipt
	}
	if expected := hashReceipt(before.GetHash(), receipt); before.GetVersion() == version-1 &&
		string(receipt.GetHash()) != expected {
		m.reportViolation(RuleBrokenChain, events, "version %d has hash %x, expected %x", version, receipt.GetHash(), expected)
	}
	if int64(receipt.GetRound())-int64(before.GetRound()) < int64(version-before.GetVersion()) {
		m.reportViolation(RuleBrokenChain, events,
			"version %d is from round %d, and version %d from round %d: a round number was reused",
			version, receipt.GetRound(), before.GetVersion(), before.GetRound())
	}
	if phase := findPhase(manifest, version); receipt.GetPhase() != phase || receipt.GetIsCatchUp() != m.isCatchUp(version) ||
		version > roundCount && !isPerMemberVersion(manifest, version) {
		m.reportViolation(RuleBrokenChain, events[:1],
			"version %d has phase %d and is_catch_up %t, but the plan of %d rounds gives phase %d",
			version, receipt.GetPhase(), receipt.GetIsCatchUp(), roundCount, phase)
	}
}

func (m *mixChecker) checkQuorum(current *event) {
	receipt := current.Receipt
	if quorum := max(m.findMinQuorum(receipt.GetVersion()), int(receipt.GetQuorum())); len(receipt.GetContributions()) < quorum {
		m.reportViolation(RuleBelowQuorum, []*event{current},
			"version %d has %d contributions, and the quorum of this cohort of %d is %d",
			receipt.GetVersion(), len(receipt.GetContributions()), len(m.getCohort()), quorum)
	}
}

// checkContributions checks promise 2. It returns the uploads of the contributions, or nil if any is invalid.
func (m *mixChecker) checkContributions(current *event) (deltas []*upload) {
	receipt := current.Receipt
	for _, contribution := range receipt.GetContributions() {
		memberIndex := int(contribution.GetMemberIndex())
		if contribution.GetMemberIndex() >= uint32(len(m.getCohort())) {
			m.reportViolation(RuleForeignDelta, []*event{current}, "version %d has a contribution of member %d in a cohort of %d",
				receipt.GetVersion(), memberIndex, len(m.getCohort()))
			continue
		}
		studio := m.getCohort()[memberIndex].GetStudio()
		delta := m.uploadsByKey[uploadKey{
			studio, string(contribution.GetDigest()), receipt.GetRound(), receipt.GetVersion() - 1, receipt.GetPhase(),
		}]
		if m.spec.UsesDeposits() {
			delta = m.checkContributedDeposit(current, memberIndex, contribution.GetDigest())
		}
		isSent := delta != nil && delta.start != nil && !m.isBefore(current, delta.start.Source, delta.start.TimeNs)
		switch {
		case findContribution(receipt, memberIndex) != contribution:
			m.reportViolation(RuleDuplicateDelta, []*event{current}, "version %d has more than one contribution of studio %s",
				receipt.GetVersion(), studio)
		case !isSent && (m.mayPrecedeRecording(studio, receipt.GetVersion()-1) || m.mayPrecedeDepositRecording(memberIndex)):
			if m.result.PartlyRecordedMixCount = 1; delta != nil { // The studio has repeated the upload.
				delta.isCommitted = true
			}
		case !isSent:
			m.reportViolation(RuleForeignDelta, []*event{current},
				"version %d has a contribution with digest %x that studio %s had not sent for round %d on version %d",
				receipt.GetVersion(), contribution.GetDigest(), studio, receipt.GetRound(), receipt.GetVersion()-1)
		default:
			delta.isCommitted = true
			deltas = append(deltas, delta)
		}
	}
	if len(deltas) != len(receipt.GetContributions()) {
		return nil
	}
	return deltas
}

// checkObservation checks the payloads that one studio received with a version or a checkpoint.
func (m *mixChecker) checkObservation(observed *event, weights *mixWeights) {
	receipt, viewerIndex := observed.Receipt, m.spec.FindMember(observed.Studio)
	isVisible := func(memberIndex int) bool {
		return viewerIndex == 0 || viewerIndex == memberIndex && !m.spec.IsSealed()
	}
	for _, row := range observed.Rows {
		if !isVisible(int(row.MemberIndex)) {
			m.reportViolation(RuleDisclosure, []*event{observed}, "studio %s is not the requester and received the row of member %d",
				observed.Studio, row.MemberIndex)
		}
	}
	if observed.Kind == history.KindCheckpoint {
		m.checkCheckpoint(observed, weights, isVisible)
		return
	}
	isPerMember := isPerMemberVersion(m.model.Manifest, receipt.GetVersion())
	var updateDigest []byte
	if observed.Payload != nil {
		updateDigest = observed.Payload.Digest
	}
	if !bytes.Equal(updateDigest, receipt.GetUpdateDigest()) || isPerMember != (updateDigest == nil) || receipt.GetVersion() == 0 {
		m.reportViolation(RuleWrongWeights, []*event{observed},
			"studio %s received an update with digest %x in version %d of phase %d, whose receipt has %x",
			observed.Studio, updateDigest, receipt.GetVersion(), receipt.GetPhase(), receipt.GetUpdateDigest())
	}
	rowCounts := map[int]int{}
	for _, row := range observed.Rows {
		rowCounts[int(row.MemberIndex)]++
		if rowCounts[int(row.MemberIndex)] > 1 || !m.isRowInReceipt(row, receipt) {
			m.reportViolation(RuleWrongWeights, []*event{observed},
				"studio %s received a row of member %d that is not that member's contribution to version %d",
				observed.Studio, row.MemberIndex, receipt.GetVersion())
		}
	}
	for _, contribution := range receipt.GetContributions() {
		if i := int(contribution.GetMemberIndex()); isPerMember && isVisible(i) && rowCounts[i] == 0 && !m.mayLackRow(i, observed) {
			m.reportViolation(RuleMissingRow, []*event{observed}, "studio %s received version %d without the row of member %d",
				observed.Studio, receipt.GetVersion(), i)
		}
	}
}
