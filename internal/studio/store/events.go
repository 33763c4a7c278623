package store

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

var (
	eventSequenceKey     = makeTextKey(prefixEventState, "sequence")
	reportedConditionKey = makeTextKey(prefixEventState, "condition")
	prunedSequenceKey    = makeTextKey(prefixEventState, "pruned")
	hookStateKey         = makeTextKey(prefixEventState, "hook")
	historyCopiedKey     = makeTextKey(prefixEventState, "history")
)

// Events stores the events and the state from which they continue.
type Events struct {
	*database

	// eventMutex makes events reach the log in the order of their sequence numbers. It is taken before the database's mutex.
	eventMutex sync.Mutex
}

// GetEventSequence returns the sequence number of the newest event, or 0. It survives the damage of any one record.
func (e *Events) GetEventSequence() (uint64, error) {
	sequence, err := e.getNumber(eventSequenceKey)
	if err != nil {
		return 0, err
	}
	keys := makePrefixRange(prefixEvent)
	keys.isReversed = true
	err = e.visitRange(keys, func(key, _ []byte) error {
		sequence = max(sequence, binary.BigEndian.Uint64(key[1:]))
		return ErrStop
	})
	return sequence, err
}

// RaiseEventSequence makes the next event's sequence number exceed sequence.
func (e *Events) RaiseEventSequence(sequence uint64) error {
	e.eventMutex.Lock()
	defer e.eventMutex.Unlock()
	current, err := e.GetEventSequence()
	if err != nil {
		return err
	}
	return e.putNumber(eventSequenceKey, max(current, sequence))
}

// SkipLostEventSequences makes the next event's sequence number exceed those of a store that this one replaces. It uses the time
// in microseconds, which soon passes the numbers that each takeover skips.
func (e *Events) SkipLostEventSequences() error {
	return e.RaiseEventSequence(uint64(max(0, time.Now().UnixMicro())))
}

// IsNew reports whether Open has created the database.
func (d *database) IsNew() bool { return d.sequence.Load()>>sequenceBitsPerOpen == 1 }

// commitWithEvents sets the sequence number and the time of each of events, and commits them atomically with the writes of fill.
func (e *Events) commitWithEvents(events []*storepb.Event, fill func(*pebble.Batch) error) error {
	if len(events) == 0 {
		return e.commitBatch(pebble.NoSync, fill)
	}
	e.eventMutex.Lock()
	defer e.eventMutex.Unlock()
	sequence, err := e.GetEventSequence()
	if err != nil {
		return err
	}
	for _, event := range events {
		sequence++
		event.Event.Sequence, event.Event.UnixMs = sequence, time.Now().UnixMilli()
	}
	return e.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error {
		err := e.setValue(batch, eventSequenceKey, binary.AppendUvarint(nil, sequence))
		for _, event := range events {
			err = errors.Join(err, e.setMessage(batch, makeEventKey(event), event))
		}
		return errors.Join(err, fill(batch))
	})
}

func makeEventKey(event *storepb.Event) []byte {
	return makeKey(prefixEvent, event.GetEvent().GetSequence())
}

func (d *database) setMessage(writer pebble.Writer, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return d.setValue(writer, key, value)
}

// PutReportedCondition atomically stores condition and appends the events that report it.
func (e *Events) PutReportedCondition(condition *storepb.ReportedCondition, events ...*storepb.Event) error {
	return e.commitWithEvents(events, func(batch *pebble.Batch) error { return e.setMessage(batch, reportedConditionKey, condition) })
}

// AppendEvent stores event under the next sequence number.
func (e *Events) AppendEvent(event *storepb.Event) error {
	return e.commitWithEvents([]*storepb.Event{event}, func(*pebble.Batch) error { return nil })
}

// GetReportedCondition returns the value of the latest PutReportedCondition.
func (e *Events) GetReportedCondition() (*storepb.ReportedCondition, error) {
	return getMessage[storepb.ReportedCondition](e.database, reportedConditionKey)
}

// PutEvent stores event under the sequence number that it has.
func (e *Events) PutEvent(event *storepb.Event) error {
	return e.putMessage(makeEventKey(event), event)
}

// VisitEvents visits the events with a sequence number above afterSequence and up to lastSequence, oldest first.
func (e *Events) VisitEvents(afterSequence, lastSequence uint64, visit func(*storepb.Event) error) error {
	if afterSequence >= lastSequence {
		return nil
	}
	return visitMessages(e.database, keyRange{lower: makeKey(prefixEvent, afterSequence+1), upper: makeKey(prefixEvent, lastSequence+1)}, visit)
}

// FindSequenceBeforeNewest returns the sequence number of the event before the newest count ones, or 0. The numbers can have gaps.
func (e *Events) FindSequenceBeforeNewest(count int) (sequence uint64, err error) {
	keys := makePrefixRange(prefixEvent)
	keys.isReversed = true
	err = e.visitRange(keys, func(key, _ []byte) error {
		if count--; count >= 0 {
			return nil
		}
		sequence = binary.BigEndian.Uint64(key[1:])
		return ErrStop
	})
	return sequence, err
}

// PruneEvents deletes the events with a sequence number up to lastSequence.
func (e *Events) PruneEvents(lastSequence uint64) error {
	prunedSequence, err := e.GetPrunedSequence()
	if err == nil && lastSequence > prunedSequence {
		err = e.putNumber(prunedSequenceKey, lastSequence)
	}
	return errors.Join(err, e.VisitEvents(0, lastSequence, func(event *storepb.Event) error { return e.deleteValue(makeEventKey(event)) }))
}

// GetPrunedSequence returns the highest argument of PruneEvents.
func (e *Events) GetPrunedSequence() (uint64, error) { return e.getNumber(prunedSequenceKey) }

// GetHookState returns the value of the latest PutHookState.
func (e *Events) GetHookState() (*storepb.HookState, error) {
	return getMessage[storepb.HookState](e.database, hookStateKey)
}

// PutHookState replaces the progress of the hook.
func (e *Events) PutHookState(state *storepb.HookState) error {
	return e.putMessage(hookStateKey, state)
}

// HasCopiedHistory reports whether MarkHistoryCopied has been called for this store.
func (e *Events) HasCopiedHistory() (bool, error) {
	value, err := e.getNumber(historyCopiedKey)
	return value != 0, err
}

// MarkHistoryCopied records that the store has held every mix of the coordinator's list. A mix that it lacks is then a new one.
func (e *Events) MarkHistoryCopied() error { return e.putNumber(historyCopiedKey, 1) }

// HasImportedApprovals reports whether release 88e3997 has used the store, which kept the approvals in the identity directory.
func (e *Events) HasImportedApprovals() (bool, error) {
	value, err := e.getNumber(makeTextKey(prefixEventState, "approvals"))
	return value != 0, err
}
