package events

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// hookTimeout allows for a slow mail server, and keeps a hook that hangs from delaying later events for long.
	hookTimeout = time.Minute
	// The delay between the attempts for one event doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = time.Second, time.Hour
	// maxAttemptCount attempts take three days of one run of the agent. A count does not depend on the wall clock or on sleep.
	maxAttemptCount = 85
)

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

// Hook runs a shell command for each event, in order. An event for which the command fails is retried later, and delays no other.
// The hook stores its position and those events, so a restart skips no event and repeats at most one.
type Hook struct {
	// WaitForReplication, if set before Run, returns once the standby has the store's writes. A successor then neither reports a
	// delivered event again, nor repeats more than the last delivery.
	WaitForReplication func(context.Context) error

	log          *Log
	command      string
	home         []byte
	deliverEvent func(context.Context, *apiv1.StudioEvent) error
	lastSequence uint64
	// retries are in the order of their events, and at most MaxEventCount.
	retries []*delivery
}

type delivery struct {
	event        *apiv1.StudioEvent
	attemptCount int
	delay        time.Duration
	dueTime      time.Time
}

// OpenHook returns a hook that continues where the previous one stopped. If that was disabled by an empty command, it begins with
// the next event. home and otherHome are key fingerprints. An empty command keeps the events for a hook of otherHome, which may be nil.
func (l *Log) OpenHook(command string, home, otherHome []byte) (*Hook, error) {
	state, err := l.store.GetHookState()
	if err != nil {
		return nil, err
	}
	if command == "" && otherHome != nil && !state.GetIsDisabled() && !bytes.Equal(state.GetHome(), home) {
		l.logger.Warn("this home has no --hook, so the events wait until the studio's other home is the agent again")
		return &Hook{log: l}, nil
	}
	position := state.GetPosition()
	if state.GetIsDisabled() {
		position, _ = l.getLastSequence()
	}
	hook := &Hook{log: l, command: command, home: home}
	hook.deliverEvent = hook.runCommand
	if command != "" {
		for _, event := range state.GetFailedEvents() {
			hook.retries = append(hook.retries, &delivery{event: event, attemptCount: 1})
		}
	}
	return hook, hook.storePosition(position)
}

// Run delivers events until ctx ends or the store fails. With an empty command, it returns at once.
func (h *Hook) Run(ctx context.Context) error {
	for h.command != "" && ctx.Err() == nil {
		deliveries, err := h.waitForDeliveries(ctx)
		if err != nil {
			return fmt.Errorf("read the events for --hook: %w", err)
		}
		for _, next := range deliveries {
			if h.WaitForReplication != nil && h.WaitForReplication(ctx) != nil {
				break
			}
			err := h.deliverEvent(ctx, next.event)
			if ctx.Err() != nil {
				break
			}
			h.recordAttempt(next, err)
			if err := h.storePosition(h.lastSequence); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForDeliveries returns at most one due retry, followed by the new events.
func (h *Hook) waitForDeliveries(ctx context.Context) (deliveries []*delivery, err error) {
	var retry *delivery
	if len(h.retries) > 0 {
		retry = slices.MinFunc(h.retries, func(first, second *delivery) int { return first.dueTime.Compare(second.dueTime) })
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, retry.dueTime)
		defer cancel()
	}
	response, err := h.log.ListEvents(ctx, h.lastSequence)
	if retry != nil && !time.Now().Before(retry.dueTime) {
		deliveries = append(deliveries, retry)
	}
	for _, event := range response.GetEvents() {
		deliveries = append(deliveries, &delivery{event: event})
	}
	return deliveries, err
}

func (h *Hook) recordAttempt(attempted *delivery, err error) {
	sequence := attempted.event.GetSequence()
	if attempted.attemptCount++; attempted.attemptCount == 1 {
		h.lastSequence, h.retries = sequence, append(h.retries, attempted)
	}
	if err == nil || attempted.attemptCount == maxAttemptCount {
		h.retries = slices.DeleteFunc(h.retries, func(retry *delivery) bool { return retry == attempted })
	}
	if err != nil {
		attempted.delay = min(max(2*attempted.delay, minRetryDelay), maxRetryDelay)
		attempted.dueTime = time.Now().Add(attempted.delay)
		h.log.logger.Error("--hook failed", "sequence", sequence, "remaining_attempts", maxAttemptCount-attempted.attemptCount, "error", err)
	}
	if len(h.retries) > MaxEventCount {
		h.log.logger.Error("--hook has failed for too many events, so the oldest is skipped", "sequence", h.retries[0].event.GetSequence())
		h.retries = h.retries[1:]
	}
}

func (h *Hook) storePosition(sequence uint64) error {
	h.lastSequence = sequence
	state := &storepb.HookState{IsDisabled: h.command == "", Position: sequence, Home: h.home}
	for _, retry := range h.retries {
		state.FailedEvents = append(state.FailedEvents, retry.event)
	}
	if err := errors.Join(h.log.store.PutHookState(state), h.log.store.Sync()); err != nil {
		return fmt.Errorf("store the position of --hook: %w", err)
	}
	return nil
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
