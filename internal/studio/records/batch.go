package records

import (
	"cmp"
	"maps"
	"math"
	"time"
)

// finalVersion is the version of a record that nothing supersedes.
const finalVersion = math.MaxUint64

// Reader is a *Store, or a *Batch, which also sees its own writes.
type Reader interface {
	// getRecord returns the zero Record for an unknown key.
	getRecord(table, key string) Record
	copyTable(table string) map[string]Record
}

// Batch collects the writes of one Update. A write that cannot be encoded fails that Update.
type Batch struct {
	committed, writes                        recordSet
	clock                                    *uint64
	usesReserve, usesOuterReserve, skipsSync bool
	baseVersion                              uint64
	commitCallbacks                          []func()
	err                                      error
}

// UseReserve lets the batch use the disk space that is reserved for restrictions, so that it commits on a full disk.
func (b *Batch) UseReserve() { b.usesReserve = true }

// UseOuterReserve lets the batch commit on a full disk, from further reserved space. It takes none from the restrictions.
func (b *Batch) UseOuterReserve() { b.usesOuterReserve = true }

// SkipSync lets a power loss undo the batch until the next Update without SkipSync, even an empty one.
func (b *Batch) SkipSync() { b.skipsSync = true }

// OnCommit runs callback once the batch is durable and visible, before the next Update begins. It must not call Update.
func (b *Batch) OnCommit(callback func()) { b.commitCallbacks = append(b.commitCallbacks, callback) }

// SetBaseVersion replaces the current time as the lowest version of the following writes. It is for values whose time is unknown.
func (b *Batch) SetBaseVersion(version uint64) { b.baseVersion = version }

// Merge writes those of another store's records that supersede this store's.
func (b *Batch) Merge(records ...Record) {
	for _, record := range records {
		if b.committed.lacks(record) {
			b.writes.merge(record)
		}
	}
}

// MergeConcurrent is Merge for a record of a home that has not seen this store's writes from version firstUnseenVersion on. Such a
// write wins whatever the clocks showed, unless record is a final deletion. It then gets a version above that of record.
func (b *Batch) MergeConcurrent(record Record, firstUnseenVersion uint64) {
	if own := b.getRecord(record.Table, record.Key); own.Version >= firstUnseenVersion && record.supersedes(own) && record.Version < finalVersion-1 {
		own.Version = record.Version + 1
		record = own
	}
	b.Merge(record)
}

// AdvanceClock gives all later writes of this process a version above those of the stored records, other than final deletions.
func (b *Batch) AdvanceClock() {
	for _, table := range b.committed {
		for _, record := range table {
			if record.Version < finalVersion-1 {
				*b.clock = max(*b.clock, record.Version)
			}
		}
	}
}

// getNextVersion returns the time, so that the later write of two homes wins, but at least one more than previous.
func (b *Batch) getNextVersion(previous Record) uint64 {
	if b.baseVersion > 0 {
		b.baseVersion++
	} else {
		*b.clock = max(*b.clock+1, uint64(max(0, time.Now().UnixMicro())))
	}
	return max(min(previous.Version, finalVersion-1)+1, cmp.Or(b.baseVersion, *b.clock))
}

func (b *Batch) getRecord(table, key string) Record {
	if record, exists := b.writes[table][key]; exists {
		return record
	}
	return b.committed[table][key]
}

func (b *Batch) copyTable(table string) map[string]Record {
	records := map[string]Record{}
	maps.Copy(records, b.committed[table])
	maps.Copy(records, b.writes[table])
	return records
}

// GetBaseVersion returns the argument of SetBaseVersion, or 0.
func (b *Batch) GetBaseVersion() uint64 { return b.baseVersion }
