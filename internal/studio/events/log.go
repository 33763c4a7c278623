// Package events keeps the studio's recent events, and passes each to the log and to the owner's hook command.
package events

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// MaxEventCount is the number of events that are kept besides those that the hook has not received. It covers ten peaks of the
// busiest studio.
const MaxEventCount = 1000

// followerTimeout is how long the events are kept that a waiting reader has not received. It exceeds the longest wait of a call.
const followerTimeout = 2 * time.Minute

// sequenceFileName has the sequence number of the newest visible event. A truncated write-ahead log looks like a complete one, so the store
// cannot know which numbers it has lost. The file needs no sync, because it follows the store's.
const sequenceFileName = "event-sequence-v1"

// ListConditionKinds returns the kinds of the events that describe the condition of one process.
func ListConditionKinds() []string {
	return []string{kindProblem, kindProblemResolved, kindDisconnected, kindConnected, kindStandbyOutOfSync, kindStandbyInSync}
}

// Log publishes the events in the store. It is safe for concurrent use. An event is visible only once it is durable.
type Log struct {
	store  *store.Store
	logger *slog.Logger
	// sequencePath ends with sequenceFileName.
	sequencePath string

	mutex sync.Mutex
	// lastSequence is that of the newest visible event. appended is closed when it rises.
	lastSequence uint64
	appended     chan struct{}
	// followerTimes holds when a reader last waited for the events after a sequence number.
	followerTimes map[uint64]time.Time
}

// Open returns the log of records, after it has moved the files of format version 1 in stateDirectory there.
func Open(records *store.Store, stateDirectory string, logger *slog.Logger) (*Log, error) {
	log := &Log{store: records, logger: logger, appended: make(chan struct{}), followerTimes: map[uint64]time.Time{}}
	log.sequencePath = filepath.Join(stateDirectory, sequenceFileName)
	err := log.importVersion1(stateDirectory)
	if encoded, _ := blobfile.Read(log.sequencePath); err == nil && len(encoded) == 8 {
		err = records.RaiseEventSequence(binary.BigEndian.Uint64(encoded))
	}
	if err == nil {
		log.lastSequence, err = records.GetEventSequence()
	}
	if err == nil {
		err = records.VisitEvents(0, log.lastSequence, func(stored *storepb.Event) error {
			if stored.GetRecord() == nil {
				return nil
			}
			log.lastSequence = stored.GetEvent().GetSequence() - 1
			return store.ErrStop
		})
	}
	if err := errors.Join(err, records.Sync()); err != nil {
		return nil, fmt.Errorf("open the events: %w", err)
	}
	return log, nil
}

func (l *Log) getLastSequence() (lastSequence uint64, appended chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastSequence, l.appended
}

// PublishEvents makes the stored events durable and visible, and logs them. describeEvent returns the message of an event that
// has a record. Calls must not overlap.
func (l *Log) PublishEvents(describeEvent func(*storepb.Event) string) error {
	publishedSequence, _ := l.getLastSequence()
	storedSequence, err := l.store.GetEventSequence()
	if err != nil || storedSequence == publishedSequence {
		return err
	}
	if storedSequence < publishedSequence { // Damage has cost the newest events and the counter.
		return l.store.RaiseEventSequence(publishedSequence)
	}
	err = l.store.VisitEvents(publishedSequence, storedSequence, func(stored *storepb.Event) (err error) {
		if stored.GetRecord() != nil {
			stored.Event.Message, stored.Record = strings.ToValidUTF8(describeEvent(stored), "?"), nil
			err = l.store.PutEvent(stored)
		}
		l.logger.Info("event", "kind", stored.GetEvent().GetKind(), "message", stored.GetEvent().GetMessage())
		return err
	})
	if err := errors.Join(err, l.pruneEvents(), l.store.Sync()); err != nil {
		return err
	}
	if err := blobfile.WriteUnsynced(l.sequencePath, binary.BigEndian.AppendUint64(nil, storedSequence)); err != nil {
		l.logger.Warn("cannot store the copy of the events' sequence number", "error", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.appended)
	l.lastSequence, l.appended = storedSequence, make(chan struct{})
	return nil
}

func (l *Log) pruneEvents() error {
	hook, err := l.store.GetHookState()
	if err != nil {
		return err
	}
	lastSequence, err := l.store.FindSequenceBeforeNewest(MaxEventCount)
	if err != nil {
		return err
	}
	if !hook.GetIsDisabled() {
		lastSequence = min(lastSequence, hook.GetPosition())
	}
	l.mutex.Lock()
	for position, waitTime := range l.followerTimes {
		if time.Since(waitTime) > followerTimeout {
			delete(l.followerTimes, position)
		} else {
			lastSequence = min(lastSequence, position)
		}
	}
	l.mutex.Unlock()
	return l.store.PruneEvents(lastSequence)
}

// KeepNextEvents keeps the events that follow, for a reader that is about to wait in ListEvents and then asks again.
func (l *Log) KeepNextEvents() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.followerTimes[l.lastSequence] = time.Now()
}

// HasPublished is false for a sequence number of another home, or from before the loss of the state directory.
func (l *Log) HasPublished(sequence uint64) bool {
	lastSequence, _ := l.getLastSequence()
	return sequence <= lastSequence
}

// ListEvents returns the events after a sequence number. If there is none, it waits for one until ctx ends. A sequence number
// beyond the last is from before the loss of the state directory, and selects all events.
func (l *Log) ListEvents(ctx context.Context, afterSequence uint64) (*apiv1.ListEventsResponse, error) {
	for {
		lastSequence, appended := l.getLastSequence()
		// After damage, events that were visible wait for PublishEvents again, so only the store knows the last one.
		storedSequence, err := l.store.GetEventSequence()
		if err != nil {
			return nil, err
		}
		if afterSequence > max(lastSequence, storedSequence) {
			afterSequence = 0
		}
		response := &apiv1.ListEventsResponse{LastSequence: max(lastSequence, afterSequence)}
		err = l.store.VisitEvents(afterSequence, lastSequence, func(stored *storepb.Event) error {
			response.Events = append(response.Events, stored.GetEvent())
			return nil
		})
		if err == nil {
			response.PrunedSequence, err = l.store.GetPrunedSequence()
		}
		if err != nil || len(response.GetEvents()) > 0 || lifecycle.WaitForTrigger(ctx, appended) != nil {
			return response, err
		}
	}
}
