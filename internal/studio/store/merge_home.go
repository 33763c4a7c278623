package store

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// OtherMix is what the studio's other home has of a mix.
type OtherMix struct {
	Record *storepb.MixRecord
	// FileRecord and Generator are the parts of the generator's file. They are nil if that is absent, or equal to this home's.
	FileRecord *storepb.MixRecord
	Generator  []byte
}

// MergeOtherMix stores the generator of other if s needs it, and returns the mix's record before and after the merge, which the
// caller stores. The agent's own outcome of a mix wins, because only the agent can have confirmed one. It modifies other.
func (s *Store) MergeOtherMix(other OtherMix) (existing, merged *storepb.MixRecord, err error) {
	record, spec := other.Record, other.Record.GetMix().GetSpec()
	if other.FileRecord != nil && !isSameMix(record, other.FileRecord) {
		other.FileRecord = nil
	}
	isLocal := isLocalNumber(spec.GetNumber())
	if existing, err = s.GetMix(spec.GetNumber()); err != nil {
		return nil, nil, err
	} else if existing == nil || !isSameMix(existing, record) {
		if isRetried, err := s.hasRetriedMix(record); isRetried || err != nil || (existing != nil && !isLocal) {
			return nil, nil, err
		}
		if existing != nil { // Both homes have chosen this number.
			if spec.Number, err = s.FindNextLocalMix(); err != nil {
				return nil, nil, err
			} else if existing = nil; other.FileRecord != nil {
				other.FileRecord.Mix.Spec = spec
			}
		}
	}
	existingState, state := existing.GetMix().GetStatus().GetState(), record.GetMix().GetStatus().GetState()
	// The coordinator reports the status of a live mix. A generator is taken only with a success, because one may be in training.
	keepsStatus := existing != nil && ((isLocal && existingState.IsFinal()) || (!isLocal && !existingState.IsFinal() && !isSuccessState(state)) ||
		!state.IsFinal())
	if keepsStatus {
		record.Mix, state = existing.GetMix(), existingState
		record.IsDeleted = record.GetIsDeleted() && state.IsFinal()
	}
	if existing != nil && !isSuccessState(state) {
		record.Generator, other.FileRecord = nil, nil
	}
	if other.FileRecord != nil && !existing.GetIsDeleted() && !record.GetIsDeleted() {
		isNeeded, err := s.NeedsGenerator(other.FileRecord, other.Generator)
		if isNeeded {
			err = s.Generators.PutGenerator(other.FileRecord, &storepb.Generator{Info: other.FileRecord.GetGenerator(), Generator: other.Generator})
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return existing, s.MergeRecords(existing, record), nil
}

// hasRetriedMix reports whether record is of a local mix whose creation was not confirmed, and that its client has requested again here.
func (s *Store) hasRetriedMix(record *storepb.MixRecord) (bool, error) {
	spec := record.GetMix().GetSpec()
	number, findErr := s.FindMix(spec.GetRequest().GetId())
	retried, err := s.GetMix(number)
	isSameRequest := proto.Equal(retried.GetMix().GetSpec().GetRequest(), spec.GetRequest())
	return isLocalNumber(spec.GetNumber()) && isSameRequest, cmp.Or(findErr, err)
}
