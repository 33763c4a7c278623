package store

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

var (
	eventSequenceKey     = makeTextKey(prefixEventState, "sequence")
	reportedConditionKey = makeTextKey(prefixEventState, "condition")
	hookStateKey         = makeTextKey(prefixEventState, "hook")
	historyCopiedKey     = makeTextKey(prefixEventState, "history")
	approvalsImportedKey = makeTextKey(prefixEventState, "approvals")
)

// GetEventSequence returns the sequence number of the newest event, or 0. It survives the damage of any one record.
func (s *Store) GetEventSequence() (uint64, error) {
	sequence, err := s.getNumber(eventSequenceKey)
	if err != nil {
		return 0, err
	}
	keys := makePrefixRange(prefixEvent)
	keys.isReversed = true
	err = s.visitRange(keys, func(key, _ []byte) error {
		sequence = max(sequence, binary.BigEndian.Uint64(key[1:]))
		return ErrStop
	})
	return sequence, err
}

// RaiseEventSequence makes the next event's sequence number exceed sequence.
func (s *Store) RaiseEventSequence(sequence uint64) error {
	s.eventMutex.Lock()
	defer s.eventMutex.Unlock()
	current, err := s.GetEventSequence()
	if err != nil {
		return err
	}
	return s.putNumber(eventSequenceKey, max(current, sequence))
}

// SkipLostEventSequences makes the next event's sequence number exceed those of a store that this one replaces. It uses the time
// in milliseconds, because a studio has far fewer than 1,000 events per second.
func (s *Store) SkipLostEventSequences() error {
	return s.RaiseEventSequence(uint64(max(0, time.Now().UnixMilli())))
}

// IsNew reports whether Open has created the database.
func (s *Store) IsNew() bool { return s.sequence.Load()>>sequenceBitsPerOpen == 1 }

// commitWithEvents sets the sequence number and the time of each of events, and commits them atomically with the writes of fill.
func (s *Store) commitWithEvents(events []*storepb.Event, fill func(*pebble.Batch) error) error {
	if len(events) == 0 {
		return s.commitBatch(pebble.NoSync, fill)
	}
	s.eventMutex.Lock()
	defer s.eventMutex.Unlock()
	sequence, err := s.GetEventSequence()
	if err != nil {
		return err
	}
	for _, event := range events {
		sequence++
		event.Event.Sequence, event.Event.UnixMs = sequence, time.Now().UnixMilli()
	}
	return s.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error {
		err := s.setValue(batch, eventSequenceKey, binary.AppendUvarint(nil, sequence))
		for _, event := range events {
			err = errors.Join(err, s.setMessage(batch, makeEventKey(event), event))
		}
		return errors.Join(err, fill(batch))
	})
}

func makeEventKey(event *storepb.Event) []byte {
	return makeKey(prefixEvent, event.GetEvent().GetSequence())
}

func (s *Store) setMessage(writer pebble.Writer, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return s.setValue(writer, key, value)
}

// PutReportedCondition atomically stores condition and appends the events that report it.
func (s *Store) PutReportedCondition(condition *storepb.ReportedCondition, events ...*storepb.Event) error {
	return s.commitWithEvents(events, func(batch *pebble.Batch) error { return s.setMessage(batch, reportedConditionKey, condition) })
}

// GetReportedCondition returns the value of the latest PutReportedCondition.
func (s *Store) GetReportedCondition() (*storepb.ReportedCondition, error) {
	return getMessage[storepb.ReportedCondition](s, reportedConditionKey)
}

// PutEvent stores event under the sequence number that it has.
func (s *Store) PutEvent(event *storepb.Event) error { return s.putMessage(makeEventKey(event), event) }

// VisitEvents visits the events with a sequence number above afterSequence and up to lastSequence, oldest first.
func (s *Store) VisitEvents(afterSequence, lastSequence uint64, visit func(*storepb.Event) error) error {
	if afterSequence >= lastSequence {
		return nil
	}
	return visitMessages(s, keyRange{lower: makeKey(prefixEvent, afterSequence+1), upper: makeKey(prefixEvent, lastSequence+1)}, visit)
}

// FindSequenceBeforeNewest returns the sequence number of the event before the newest count ones, or 0. The numbers can have gaps.
func (s *Store) FindSequenceBeforeNewest(count int) (sequence uint64, err error) {
	keys := makePrefixRange(prefixEvent)
	keys.isReversed = true
	err = s.visitRange(keys, func(key, _ []byte) error {
		if count--; count >= 0 {
			return nil
		}
		sequence = binary.BigEndian.Uint64(key[1:])
		return ErrStop
	})
	return sequence, err
}

// PruneEvents deletes the events with a sequence number up to lastSequence.
func (s *Store) PruneEvents(lastSequence uint64) error {
	return s.VisitEvents(0, lastSequence, func(event *storepb.Event) error { return s.deleteValue(makeEventKey(event)) })
}

// GetHookState returns the value of the latest PutHookState.
func (s *Store) GetHookState() (*storepb.HookState, error) {
	return getMessage[storepb.HookState](s, hookStateKey)
}

// PutHookState replaces the progress of the hook.
func (s *Store) PutHookState(state *storepb.HookState) error {
	return s.putMessage(hookStateKey, state)
}

// HasCopiedHistory reports whether MarkHistoryCopied has been called for this store.
func (s *Store) HasCopiedHistory() (bool, error) {
	value, err := s.getNumber(historyCopiedKey)
	return value != 0, err
}

// HasImportedApprovals returns the value of the latest PutApprovalsImported, and false for a store of an earlier release.
func (s *Store) HasImportedApprovals() (bool, error) {
	value, err := s.getNumber(approvalsImportedKey)
	return value != 0, err
}

// PutApprovalsImported records whether the owner's approvals are in the identity directory, so that the events are no evidence of them.
func (s *Store) PutApprovalsImported(isImported bool) error {
	if isImported {
		return s.putNumber(approvalsImportedKey, 1)
	}
	return s.putNumber(approvalsImportedKey, 0)
}

// MarkHistoryCopied records that the store has held every mix of the coordinator's list. A mix that it lacks is then a new one.
func (s *Store) MarkHistoryCopied() error { return s.putNumber(historyCopiedKey, 1) }
