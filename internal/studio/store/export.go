package store

import "github.com/cockroachdb/pebble/v2"

// ExportRecords visits the records that cannot be downloaded or computed again: the mixes and the ledger.
func (d *database) ExportRecords(visit func(key, value []byte) error) error {
	if err := d.visitRange(makePrefixRange(prefixMix), visit); err != nil {
		return err
	}
	return d.visitRange(makePrefixRange(prefixLedger), visit)
}

// ImportRecord stores a record of ExportRecords.
func (d *database) ImportRecord(key, value []byte) error {
	return d.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error { return d.setIndexedValue(d.pebble, batch, key, value) })
}

// FlushLog moves every earlier write to a table file. The loss of a table causes a rebuild, whereas that of a log cannot be detected.
func (d *database) FlushLog() error { return d.useDatabase((*pebble.DB).Flush) }
