package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// waiverMarkerName is an empty file whose existence is DiskState.HasAcceptedWaiver.
const waiverMarkerName = "accepted-waiver"

// RecordAcceptedWaiver durably sets DiskState.HasAcceptedWaiver for every later Open.
func (d *Disk) RecordAcceptedWaiver() error {
	if d.isWaiverMarkerDurable.Load() {
		return nil
	}
	file, err := d.options.FS.Create(d.options.joinPath(replicaName, waiverMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), syncDirectory(d.options.FS, d.options.joinPath(replicaName))); err != nil {
		return err
	}
	d.isWaiverMarkerDurable.Store(true)
	return nil
}
