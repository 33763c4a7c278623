package store

import (
	"github.com/cockroachdb/pebble/v2"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// PutLedgerEntry stores entry under its time and id, replacing any entry with both.
func (s *Store) PutLedgerEntry(entry *apiv1.LedgerEntry, id uint64) error {
	return putMessage(s.database, makeKey(prefixLedger, uint64(entry.GetUnixMs()), id), entry)
}

// DeleteLedgerEntry removes the entry that PutLedgerEntry stored with the same arguments.
func (s *Store) DeleteLedgerEntry(entry *apiv1.LedgerEntry, id uint64) error {
	return s.database.Delete(makeKey(prefixLedger, uint64(entry.GetUnixMs()), id), pebble.NoSync)
}

// VisitLedger visits the entries from sinceUnixMs on, oldest first.
func (s *Store) VisitLedger(sinceUnixMs int64, visit func(*apiv1.LedgerEntry) error) error {
	keys := makePrefixRange(prefixLedger)
	keys.lower = makeKey(prefixLedger, uint64(max(0, sinceUnixMs)))
	return visitMessages(s, keys, visit)
}
