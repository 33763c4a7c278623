package store

// The table of summaries has a copy of each mix's record, so that a lost or rolled-back state directory costs no name, deletion,
// disclosure or outcome. A summary follows its durable record, and skips the rounds of a live mix that were not shown.

import (
	"errors"
	"fmt"
	"maps"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// SummaryTable has the keys of FormatSummaryKey.
var SummaryTable = records.NewMessageTable[*storepb.MixRecord]("mixes")

// FormatSummaryKey includes the genesis hash, because a restored coordinator can reuse a number.
func FormatSummaryKey(number uint64, genesisHash []byte) string {
	return fmt.Sprintf("%d/%.8x", number, genesisHash)
}

type summaryWriter struct {
	// tables is nil until AttachTables.
	tables *records.Store
	// writeMutex orders the writes to tables. It is taken before mutex, which guards pending.
	writeMutex, mutex sync.Mutex
	pending           map[uint64]*pendingSummary
}

// pendingSummary is a record that its summary may lack.
type pendingSummary struct {
	record *storepb.MixRecord
	// The mix's events and its end are durable once the database has synced eventWriteCount writes. An earlier summary would lose them in a
	// crash, because the change that causes them would not occur again.
	eventWriteCount uint64
	// isProgress is set once writeSummaries has found that only a display needs the record.
	isProgress bool
}

// AttachTables gives the store and the summaries in tables what the other has, and keeps the summaries current from then on. It
// precedes any concurrent use of the store.
func (s *Store) AttachTables(tables *records.Store) error {
	summaries, err := SummaryTable.ListInWriteOrder(tables)
	for i := 0; i < len(summaries) && err == nil; i++ {
		var existing *storepb.MixRecord
		existing, err = s.GetMix(summaries[i].GetMix().GetSpec().GetNumber())
		if err == nil && (existing == nil || (isSameMix(existing, summaries[i]) && !proto.Equal(existing, summaries[i]))) {
			err = s.mergeMix(summaries[i])
		}
	}
	s.summaries.tables, s.summaries.pending = tables, map[uint64]*pendingSummary{}
	return errors.Join(err, s.VisitMixes(func(record *storepb.MixRecord) error {
		s.addPendingSummary(record, false)
		return nil
	}), s.SyncForDisplay(s.GetWriteCount()))
}

// SyncForDisplay is SyncThrough that also makes the summaries of those writes durable, with the progress of the live mixes.
func (s *Store) SyncForDisplay(writeCount uint64) error {
	defer s.writeSummaries(true)
	return s.SyncThrough(writeCount)
}

func (m *Mixes) addPendingSummary(record *storepb.MixRecord, hasEvents bool) {
	m.summaries.mutex.Lock()
	defer m.summaries.mutex.Unlock()
	if m.summaries.tables == nil {
		return
	}
	number, added := record.GetMix().GetSpec().GetNumber(), &pendingSummary{record: record}
	if hasEvents || record.GetMix().GetStatus().GetState().IsFinal() {
		added.eventWriteCount = m.GetWriteCount()
	} else if previous := m.summaries.pending[number]; previous != nil {
		added.eventWriteCount = previous.eventWriteCount
	}
	m.summaries.pending[number] = added
}

// writeSummaries keeps the records pending after a failure, which package records logs, because the database has them.
func (m *Mixes) writeSummaries(isForDisplay bool) {
	writer := &m.summaries
	if writer.tables == nil {
		return
	}
	writer.writeMutex.Lock()
	defer writer.writeMutex.Unlock()
	writer.mutex.Lock()
	written := maps.Clone(writer.pending)
	writer.mutex.Unlock()
	err := writer.tables.Update(func(batch *records.Batch) error {
		for number, pending := range written {
			key := FormatSummaryKey(number, pending.record.GetMix().GetSpec().GetGenesisHash())
			if !isForDisplay && !pending.isProgress {
				summary, _, _ := SummaryTable.Get(batch, key)
				pending.isProgress = differsOnlyInProgress(pending.record, summary)
			}
			if pending.eventWriteCount > m.syncedCount.Load() || (!isForDisplay && pending.isProgress) {
				delete(written, number)
			} else {
				SummaryTable.PutIfChanged(batch, key, pending.record)
			}
		}
		if !isForDisplay {
			batch.SkipSync()
		}
		return nil
	})
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	maps.DeleteFunc(writer.pending, func(number uint64, pending *pendingSummary) bool { return err == nil && written[number] == pending })
}

// differsOnlyInProgress reports whether record is of a live mix that has only advanced since summary, which it changes.
func differsOnlyInProgress(record, summary *storepb.MixRecord) bool {
	status := record.GetMix().GetStatus()
	if summary == nil || status.GetState().IsFinal() || status.CountActiveMembers() != summary.GetMix().GetStatus().CountActiveMembers() {
		return false
	}
	summary.Mix = record.GetMix()
	return proto.Equal(record, summary)
}
