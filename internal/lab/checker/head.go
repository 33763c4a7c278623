package checker

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// The first byte of a sealed head.
const (
	previewHeadTag = 0x80
	finalHeadTag   = 0x81
)

// checkHeadTag reports whether an accepted upload is a sealed head with the expected tag.
func (m *mixChecker) checkHeadTag(head *upload, expectedTag byte) bool {
	data, err := m.index.payloads.LoadPayload(head.start.Payload)
	switch events := []*event{head.start}; {
	case err != nil:
		m.reportViolation(RuleMissingRecord, events, "%v", err)
	case !bytes.HasPrefix(data, []byte{expectedTag}):
		m.reportViolation(RuleWrongWeights, events, "the committed head of studio %s does not have the tag %#x",
			head.studio, expectedTag)
	default:
		return true
	}
	return false
}

// checkPreviews checks that each preview in a receipt is one that its member had sent.
func (m *mixChecker) checkPreviews(current *event) {
	for _, preview := range current.Receipt.GetPreviews() {
		index := slices.IndexFunc(m.uploads, func(sent *upload) bool {
			return sent.round == 0 && sent.start != nil && sent.digest == string(preview.GetDigest()) &&
				m.spec.FindMember(sent.studio) == int(preview.GetMemberIndex())
		})
		if memberIndex := preview.GetMemberIndex(); index < 0 && m.spec.IsSealed() && memberIndex < uint32(len(m.getCohort())) &&
			m.mayPrecedeRecording(m.getCohort()[memberIndex].GetStudio(), 0) { // An upload of a preview names no base version.
			m.result.PartlyRecordedMixCount = 1
		} else if index < 0 || !m.spec.IsSealed() {
			m.reportViolation(RuleForeignDelta, []*event{current},
				"version %d names a preview with digest %x that member %d had not sent",
				current.Receipt.GetVersion(), preview.GetDigest(), preview.GetMemberIndex())
		} else {
			m.checkHeadTag(m.uploads[index], previewHeadTag)
		}
	}
}

// isRowInReceipt reports whether receipt names row as a per-member contribution or as a preview.
func (m *mixChecker) isRowInReceipt(row history.Row, receipt *apiv1.Receipt) bool {
	isRow := func(named *apiv1.Contribution) bool {
		return named.GetMemberIndex() == row.MemberIndex && bytes.Equal(named.GetDigest(), row.Payload.Digest)
	}
	return slices.ContainsFunc(receipt.GetPreviews(), isRow) ||
		isPerMemberVersion(m.model.Manifest, receipt.GetVersion()) && slices.ContainsFunc(receipt.GetContributions(), isRow)
}

// checkCheckpointHead checks that an earlier receipt names a head of a checkpoint. All of them must have been observed.
func (m *mixChecker) checkCheckpointHead(observed *event, row history.Row) {
	for version := range observed.Receipt.GetVersion() {
		if m.isRowInReceipt(row, m.findReceipt(version+1).Receipt) {
			return
		}
	}
	m.reportViolation(RuleWrongWeights, []*event{observed}, "no receipt names the checkpoint's head of member %d", row.MemberIndex)
}
