package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// RowEraser deletes the readable rows of removed studios from the records of a backup, as deleteRows does in the store. It needs
// two passes: AddRecord for every record, and then RewriteRecord for every record.
type RowEraser struct {
	roster    *apiv1.Roster
	isRemoved map[string]bool
	// erased are the removed members of unsealed mixes, and stored the members of which a record has a row or a delta.
	erased, stored map[mixMember]bool
	err            error
}

type mixMember struct{ mix, index uint64 }

// NewRowEraser returns an eraser of the removals in roster, which has the studios' histories.
func NewRowEraser(roster *apiv1.Roster) *RowEraser {
	eraser := &RowEraser{roster: roster, isRemoved: map[string]bool{}, erased: map[mixMember]bool{}, stored: map[mixMember]bool{}}
	for _, member := range roster.Studios {
		eraser.isRemoved[member.Id] = member.IsRemoved
	}
	return eraser
}

// AddRecord is the first pass.
func (e *RowEraser) AddRecord(recordKey, value []byte) {
	switch recordKey[0] {
	case livePrefix, endedPrefix:
		record, err := decodeRecord[statepb.MixRecord](recordKey, value)
		if e.err = cmp.Or(e.err, err); err != nil || record.Spec.IsSealed() {
			return
		}
		for index, share := range record.Spec.Request.Cohort {
			removalUnixMs := e.roster.Histories[share.Studio].GetRemovalUnixMs()
			if e.isRemoved[share.Studio] || removalUnixMs != 0 && record.Spec.CreatedUnixMs <= removalUnixMs {
				e.erased[mixMember{record.Spec.Number, uint64(index)}] = true
			}
		}
	case deltaPrefix:
		e.stored[mixMember{parseMixNumber(recordKey), parseLastNumber(recordKey)}] = true
	case versionPrefix, checkpointPrefix:
		_, rows, err := decodeRows(recordKey, value)
		e.err = cmp.Or(e.err, err)
		for _, row := range *rows {
			e.stored[mixMember{parseMixNumber(recordKey), uint64(row.MemberIndex)}] = true
		}
	}
}

// HasErasedRows reports whether the second pass would change a record.
func (e *RowEraser) HasErasedRows() (bool, error) {
	for member := range e.erased {
		if e.stored[member] {
			return true, e.err
		}
	}
	return false, e.err
}

// RewriteRecord returns the new value of a record, or nil to omit it. A restore fails the live mixes, so it needs no delta.
func (e *RowEraser) RewriteRecord(recordKey, value []byte) ([]byte, error) {
	switch recordKey[0] {
	case deltaPrefix:
		if e.erased[mixMember{parseMixNumber(recordKey), parseLastNumber(recordKey)}] {
			return nil, nil
		}
	case versionPrefix, checkpointPrefix:
		record, rows, err := decodeRows(recordKey, value)
		isErased := func(row *apiv1.Row) bool {
			return e.erased[mixMember{parseMixNumber(recordKey), uint64(row.MemberIndex)}]
		}
		if err != nil || !slices.ContainsFunc(*rows, isErased) {
			return value, err
		}
		*rows = slices.DeleteFunc(*rows, isErased)
		return proto.Marshal(record)
	}
	return value, nil
}

func parseMixNumber(recordKey []byte) uint64 { return parseLastNumber(recordKey[:9]) }

// decodeRows decodes a version or a checkpoint, and returns the address of its rows.
func decodeRows(recordKey, value []byte) (record proto.Message, rows *[]*apiv1.Row, err error) {
	if recordKey[0] == checkpointPrefix {
		checkpoint := new(apiv1.Checkpoint)
		return checkpoint, &checkpoint.Rows, proto.Unmarshal(value, checkpoint)
	}
	version := new(apiv1.Version)
	return version, &version.Rows, proto.Unmarshal(value, version)
}
