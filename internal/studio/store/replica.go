package store

// This file exposes the keys that a standby keeps. They exclude the indexes, which PutMix derives, the state of live rounds, which
// the coordinator supplies, and what describes one process.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

var replicatedPrefixes = []byte{prefixMix, prefixLedger, prefixEvent, prefixEventState, prefixCursor}

// IsReplicatedKey reports whether a standby keeps key.
func IsReplicatedKey(key []byte) bool {
	return len(key) > 0 && slices.Contains(replicatedPrefixes, key[0]) && !bytes.Equal(key, ledgerReservationKey) && !bytes.Equal(key, sessionRefusalKey)
}

// FormatMixKey returns the key of a mix's record.
func FormatMixKey(mix uint64) string { return string(makeKey(prefixMix, mix)) }

// ParseMixKey inverts FormatMixKey.
func ParseMixKey(key string) (mix uint64, isMix bool) {
	if len(key) != len(FormatMixKey(0)) || key[0] != prefixMix {
		return 0, false
	}
	return binary.BigEndian.Uint64([]byte(key[1:])), true
}

// ObserveChanges passes the replicated keys of each later write to onChange, before that write returns. A pruned ledger entry is no change.
func (d *database) ObserveChanges(onChange func(keys []string)) { d.onChange.Store(&onChange) }

func listReplicatedKeys(batch *pebble.Batch) (keys []string) {
	for reader := batch.Reader(); ; {
		kind, key, _, isValid, _ := reader.Next() // This process has encoded the batch.
		if !isValid {
			return keys
		} else if (kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindDelete) && IsReplicatedKey(key) {
			keys = append(keys, string(key))
		}
	}
}

// VisitReplicatedValues visits the records of the mixes, or else every other replicated key.
func (d *database) VisitReplicatedValues(selectsMixes bool, visit func(key string, value []byte)) (err error) {
	for _, prefix := range replicatedPrefixes {
		if (prefix == prefixMix) != selectsMixes {
			continue
		}
		err = cmp.Or(err, d.visitRange(makePrefixRange(prefix), func(key, value []byte) error {
			if IsReplicatedKey(key) {
				visit(string(key), value)
			}
			return nil
		}))
	}
	return err
}

// GetReplicatedValue returns nil if key does not exist.
func (d *database) GetReplicatedValue(key string) ([]byte, error) { return d.getValue([]byte(key)) }

// PutReplicatedValue replaces the value of key in a standby's store, or deletes it if value is nil.
func (s *Store) PutReplicatedValue(key string, value []byte) error {
	mix, isMix := ParseMixKey(key)
	if !isMix && value == nil {
		return s.deleteValue([]byte(key))
	} else if !isMix {
		return s.putValue([]byte(key), value)
	}
	record := &storepb.MixRecord{}
	existing, err := s.GetMix(mix)
	if err = cmp.Or(err, proto.Unmarshal(value, record)); err == nil && existing != nil && (value == nil || !isSameMix(existing, record)) {
		err = s.discardMix(existing)
	}
	if err != nil || value == nil {
		return err
	}
	return s.PutMix(record)
}

// discardMix removes a record, its indexes, its summary and its generator, as if the mix had never existed.
func (s *Store) discardMix(record *storepb.MixRecord) error {
	spec := record.GetMix().GetSpec()
	mix, id := spec.GetNumber(), spec.GetRequest().GetId()
	indexedMix, err := s.FindMix(id)
	if err = cmp.Or(err, s.SyncForDisplay(s.GetWriteCount())); err == nil && s.summaries.tables != nil {
		err = s.summaries.tables.Update(func(batch *records.Batch) error {
			SummaryTable.Delete(batch, FormatSummaryKey(mix, spec.GetGenesisHash()))
			return nil
		})
	}
	// The generator of the mix that gets the number may have arrived.
	if stored, _ := s.Generators.GetGeneratorRecord(mix); err == nil && (stored == nil || isSameMix(stored, record)) {
		err = s.Generators.removeMixFiles(mix)
	}
	if err != nil {
		return err
	}
	return s.commitBatch(pebble.NoSync, func(batch *pebble.Batch) (err error) {
		if indexedMix == mix {
			err = batch.Delete(makeTextKey(prefixID, id), nil)
		}
		return errors.Join(err, batch.Delete(makeKey(prefixMix, mix), nil), s.deleteLiveState(batch, mix))
	})
}

// Retention says which of another home's entries and events this store has pruned, or would prune.
type Retention struct {
	OldestLedgerUnixMs int64
	MaxEventCount      int
	// OmittedEventKinds describe the condition of one process, whose end no later event reports.
	OmittedEventKinds []string
	// HookPosition is the result of DecodeHookPosition for the other home.
	HookPosition uint64
	// StartSequence is this store's event sequence before the merge. A later event may be a renumbered one of the other home.
	StartSequence uint64
}

// FormatHookKey returns the key of the hook's state.
func FormatHookKey() string { return string(hookStateKey) }

// DecodeHookPosition returns the sequence number after which a home's events still await its hook. value is that of FormatHookKey.
func DecodeHookPosition(value []byte) (uint64, error) {
	state := &storepb.HookState{}
	if err := proto.Unmarshal(value, state); err != nil || state.GetIsDisabled() {
		return math.MaxUint64, err
	}
	return state.GetPosition(), nil
}

// IsMergedKey reports whether MergeValue uses the other home's value of key. For any other, the agent's value replaces it.
func IsMergedKey(key string) bool {
	return key[0] == prefixLedger || key[0] == prefixEvent || key == string(styleHoldersKey)
}

// MergeValue adds a ledger entry, an event or the style holders of the studio's other home.
func (s *Store) MergeValue(key string, value []byte, retention Retention) error {
	switch key[0] {
	case prefixLedger:
		if key < string(makeKey(prefixLedger, uint64(max(0, retention.OldestLedgerUnixMs)))) {
			return nil
		}
		return s.mergeLedgerEntry([]byte(key), value)
	case prefixEvent:
		event := &storepb.Event{}
		if err := proto.Unmarshal(value, event); err != nil || slices.Contains(retention.OmittedEventKinds, event.GetEvent().GetKind()) {
			return err
		}
		return s.mergeEvent(event, retention)
	}
	return s.AddStyleHolders(strings.Fields(string(value)))
}

// mergeEvent omits an event that was never shown, that is pruned, or that this store has reported again after a takeover. One that awaits
// a hook gets the next sequence number, because this home's hook has passed its own.
func (e *Events) mergeEvent(stored *storepb.Event, retention Retention) error {
	e.eventMutex.Lock()
	defer e.eventMutex.Unlock()
	event := stored.GetEvent()
	isRepetition := func(later *apiv1.StudioEvent) bool {
		mayDifferInMessage := event.GetMix() != 0 && later.GetSequence() <= retention.StartSequence
		return later.GetKind() == event.GetKind() && later.GetMix() == event.GetMix() && (mayDifferInMessage || later.GetMessage() == event.GetMessage())
	}
	isOmitted, laterCount := stored.GetRecord() != nil, 0
	err := visitMessages(e.database, keyRange{lower: makeEventKey(stored), upper: []byte{prefixEvent + 1}}, func(later *storepb.Event) error {
		laterCount++
		if isOmitted = isOmitted || laterCount >= retention.MaxEventCount || later.GetEvent().GetSequence() == event.GetSequence() ||
			isRepetition(later.GetEvent()); isOmitted {
			return ErrStop
		}
		return nil
	})
	if err != nil || isOmitted {
		return err
	}
	if event.GetSequence() > retention.HookPosition {
		lastSequence, err := e.GetEventSequence()
		if err != nil {
			return err
		}
		event.Sequence = lastSequence + 1
	}
	return e.PutEvent(stored)
}
