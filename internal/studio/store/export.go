package store

import "github.com/cockroachdb/pebble/v2"

// ExportRecords visits the records that cannot be downloaded or computed again: the mixes and the ledger.
func (s *Store) ExportRecords(visit func(key, value []byte) error) error {
	if err := s.visitRange(makePrefixRange(prefixMix), visit); err != nil {
		return err
	}
	return s.visitRange(makePrefixRange(prefixLedger), visit)
}

// ImportRecord stores a record of ExportRecords.
func (s *Store) ImportRecord(key, value []byte) error {
	return s.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error { return s.setIndexedValue(s.database, batch, key, value) })
}
