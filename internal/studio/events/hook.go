package events

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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

// Hook runs a shell command for each event, in order. An event for which the command fails is retried beside the new ones, and so delays
// none. The hook stores its position and those events, so a restart skips no event and repeats only the attempts in progress.
type Hook struct {
	// WaitForReplication, if set before Run, returns once the standby has the store's writes. A successor then neither reports a
	// delivered event again, nor repeats more than the last delivery.
	WaitForReplication func(context.Context) error

	log          *Log
	command      string
	home         []byte
	deliverEvent func(context.Context, *apiv1.StudioEvent) error
	// failed wakes waitForRetry.
	failed chan struct{}

	mutex        sync.Mutex // guards the fields below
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
		if len(state.GetHome()) == 0 { // It names no home yet, so otherHome decides whether the studio has a hook.
			state = cmp.Or(state, &storepb.HookState{})
			state.Home = otherHome
			return &Hook{log: l}, l.store.PutHookState(state)
		}
		return &Hook{log: l}, nil
	}
	position := state.GetPosition()
	if state.GetIsDisabled() {
		position, _ = l.getLastSequence()
	}
	hook := &Hook{log: l, command: command, home: home, failed: make(chan struct{}, 1)}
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
	if h.command == "" {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, waitForDeliveries := range []func(context.Context) ([]*delivery, error){h.waitForNewEvents, h.waitForRetry} {
		group.Go(func() error {
			for ctx.Err() == nil {
				deliveries, err := waitForDeliveries(ctx)
				if err := cmp.Or(err, h.attemptDeliveries(ctx, deliveries)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (h *Hook) attemptDeliveries(ctx context.Context, deliveries []*delivery) error {
	for _, next := range deliveries {
		if h.WaitForReplication != nil && h.WaitForReplication(ctx) != nil {
			break
		}
		err := h.deliverEvent(ctx, next.event)
		if ctx.Err() != nil {
			break
		}
		h.mutex.Lock()
		h.recordAttempt(next, err)
		err = h.storePosition(h.lastSequence)
		if h.mutex.Unlock(); err != nil {
			return err
		}
	}
	return nil
}

func (h *Hook) waitForNewEvents(ctx context.Context) (deliveries []*delivery, _ error) {
	h.mutex.Lock()
	lastSequence := h.lastSequence
	h.mutex.Unlock()
	response, err := h.log.ListEvents(ctx, lastSequence)
	if err != nil {
		return nil, fmt.Errorf("read the events for --hook: %w", err)
	}
	for _, event := range response.GetEvents() {
		deliveries = append(deliveries, &delivery{event: event})
	}
	return deliveries, nil
}

// waitForRetry returns the retry that is due first, or none if an attempt fails before that time.
func (h *Hook) waitForRetry(ctx context.Context) ([]*delivery, error) {
	var retry *delivery
	var due <-chan time.Time
	h.mutex.Lock()
	if len(h.retries) > 0 {
		retry = slices.MinFunc(h.retries, func(first, second *delivery) int { return first.dueTime.Compare(second.dueTime) })
		due = time.After(time.Until(retry.dueTime))
	}
	h.mutex.Unlock()
	select {
	case <-due:
		return []*delivery{retry}, nil
	case <-h.failed:
	case <-ctx.Done():
	}
	return nil, nil
}

// recordAttempt and storePosition require the mutex during Run.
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
		select {
		case h.failed <- struct{}{}:
		default:
		}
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
