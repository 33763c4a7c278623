package events

// Format version 1 kept all events in one file, and the hook's position in another.

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// importVersion1 moves the files into the store. The hook's state is written last, and marks a complete import.
func (l *Log) importVersion1(directory string) error {
	eventsPath, positionPath := filepath.Join(directory, "events-1"), filepath.Join(directory, "hook-position")
	hook, err := l.store.GetHookState()
	if err == nil && hook == nil {
		err = l.importFiles(eventsPath, positionPath)
	}
	if err := errors.Join(err, l.store.Sync()); err != nil {
		return err
	}
	for _, path := range []string{eventsPath, positionPath} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// importFiles takes a position that is damaged, in its file or in the store, as 0, so the hook gets the kept events again.
func (l *Log) importFiles(eventsPath, positionPath string) error {
	encodedPosition, err := blobfile.Read(positionPath)
	hook := &storepb.HookState{}
	hook.Position, _ = binary.Uvarint(encodedPosition)
	if _, statErr := os.Stat(eventsPath); !errors.Is(statErr, fs.ErrNotExist) {
		hook.IsDisabled = errors.Is(err, fs.ErrNotExist)
		if err := l.importEvents(eventsPath); err != nil {
			return err
		}
	}
	return l.store.PutHookState(hook)
}

func (l *Log) importEvents(path string) error {
	encoded, err := blobfile.Read(path)
	contents := &apiv1.ListEventsResponse{}
	if err := errors.Join(err, proto.Unmarshal(encoded, contents)); err != nil {
		l.logger.Warn("cannot read the earlier events", "error", err)
		return l.store.RaiseEventSequence(uint64(time.Now().Unix())) // It exceeds the unknown number of the last event.
	}
	for _, event := range contents.GetEvents() {
		if err := l.store.PutEvent(&storepb.Event{Event: event}); err != nil {
			return err
		}
	}
	return l.store.RaiseEventSequence(contents.GetLastSequence())
}
