package events

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// hookTimeout allows for a slow mail server, and keeps a hook that hangs from delaying later events for long.
const hookTimeout = time.Minute

// hookRetryDelays separate the attempts for one event. They outlast a short outage of the hook's destination.
var hookRetryDelays = []time.Duration{time.Second, 10 * time.Second}

// EncodeJSON returns event as one line of JSON, as the hook and `studio events --json` get it.
func EncodeJSON(event *apiv1.StudioEvent) []byte {
	line, _ := json.Marshal(struct { // It cannot fail for these types.
		Sequence  uint64    `json:"sequence"`
		Time      time.Time `json:"time"`
		Kind      string    `json:"kind"`
		Message   string    `json:"message"`
		Mix       uint64    `json:"mix,omitempty"`
		Requester string    `json:"requester,omitempty"`
		Designer  string    `json:"designer,omitempty"`
	}{
		event.GetSequence(), time.UnixMilli(event.GetUnixMs()), event.GetKind(), event.GetMessage(),
		event.GetMix(), event.GetRequester(), event.GetDesigner(),
	})
	return append(line, '\n')
}

// Hook runs a shell command for each event, in order. It stores its position, so a restart skips no event and repeats
// at most one.
type Hook struct {
	log          *Log
	command      string
	lastSequence uint64
}

// OpenHook returns a hook that continues where the previous one stopped. If the agent last ran with an empty command, it begins
// with the next event.
func (l *Log) OpenHook(command string) (*Hook, error) {
	state, err := l.store.GetHookState()
	if err != nil {
		return nil, err
	}
	position := state.GetPosition()
	if state.GetIsDisabled() {
		position, _ = l.getLastSequence()
	}
	hook := &Hook{log: l, command: command}
	return hook, hook.storePosition(position)
}

// Run delivers events until ctx ends or the store fails. With an empty command, it returns at once.
func (h *Hook) Run(ctx context.Context) error {
	for h.command != "" && ctx.Err() == nil {
		response, err := h.log.ListEvents(ctx, h.lastSequence)
		if err != nil {
			return fmt.Errorf("read the events for --hook: %w", err)
		}
		for _, event := range response.GetEvents() {
			if h.deliverEvent(ctx, event); ctx.Err() != nil {
				break
			}
			if err := h.storePosition(event.GetSequence()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *Hook) storePosition(sequence uint64) error {
	h.lastSequence = sequence
	state := &storepb.HookState{IsDisabled: h.command == "", Position: sequence}
	if err := errors.Join(h.log.store.PutHookState(state), h.log.store.Sync()); err != nil {
		return fmt.Errorf("store the position of --hook: %w", err)
	}
	return nil
}

func (h *Hook) deliverEvent(ctx context.Context, event *apiv1.StudioEvent) {
	err := h.runCommand(ctx, event)
	for _, delay := range hookRetryDelays {
		if err != nil && clock.Sleep(ctx, delay) == nil {
			err = h.runCommand(ctx, event)
		}
	}
	if err != nil && ctx.Err() == nil {
		h.log.logger.Error("--hook failed, and the event is skipped", "sequence", event.GetSequence(), "error", err)
	}
}

// runCommand passes the event as data only, because other studios choose parts of its text.
func (h *Hook) runCommand(ctx context.Context, event *apiv1.StudioEvent) error {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	process := newShellProcess(ctx, h.command)
	process.Stdin, process.Stderr, process.WaitDelay = bytes.NewReader(EncodeJSON(event)), os.Stderr, time.Second
	process.Env = append(os.Environ(), "SKETCHMIX_EVENT_KIND="+event.GetKind(), "SKETCHMIX_EVENT_MESSAGE="+event.GetMessage(),
		fmt.Sprint("SKETCHMIX_EVENT_MIX=", event.GetMix()))
	return process.Run()
}
