package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"strings"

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

// getStudio inverts FormatOwner.
func (s *Store) getStudio() string {
	studio, _, _ := strings.Cut(s.owner, " ")
	return studio
}

// PutMix atomically stores record and appends events. If the mix has ended, its live state is deleted, and if record marks it as
// deleted, so are its generator and its warm starts.
func (s *Store) PutMix(record *storepb.MixRecord, events ...*storepb.Event) error {
	mix := record.GetMix().GetSpec().GetNumber()
	err := s.commitWithEvents(events, func(batch *pebble.Batch) error {
		if err := s.setMix(s.database, batch, record); err != nil || !record.GetMix().GetStatus().GetState().IsFinal() {
			return err
		}
		return errors.Join(batch.Delete(makeKey(prefixLive, mix), nil), batch.Delete(makeKey(prefixDelta, mix), nil),
			batch.Delete(makeKey(prefixTraining, mix), nil), s.deleteVersions(batch, mix))
	})
	if err != nil || !record.GetIsDeleted() {
		return err
	}
	return s.removeMixFiles(mix)
}

// setMix writes record and its indexes.
func (s *Store) setMix(database *pebble.DB, writer pebble.Writer, record *storepb.MixRecord) error {
	spec := record.GetMix().GetSpec()
	mix := spec.GetNumber()
	encoded, err := proto.Marshal(record)
	err = errors.Join(err, s.setValue(writer, makeKey(prefixMix, mix), encoded))
	if spec.FindMember(s.getStudio()) == 0 {
		key := makeTextKey(prefixID, spec.GetRequest().GetId())
		takesID, readErr := isPreferredForID(database, key, spec)
		if err = errors.Join(err, readErr); takesID && err == nil {
			err = s.setValue(writer, key, binary.AppendUvarint(nil, mix))
		}
	}
	if !record.GetMix().GetStatus().GetState().IsFinal() {
		err = errors.Join(err, s.setValue(writer, makeKey(prefixLive, mix), nil))
	}
	return err
}

// isPreferredForID reports whether the index entry idKey must change to the mix of spec. A home that lacked a mix can have used its ID
// again. The newest mix has the ID, and of equally old ones the lowest number, so a merge, an import and a refilled store agree.
func isPreferredForID(database *pebble.DB, idKey []byte, spec *apiv1.MixSpec) (bool, error) {
	encoded, err := readValue(database, idKey)
	indexedNumber, _ := binary.Uvarint(encoded)
	if encoded == nil || indexedNumber == spec.GetNumber() {
		return encoded == nil, err
	}
	indexed := &storepb.MixRecord{}
	if encoded, err = readValue(database, makeKey(prefixMix, indexedNumber)); encoded == nil || err != nil {
		return false, err // A rebuild writes the index first, and damage may have cost the record.
	}
	if err := proto.Unmarshal(encoded, indexed); err != nil {
		return false, err
	}
	order := cmp.Compare(spec.GetCreatedUnixMs(), indexed.GetMix().GetSpec().GetCreatedUnixMs())
	return cmp.Or(order, cmp.Compare(indexedNumber, spec.GetNumber())) > 0, nil
}

// A mix of the studio's own styles has no coordinator to number it, and takes its number from this range. A coordinator
// would reach the range after a billion mixes.
const (
	FirstLocalMix = 1_000_000_001
	LastLocalMix  = 1_999_999_999
	// maxLocalMixGap leaves room for more than 10,000 processes that create a local mix.
	maxLocalMixGap = 20_000
)

func makeLocalMixRange() keyRange {
	return keyRange{lower: makeKey(prefixMix, FirstLocalMix), upper: makeKey(prefixMix, LastLocalMix+1), isReversed: true}
}

// FindNextLocalMix returns a number above those of all recorded local mixes. The first one is random, and the first one of each
// process skips a random distance. So the mixes of a new or restored store differ in number from those of a lost one, whose
// backup, generators or deletions may return.
func (s *Store) FindNextLocalMix() (uint64, error) {
	next := FirstLocalMix + rand.Uint64N((LastLocalMix-FirstLocalMix)/10*9)
	err := s.visitRange(makeLocalMixRange(), func(key, _ []byte) error {
		next = binary.BigEndian.Uint64(key[1:]) + 1
		return ErrStop
	})
	if !s.hasNumberedLocalMix.Swap(true) {
		next += rand.Uint64N(min(maxLocalMixGap, (LastLocalMix-next)/100) + 1)
	}
	return next, err
}

// VisitLocalMixes visits the records of the mixes that have no coordinator, newest first.
func (s *Store) VisitLocalMixes(visit func(*storepb.MixRecord) error) error {
	return visitMessages(s, makeLocalMixRange(), visit)
}

// VisitMixes visits all mix records, newest first: the coordinator's by number, and the local ones between them by time.
func (s *Store) VisitMixes(visit func(*storepb.MixRecord) error) error {
	var localRecords []*storepb.MixRecord
	err := s.VisitLocalMixes(func(record *storepb.MixRecord) error {
		localRecords = append(localRecords, record)
		return nil
	})
	if err != nil {
		return err
	}
	var visitErr error
	visitLocalRecords := func(sinceUnixMs int64) {
		for visitErr == nil && len(localRecords) > 0 && localRecords[0].GetMix().GetSpec().GetCreatedUnixMs() >= sinceUnixMs {
			visitErr, localRecords = visit(localRecords[0]), localRecords[1:]
		}
	}
	keys := makePrefixRange(prefixMix)
	keys.isReversed = true
	err = visitMessages(s, keys, func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); spec.GetNumber() < FirstLocalMix || spec.GetNumber() > LastLocalMix {
			if visitLocalRecords(spec.GetCreatedUnixMs()); visitErr == nil {
				visitErr = visit(record)
			}
		}
		return visitErr
	})
	if err != nil {
		return err
	}
	if visitLocalRecords(math.MinInt64); errors.Is(visitErr, ErrStop) {
		return nil
	}
	return visitErr
}

// ListLiveMixes returns the records of the mixes that have not ended, oldest first.
func (s *Store) ListLiveMixes() ([]*storepb.MixRecord, error) {
	var records []*storepb.MixRecord
	err := s.visitRange(makePrefixRange(prefixLive), func(key, _ []byte) error {
		record, err := s.GetMix(binary.BigEndian.Uint64(key[1:]))
		if record != nil {
			records = append(records, record)
		}
		return err
	})
	return records, err
}

// GetListCursor returns the highest mix number that was copied from the coordinator's list.
func (s *Store) GetListCursor() (uint64, error) { return s.getNumber([]byte{prefixCursor}) }

// PutListCursor records that the store holds every mix of the studio up to this number.
func (s *Store) PutListCursor(mix uint64) error { return s.putNumber([]byte{prefixCursor}, mix) }

// PutVersion stores the version or checkpoint that took a live mix to version. A checkpoint replaces all earlier ones.
func (s *Store) PutVersion(mix uint64, version uint32, update *apiv1.GetVersionsResponse) error {
	encoded, err := proto.Marshal(update)
	if err != nil {
		return err
	}
	return s.commitBatch(pebble.NoSync, func(batch *pebble.Batch) (err error) {
		if update.GetCheckpoint() != nil {
			err = s.deleteVersions(batch, mix)
		}
		return errors.Join(err, s.setValue(batch, makeKey(prefixVersion, mix, uint64(version)), encoded))
	})
}

// GetTrainingState returns the studio's private state in a live mix.
func (s *Store) GetTrainingState(mix uint64) (*storepb.TrainingState, error) {
	return getMessage[storepb.TrainingState](s, makeKey(prefixTraining, mix))
}

// PutTrainingState replaces the studio's private state in a live mix.
func (s *Store) PutTrainingState(mix uint64, state *storepb.TrainingState) error {
	return s.putMessage(makeKey(prefixTraining, mix), state)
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

func makeVersionRange(mix uint64) keyRange {
	return keyRange{lower: makeKey(prefixVersion, mix), upper: makeKey(prefixVersion, mix+1)}
}

// deleteVersions uses point deletions, because each range deletion slows every read until the memtable is flushed.
func (s *Store) deleteVersions(batch *pebble.Batch, mix uint64) error {
	return visitRawRange(s.database, makeVersionRange(mix), func(key, _ []byte) error { return batch.Delete(key, nil) })
}
