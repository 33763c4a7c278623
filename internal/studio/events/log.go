// Package events keeps the studio's recent events, and passes each to the log and to the owner's hook command.
package events

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// maxEventCount is the number of events that are kept. It covers ten peaks of the busiest studio, in a file of 150 KB.
const maxEventCount = 1000

// Log is safe for concurrent use. An event is visible only once it is durable.
type Log struct {
	directory string
	logger    *slog.Logger

	mutex sync.Mutex
	// contents is immutable, and is also the format of the file. appended is closed when it is replaced.
	contents *apiv1.ListEventsResponse
	appended chan struct{}
}

// Open reads the events in directory. A damaged file costs its events.
func Open(directory string, logger *slog.Logger) *Log {
	log := &Log{directory: directory, logger: logger, contents: &apiv1.ListEventsResponse{}, appended: make(chan struct{})}
	encoded, err := blobfile.Read(log.getPath())
	if err == nil {
		err = proto.Unmarshal(encoded, log.contents)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the earlier events", "error", err)
	}
	return log
}

func (l *Log) getPath() string { return filepath.Join(l.directory, "events-1") }

// AppendEvents numbers, logs and stores events. If they cannot be stored, they last until the agent stops.
func (l *Log) AppendEvents(events []*apiv1.StudioEvent) {
	if len(events) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sequence := l.contents.GetLastSequence()
	for _, event := range events {
		sequence++
		event.Sequence, event.UnixMs = sequence, time.Now().UnixMilli()
		l.logger.Info("event", "kind", event.GetKind(), "message", event.GetMessage())
	}
	events = slices.Concat(l.contents.GetEvents(), events)
	l.contents = &apiv1.ListEventsResponse{Events: events[max(0, len(events)-maxEventCount):], LastSequence: sequence}
	encoded, err := proto.Marshal(l.contents)
	if err == nil {
		err = blobfile.Write(l.getPath(), encoded)
	}
	if err != nil {
		l.logger.Warn("cannot store the events", "error", err)
	}
	close(l.appended)
	l.appended = make(chan struct{})
}

// ListEvents returns the events after a sequence number. If there is none, it waits for one until ctx ends. A sequence number
// beyond the last is from before the loss of the state directory, and selects all events.
func (l *Log) ListEvents(ctx context.Context, afterSequence uint64) *apiv1.ListEventsResponse {
	for {
		l.mutex.Lock()
		events, lastSequence, appended := l.contents.GetEvents(), l.contents.GetLastSequence(), l.appended
		l.mutex.Unlock()
		if afterSequence <= lastSequence {
			events = events[len(events)-int(min(lastSequence-afterSequence, uint64(len(events)))):]
		}
		if len(events) > 0 || lifecycle.WaitForTrigger(ctx, appended) != nil {
			return &apiv1.ListEventsResponse{Events: slices.Clone(events), LastSequence: lastSequence}
		}
	}
}
