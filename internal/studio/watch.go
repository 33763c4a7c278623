package studio

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// watcher is one WatchMixes stream. It holds the numbers of changed mixes and no states, so a slow reader costs little.
type watcher struct {
	// mix is the watched mix, or 0 for all of the studio's own.
	mix     uint64
	changed map[uint64]struct{}
	trigger chan struct{}
}

// notifyWatchers is called with the mutex held.
func (a *Agent) notifyWatchers(spec *apiv1.MixSpec) {
	for stream := range a.watchers {
		if stream.mix == spec.GetNumber() || (stream.mix == 0 && a.isRequester(spec)) {
			stream.changed[spec.GetNumber()] = struct{}{}
			sendTrigger(stream.trigger)
		}
	}
}

func (s *agentService) WatchMixes(ctx context.Context, request *connect.Request[apiv1.WatchMixesRequest], stream *connect.ServerStream[apiv1.LocalMix]) error {
	watch := &watcher{changed: map[uint64]struct{}{}, trigger: make(chan struct{}, 1)}
	if selector := request.Msg.GetMix(); selector != "" {
		record, err := s.findRecord(selector, getAccount(ctx))
		if err != nil {
			return err
		}
		watch.mix = record.GetMix().GetSpec().GetNumber()
	}
	s.mutex.Lock()
	s.watchers[watch] = struct{}{}
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.watchers, watch)
	}()
	numbers, err := s.listWatchedMixes(watch)
	if err == nil {
		err = stream.Send(nil) // Sends the headers, so that the caller's call returns even if there is no mix.
	}
	for err == nil {
		for _, number := range numbers {
			if hasEnded, err := s.sendView(stream, number); err != nil || (hasEnded && watch.mix != 0) {
				return err
			}
		}
		if err = waitForTrigger(ctx, watch.trigger); err == nil {
			_, err = s.authenticateCaller(request.Header()) // The account may have been removed.
		}
		s.mutex.Lock()
		numbers = slices.Sorted(maps.Keys(watch.changed))
		clear(watch.changed)
		s.mutex.Unlock()
	}
	return err
}

func (a *Agent) listWatchedMixes(watch *watcher) (numbers []uint64, err error) {
	if watch.mix != 0 {
		return []uint64{watch.mix}, nil
	}
	err = a.store.VisitMixes(func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); a.isRequester(spec) {
			numbers = append(numbers, spec.GetNumber())
		}
		return nil
	})
	return numbers, err
}

func (a *Agent) sendView(stream *connect.ServerStream[apiv1.LocalMix], number uint64) (hasEnded bool, err error) {
	record, err := a.store.GetMix(number)
	if err == nil && !record.GetIsDeleted() {
		err = stream.Send(a.buildView(record))
	}
	return record.GetMix().GetStatus().GetState().IsFinal(), err
}
