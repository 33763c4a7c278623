package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Ledger stores the entries of the ledger.
type Ledger struct{ *database }

// PutLedgerEntry stores entry under its time and id, replacing any entry with both.
func (l *Ledger) PutLedgerEntry(entry *apiv1.LedgerEntry, id uint64) error {
	return l.putMessage(makeKey(prefixLedger, uint64(entry.GetUnixMs()), id), entry)
}

// MarkLedgerGap adds an entry which says that earlier ones may be missing.
func (l *Ledger) MarkLedgerGap() error {
	const entryID = math.MaxUint64 // No other entry of the same millisecond has it.
	return l.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: time.Now().UnixMilli(), IsStateLoss: true}, entryID)
}

// DeleteLedgerEntry removes the entry that PutLedgerEntry stored with the same arguments. It leaves a tombstone,
// because a rebuild does not see deletions.
func (l *Ledger) DeleteLedgerEntry(entry *apiv1.LedgerEntry, id uint64) error {
	return l.putMessage(makeKey(prefixLedger, uint64(entry.GetUnixMs()), id), newLedgerTombstone())
}

// newLedgerTombstone returns a partial upload of nothing. A real partial entry has a mix.
func newLedgerTombstone() *apiv1.LedgerEntry {
	return &apiv1.LedgerEntry{IsPartial: true}
}

// PruneLedger deletes the entries before beforeUnixMs, except those among the newest keptCount.
func (l *Ledger) PruneLedger(beforeUnixMs int64, keptCount int) error {
	keys, cutoff := makePrefixRange(prefixLedger), makeKey(prefixLedger, uint64(max(0, beforeUnixMs)))
	hasExpired := false
	err := l.visitRange(keys, func(key, _ []byte) error {
		hasExpired = bytes.Compare(key, cutoff) < 0
		return ErrStop
	})
	if err != nil || !hasExpired {
		return err
	}
	keys.isReversed = true
	return l.visitRange(keys, func(key, _ []byte) error {
		if keptCount--; keptCount >= 0 || bytes.Compare(key, cutoff) >= 0 {
			return nil
		}
		err := l.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error {
			return batch.DeleteRange(keys.lower, slices.Concat(key, []byte{0}), nil)
		})
		return cmp.Or(err, ErrStop)
	})
}

// VisitLedger visits the entries from sinceUnixMs on, oldest first.
func (l *Ledger) VisitLedger(sinceUnixMs int64, visit func(*apiv1.LedgerEntry) error) error {
	keys := makePrefixRange(prefixLedger)
	keys.lower = makeKey(prefixLedger, uint64(max(0, sinceUnixMs)))
	tombstone := newLedgerTombstone()
	return visitMessages(l.database, keys, func(entry *apiv1.LedgerEntry) error {
		if proto.Equal(entry, tombstone) {
			return nil
		}
		return visit(entry)
	})
}

var ledgerReservationKey = makeTextKey(prefixEventState, "ledger reservation")

// GetLedgerReservation returns the value of the latest PutLedgerReservation, or 0.
func (l *Ledger) GetLedgerReservation() (uint64, error) { return l.getNumber(ledgerReservationKey) }

// PutLedgerReservation stores the number of bytes that the running process may send beyond its durable entries.
func (l *Ledger) PutLedgerReservation(sizeBytes uint64) error {
	return l.putNumber(ledgerReservationKey, sizeBytes)
}
