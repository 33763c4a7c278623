package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// Rounds stores the versions, the delta and the training state of each live mix.
type Rounds struct{ *database }

// PutVersion stores the version or checkpoint that took a live mix to version. A checkpoint replaces all earlier ones.
func (r *Rounds) PutVersion(mix uint64, version uint32, update *apiv1.GetVersionsResponse) error {
	encoded, err := proto.Marshal(update)
	if err != nil {
		return err
	}
	return r.commitBatch(pebble.NoSync, func(batch *pebble.Batch) (err error) {
		if update.GetCheckpoint() != nil {
			err = r.deleteVersions(batch, mix)
		}
		return errors.Join(err, r.setValue(batch, makeKey(prefixVersion, mix, uint64(version)), encoded))
	})
}

// GetTrainingState returns the studio's private state in a live mix.
func (r *Rounds) GetTrainingState(mix uint64) (*storepb.TrainingState, error) {
	return getMessage[storepb.TrainingState](r.database, makeKey(prefixTraining, mix))
}

// PutTrainingState replaces the studio's private state in a live mix.
func (r *Rounds) PutTrainingState(mix uint64, state *storepb.TrainingState) error {
	return r.putMessage(makeKey(prefixTraining, mix), state)
}

// DeleteTrainingStates deletes the studio's private state in every live mix. It does not sync the store.
func (r *Rounds) DeleteTrainingStates() error {
	return r.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error {
		keys := makePrefixRange(prefixTraining)
		return batch.DeleteRange(keys.lower, keys.upper, nil)
	})
}

// VisitVersions visits the stored versions and checkpoints of a live mix in ascending order.
func (r *Rounds) VisitVersions(mix uint64, visit func(*apiv1.GetVersionsResponse) error) error {
	return visitMessages(r.database, makeVersionRange(mix), visit)
}

// GetDelta returns the latest delta of a live mix.
func (r *Rounds) GetDelta(mix uint64) (*storepb.Delta, error) {
	return getMessage[storepb.Delta](r.database, makeKey(prefixDelta, mix))
}

// PutDelta replaces the latest delta of a live mix.
func (r *Rounds) PutDelta(mix uint64, delta *storepb.Delta) error {
	return r.putMessage(makeKey(prefixDelta, mix), delta)
}

func makeVersionRange(mix uint64) keyRange {
	return keyRange{lower: makeKey(prefixVersion, mix), upper: makeKey(prefixVersion, mix+1)}
}

// deleteVersions uses point deletions, because each range deletion slows every read until the memtable is flushed.
func (d *database) deleteVersions(batch *pebble.Batch, mix uint64) error {
	return visitRawRange(d.pebble, makeVersionRange(mix), func(key, _ []byte) error { return batch.Delete(key, nil) })
}
