package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// Mixes stores the records of mixes and their indexes.
type Mixes struct {
	*database

	events    *Events
	summaries summaryWriter
	// hasNumberedLocalMix is set by the first FindNextLocalMix.
	hasNumberedLocalMix atomic.Bool
}

// GetMix returns the record of a mix.
func (m *Mixes) GetMix(mix uint64) (*storepb.MixRecord, error) {
	return getMessage[storepb.MixRecord](m.database, makeKey(prefixMix, mix))
}

// FindMix returns the number of the mix that this studio requested with id, or 0.
func (m *Mixes) FindMix(id string) (uint64, error) { return m.getNumber(makeTextKey(prefixID, id)) }

// getStudio inverts FormatOwner.
func (d *database) getStudio() string {
	studio, _ := ParseOwner(d.owner)
	return studio
}

// PutMix atomically stores record and appends events. If the mix has ended, its live state is deleted, and if record marks it as
// deleted, so are its generator and its warm starts.
func (m *Mixes) PutMix(record *storepb.MixRecord, events ...*storepb.Event) error {
	mix := record.GetMix().GetSpec().GetNumber()
	err := m.events.commitWithEvents(events, func(batch *pebble.Batch) error {
		if err := m.setMix(m.pebble, batch, record); err != nil || !record.GetMix().GetStatus().GetState().IsFinal() {
			return err
		}
		return m.deleteLiveState(batch, mix)
	})
	if err != nil {
		return err
	}
	if m.addPendingSummary(record, len(events) > 0); !record.GetIsDeleted() {
		return nil
	}
	return m.generators.removeMixFiles(mix)
}

func (d *database) deleteLiveState(batch *pebble.Batch, mix uint64) error {
	return errors.Join(batch.Delete(makeKey(prefixLive, mix), nil), batch.Delete(makeKey(prefixDelta, mix), nil),
		batch.Delete(makeKey(prefixTraining, mix), nil), d.deleteVersions(batch, mix))
}

// setMix writes record and its indexes.
func (d *database) setMix(database *pebble.DB, writer pebble.Writer, record *storepb.MixRecord) error {
	spec := record.GetMix().GetSpec()
	mix := spec.GetNumber()
	d.mixNames.addRecord(record)
	encoded, err := proto.Marshal(record)
	err = errors.Join(err, d.setValue(writer, makeKey(prefixMix, mix), encoded))
	if spec.FindMember(d.getStudio()) == 0 {
		key := makeTextKey(prefixID, spec.GetRequest().GetId())
		takesID, readErr := isPreferredForID(database, key, spec)
		if err = errors.Join(err, readErr); takesID && err == nil {
			err = d.setValue(writer, key, binary.AppendUvarint(nil, mix))
		}
	}
	if !record.GetMix().GetStatus().GetState().IsFinal() {
		err = errors.Join(err, d.setValue(writer, makeKey(prefixLive, mix), nil))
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

// The range of the numbers of local mixes.
const (
	FirstLocalMix = apiv1.FirstLocalMix
	LastLocalMix  = apiv1.LastLocalMix
	// maxLocalMixGap leaves room for more than 10,000 processes that create a local mix.
	maxLocalMixGap = 20_000
)

func makeLocalMixRange() keyRange {
	return keyRange{lower: makeKey(prefixMix, FirstLocalMix), upper: makeKey(prefixMix, LastLocalMix+1), isReversed: true}
}

// FindNextLocalMix returns a number above those of all recorded local mixes. The first one is random, and the first one of each
// process skips a random distance. So the mixes of a new or restored store differ in number from those of a lost one, whose
// backup, generators or deletions may return.
func (m *Mixes) FindNextLocalMix() (uint64, error) {
	next := FirstLocalMix + rand.Uint64N((LastLocalMix-FirstLocalMix)/10*9)
	err := m.visitRange(makeLocalMixRange(), func(key, _ []byte) error {
		next = binary.BigEndian.Uint64(key[1:]) + 1
		return ErrStop
	})
	if !m.hasNumberedLocalMix.Swap(true) {
		next += rand.Uint64N(min(maxLocalMixGap, (LastLocalMix-next)/100) + 1)
	}
	return next, err
}

// VisitMixes visits all mix records, newest first: the coordinator's by number, and the local ones between them by time.
func (m *Mixes) VisitMixes(visit func(*storepb.MixRecord) error) error {
	var localRecords []*storepb.MixRecord
	err := visitMessages(m.database, makeLocalMixRange(), func(record *storepb.MixRecord) error {
		localRecords = append(localRecords, record)
		return nil
	})
	if err != nil {
		return err
	}
	keys := makePrefixRange(prefixMix)
	keys.isReversed = true
	return interleaveRecords(localRecords, func(visitStored func(*storepb.MixRecord) error) error {
		return visitMessages(m.database, keys, visitStored)
	}, visit)
}

func isLocalNumber(mix uint64) bool { return mix >= FirstLocalMix && mix <= LastLocalMix }

// interleaveRecords visits the coordinator's mixes that scan yields, and localRecords between them by time.
func interleaveRecords(
	localRecords []*storepb.MixRecord, scan func(func(*storepb.MixRecord) error) error, visit func(*storepb.MixRecord) error,
) error {
	var visitErr error
	visitLocalRecords := func(sinceUnixMs int64) {
		for visitErr == nil && len(localRecords) > 0 && localRecords[0].GetMix().GetSpec().GetCreatedUnixMs() >= sinceUnixMs {
			visitErr, localRecords = visit(localRecords[0]), localRecords[1:]
		}
	}
	err := scan(func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); !isLocalNumber(spec.GetNumber()) {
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
func (m *Mixes) ListLiveMixes() ([]*storepb.MixRecord, error) {
	var records []*storepb.MixRecord
	err := m.visitRange(makePrefixRange(prefixLive), func(key, _ []byte) error {
		record, err := m.GetMix(binary.BigEndian.Uint64(key[1:]))
		if record != nil {
			records = append(records, record)
		}
		return err
	})
	return records, err
}

// GetListCursor returns the highest mix number that was copied from the coordinator's list.
func (m *Mixes) GetListCursor() (uint64, error) { return m.getNumber([]byte{prefixCursor}) }

// PutListCursor records that the store holds every mix of the studio up to this number.
func (m *Mixes) PutListCursor(mix uint64) error { return m.putNumber([]byte{prefixCursor}, mix) }
