package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// GetMix returns the record of a mix.
func (s *Store) GetMix(mix uint64) (*storepb.MixRecord, error) {
	return getMessage[storepb.MixRecord](s, makeKey(prefixMix, mix))
}

// FindMix returns the number of the mix that this studio requested with id, or 0.
func (s *Store) FindMix(id string) (uint64, error) { return s.getNumber(makeTextKey(prefixID, id)) }

// PutMix stores record. isRequester indexes it by ID. If the mix has ended, its delta and versions are deleted,
// and if record marks it as deleted, so is its generator.
func (s *Store) PutMix(record *storepb.MixRecord, isRequester bool) error {
	spec := record.GetMix().GetSpec()
	mix := spec.GetNumber()
	return s.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error {
		encoded, err := proto.Marshal(record)
		err = errors.Join(err, batch.Set(makeKey(prefixMix, mix), encoded, nil))
		if isRequester {
			err = errors.Join(err, batch.Set(makeTextKey(prefixID, spec.GetRequest().GetId()), binary.AppendUvarint(nil, mix), nil))
		}
		if record.GetIsDeleted() {
			err = errors.Join(err, batch.Delete(makeKey(prefixGenerator, mix), nil))
		}
		if !record.GetMix().GetStatus().GetState().IsFinal() {
			return errors.Join(err, batch.Set(makeKey(prefixLive, mix), nil, nil))
		}
		return errors.Join(err, batch.Delete(makeKey(prefixLive, mix), nil), batch.Delete(makeKey(prefixDelta, mix), nil), s.deleteVersions(batch, mix))
	})
}

// VisitMixes visits all mix records, newest first.
func (s *Store) VisitMixes(visit func(*storepb.MixRecord) error) error {
	keys := makePrefixRange(prefixMix)
	keys.isReversed = true
	return visitMessages(s, keys, visit)
}

// ListLiveMixes returns the records of the mixes that have not ended, oldest first.
func (s *Store) ListLiveMixes() ([]*storepb.MixRecord, error) {
	var records []*storepb.MixRecord
	err := visitRange(s.database, makePrefixRange(prefixLive), func(key, _ []byte) error {
		record, err := s.GetMix(binary.BigEndian.Uint64(key[1:]))
		records = append(records, record)
		return err
	})
	return records, err
}

// GetListCursor returns the highest mix number that was copied from the coordinator's list.
func (s *Store) GetListCursor() (uint64, error) { return s.getNumber([]byte{prefixCursor}) }

// PutListCursor records that the store holds every mix of the studio up to this number.
func (s *Store) PutListCursor(mix uint64) error { return s.putNumber([]byte{prefixCursor}, mix) }

// PutVersion stores the version or checkpoint that took a live mix to version.
func (s *Store) PutVersion(mix uint64, version uint32, link *apiv1.GetVersionsResponse) error {
	return s.putMessage(makeKey(prefixVersion, mix, uint64(version)), link)
}

// VisitVersions visits the stored versions and checkpoints of a live mix in ascending order.
func (s *Store) VisitVersions(mix uint64, visit func(*apiv1.GetVersionsResponse) error) error {
	return visitMessages(s, makeVersionRange(mix), visit)
}

// GetDelta returns the latest delta of a live mix.
func (s *Store) GetDelta(mix uint64) (*storepb.Delta, error) {
	return getMessage[storepb.Delta](s, makeKey(prefixDelta, mix))
}

// PutDelta replaces the latest delta of a live mix.
func (s *Store) PutDelta(mix uint64, delta *storepb.Delta) error {
	return s.putMessage(makeKey(prefixDelta, mix), delta)
}

// GetGenerator returns the generator of a mix.
func (s *Store) GetGenerator(mix uint64) (*storepb.Generator, error) {
	return getMessage[storepb.Generator](s, makeKey(prefixGenerator, mix))
}

// PutGenerator stores the generator of a mix.
func (s *Store) PutGenerator(mix uint64, generator *storepb.Generator) error {
	return s.putMessage(makeKey(prefixGenerator, mix), generator)
}

func makeVersionRange(mix uint64) keyRange {
	return keyRange{lower: makeKey(prefixVersion, mix), upper: makeKey(prefixVersion, mix+1)}
}

// deleteVersions uses point deletions, because each range deletion slows every read until the memtable is flushed.
func (s *Store) deleteVersions(batch *pebble.Batch, mix uint64) error {
	return visitRange(s.database, makeVersionRange(mix), func(key, _ []byte) error { return batch.Delete(key, nil) })
}
