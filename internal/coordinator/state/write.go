package state

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/parallel"
)

// recordsPerWorker take about 100 µs to encode or copy, several times the cost of waking another core.
const recordsPerWorker = 32

// markDirty schedules a live mix for writeDirtyRecords.
func (t *transaction) markDirty(changed *mixEntry) {
	if !changed.isDirty {
		changed.isDirty, t.dirtyMixes = true, append(t.dirtyMixes, changed)
	}
}

// markChanged is markDirty with a notification of the members.
func (t *transaction) markChanged(changed *mixEntry) {
	if t.markDirty(changed); !changed.isChanged {
		changed.isChanged, t.changedMixes = true, append(t.changedMixes, changed)
	}
}

func (t *transaction) markStudioDirty(changed *studio) {
	if !changed.isDirty {
		changed.isDirty, t.dirtyStudios = true, append(t.dirtyStudios, changed)
	}
}

// writeChanges computes the pending versions and takes the snapshots on all cores. Only the writes to the batch are
// serial. Every mix that has ended or has a pending version is changed.
func (t *transaction) writeChanges() Changes {
	snapshots := make([]*apiv1.Mix, len(t.changedMixes))
	workerCount := len(t.pendingVersions) + len(snapshots)/recordsPerWorker
	t.recordError(parallel.RunIndexes(len(snapshots), workerCount, func(index int) error {
		changed := t.changedMixes[index]
		if snapshots[index] = changed.takeSnapshot(); changed.pendingVersion != nil {
			return changed.pendingVersion.computeVersion(t.batch)
		}
		return nil
	}))
	t.storeVersions()
	for _, changed := range t.changedMixes {
		if changed.isChanged = false; changed.Status.State.IsFinal() {
			t.removeLiveMix(changed)
		}
	}
	t.batch.Set(newKey(globalsPrefix), t.encodeRecord(t.globals))
	t.batch.SetDeferred(t.writeDirtyRecords)
	return Changes{Mixes: snapshots, RekeyedStudios: t.rekeyedStudios, StateHashes: t.stateHashes, MayChangeRoster: t.mayChangeRoster}
}

// writeDirtyRecords is a kv.DeferredWrite, so a record is encoded once per flush and not once per upload. Reads of the
// machine may be concurrent with it.
func (m *Machine) writeDirtyRecords(set func(key, value []byte)) error {
	mixes, studios := m.dirtyMixes, m.dirtyStudios
	m.dirtyMixes, m.dirtyStudios = nil, nil
	keys, values := make([]key, len(mixes)+len(studios)), make([][]byte, len(mixes)+len(studios))
	err := parallel.RunRanges(len(keys), recordsPerWorker, func(index int) (err error) {
		if index >= len(mixes) {
			dirty := studios[index-len(mixes)]
			dirty.isDirty, keys[index] = false, dirty.recordKey
			values[index], err = dirty.MarshalVT()
			return err
		}
		dirty := mixes[index]
		if dirty.isDirty = false; !dirty.Status.State.IsFinal() {
			keys[index] = newKey(livePrefix, dirty.Spec.Number)
			values[index], err = dirty.MarshalVT()
		}
		return err
	})
	for index, value := range values {
		if value != nil {
			set(keys[index], value)
		}
	}
	return err
}

type record interface{ MarshalVT() ([]byte, error) }

func (t *transaction) encodeRecord(encoded record) []byte {
	value, err := encoded.MarshalVT()
	t.recordError(err)
	return value
}

// writeRecord writes a record that is not held in memory, and adds it to the state hash.
func (t *transaction) writeRecord(recordKey key, written record) {
	value := t.encodeRecord(written)
	t.addToStateHash(value)
	t.batch.Set(recordKey, value)
}

func (t *transaction) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}
