package localapi

// This file gives every request with one ID the same answer. An attempt without an answer can still create its mix, so a repetition that
// plans with a newer catalogue is refused only once that attempt is known to have created none.

import (
	"context"
	"maps"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// maxUnsettledCount bounds requestTable.isUnsettled. It exceeds the limit on a requester's live mixes.
const maxUnsettledCount = 16384

type requestTable struct {
	mutex sync.Mutex // guards the fields below
	// running has, by mix ID, a channel that is closed when the request in progress ends.
	running map[string]chan struct{}
	// isUnsettled has the IDs whose mix an earlier attempt may have created, or may still create.
	isUnsettled map[string]bool
}

// acquireID waits until no other request with id is in progress.
func (t *requestTable) acquireID(ctx context.Context, id string) (release func(), err error) {
	for {
		t.mutex.Lock()
		done := t.running[id]
		if done == nil {
			break
		}
		t.mutex.Unlock()
		if err := lifecycle.WaitForTrigger(ctx, done); err != nil {
			return nil, err
		}
	}
	defer t.mutex.Unlock()
	if t.running == nil {
		t.running = map[string]chan struct{}{}
	}
	t.running[id] = make(chan struct{})
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		close(t.running[id])
		delete(t.running, id)
	}, nil
}

func (t *requestTable) markUnsettled(id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isUnsettled == nil {
		t.isUnsettled = map[string]bool{}
	}
	for evicted := range maps.Keys(t.isUnsettled) {
		if len(t.isUnsettled) < maxUnsettledCount {
			break
		}
		delete(t.isUnsettled, evicted)
	}
	t.isUnsettled[id] = true
}

// takeUnsettled reverts markUnsettled, and reports whether that was called.
func (t *requestTable) takeUnsettled(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer delete(t.isUnsettled, id)
	return t.isUnsettled[id]
}

// submitOnce calls submit, which creates the mix with id or returns the recorded one. If submit refuses although an earlier attempt has
// created that mix, it is called again with the record.
func (s *Server) submitOnce(ctx context.Context, id string, submit func() (*apiv1.Mix, error)) (*apiv1.Mix, error) {
	release, err := s.requests.acquireID(ctx, id)
	if err != nil {
		return nil, err
	}
	defer release()
	earlierNumber, err := s.store.FindMix(id)
	if err != nil {
		return nil, err
	}
	isPending, err := s.store.HasPendingRequest(id) // Only the store has the attempts of an earlier process.
	if err != nil {
		return nil, err
	}
	mix, err := submit()
	isUnsettled := s.requests.takeUnsettled(id) || isPending || apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED
	switch {
	case hasErrorCode(err, codeOutcomeUnknown), isUnsettled && hasErrorCode(err, codeCoordinatorUnavailable):
		s.requests.markUnsettled(id)
		return nil, err
	case err == nil || !isUnsettled || earlierNumber != 0:
		return mix, err
	}
	number, settleErr := callCoordinator(ctx, s.config.CoordinatorTimeout, codeOutcomeUnknown, func(ctx context.Context) (uint64, error) {
		return s.settleRequest(ctx, id)
	})
	switch {
	case settleErr != nil:
		s.requests.markUnsettled(id)
		return nil, settleErr
	case number == 0:
		return nil, err
	}
	return submit()
}

// settleRequest returns the number of the mix with id, or 0 if no earlier attempt has created one or still can.
func (s *Server) settleRequest(ctx context.Context, id string) (uint64, error) {
	// Any command records the client's epoch, after which the coordinator refuses the attempts that had no answer.
	if err := s.client.PauseMixes(ctx, nil, ""); err != nil {
		return 0, err
	}
	if err := s.mixes.CopyMixList(ctx); err != nil {
		return 0, err
	}
	return s.store.FindMix(id)
}
