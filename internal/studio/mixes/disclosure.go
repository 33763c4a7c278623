package mixes

// This file completes the record of what has left the studio after the state directory was lost or rolled back.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// rewindListCursor makes CopyMixList visit the stored live mixes again, because their records may be older than an upload.
func (r *Runner) rewindListCursor() error {
	cursor, err := r.store.GetListCursor()
	if err != nil {
		return err
	}
	for number := range r.liveMixes {
		cursor = min(cursor, number-1)
	}
	return r.store.PutListCursor(cursor)
}

// recordReportedUploads raises the disclosure of a recorded mix to the uploads that the coordinator has accepted. They include
// previews and the deltas of rounds that did not commit, which no status shows.
func (r *Runner) recordReportedUploads(mix *apiv1.Mix) error {
	index, usage, reported := mix.GetSpec().FindMember(r.studio), mix.GetUsage(), apiv1.Disclosure_DISCLOSURE_DELTAS
	if index < 0 || index >= len(usage.GetAcceptedBytes()) || usage.GetAcceptedBytes()[index] == 0 {
		return nil
	}
	if index > 0 && slices.Contains(usage.GetHeadMembers(), uint32(index)) {
		reported = apiv1.Disclosure_DISCLOSURE_STYLE
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record, err := r.store.GetMix(mix.GetSpec().GetNumber())
	if err != nil || record == nil || record.GetDisclosure() >= reported {
		return err
	}
	record.Disclosure, record.DisclosureUnixMs, record.HasUnrecordedUploads = reported, 0, true
	return r.saveRecordLocked(record)
}

// markUnrecordedUploads notes that status, which is about to enter record, counts deltas that the record cannot have seen. The
// record is durable before each upload, so its own count is at most one behind.
func (m *liveMix) markUnrecordedUploads(record *storepb.MixRecord, status *apiv1.MixStatus) {
	explainedCount := uint32(0)
	if record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_DELTAS {
		explainedCount = m.getMember().GetContributionCount() + 1
	}
	if status.GetMembers()[m.memberIndex].GetContributionCount() > explainedCount && !m.spec.UsesDeposits() {
		record.HasUnrecordedUploads = true
	}
}
