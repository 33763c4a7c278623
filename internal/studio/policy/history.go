package policy

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// HistoryEntry is a decision as the owner sees it.
type HistoryEntry struct {
	Record *policypb.Record
	// IsApplied is false for a widening that the coordinator has refused or lost.
	IsApplied bool
	// IsUnconfirmed is set for a restriction that only this home enforces so far.
	IsUnconfirmed bool
}

// ListHistory returns the records that have a summary, oldest first.
func (p *Policy) ListHistory() (entries []HistoryEntry) {
	isApplied := make(map[uint64]bool, len(p.applied))
	for _, record := range p.applied {
		isApplied[record.GetId()] = true
	}
	for _, record := range selectRecords(p.Records, func(record *policypb.Record) bool { return record.GetSummary() != "" }) {
		entries = append(entries, HistoryEntry{record, isApplied[record.GetId()], slices.Contains(p.uncommitted, record)})
	}
	return entries
}
