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
	if err := d.createMarker(waiverMarkerName); err != nil {
		return err
	}
	d.isWaiverMarkerDurable.Store(true)
	return nil
}

// createMarker durably creates the empty file name in the replica's directory.
func (d *Disk) createMarker(name string) error {
	file, err := d.options.FS.Create(d.options.joinPath(replicaName, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), syncDirectory(d.options.FS, d.options.joinPath(replicaName)))
}
