package localapi

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func (s *agentService) WatchMixes(ctx context.Context, request *connect.Request[apiv1.WatchMixesRequest], stream *connect.ServerStream[apiv1.LocalMix]) error {
	var watchedMix uint64
	if selector := request.Msg.GetMix(); selector != "" {
		record, err := s.findRecord(selector, getAccount(ctx))
		if err != nil {
			return err
		}
		watchedMix = record.GetMix().GetSpec().GetNumber()
	}
	watcher := s.mixes.WatchMixes(watchedMix)
	defer watcher.Close()
	numbers, err := s.listWatchedMixes(watchedMix)
	if err == nil {
		err = stream.Send(nil) // Sends the headers, so that the caller's call returns even if there is no mix.
	}
	for err == nil {
		for _, number := range numbers {
			if hasEnded, err := s.sendView(stream, number); err != nil || (hasEnded && watchedMix != 0) {
				return err
			}
		}
		if numbers, err = watcher.WaitForChanges(ctx); err == nil {
			_, err = s.authenticateCaller(request.Header()) // The account may have been removed.
		}
	}
	return err
}

func (s *Server) listWatchedMixes(watchedMix uint64) (numbers []uint64, err error) {
	if watchedMix != 0 {
		return []uint64{watchedMix}, nil
	}
	err = s.store.VisitMixes(func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); s.isRequester(spec) {
			numbers = append(numbers, spec.GetNumber())
		}
		return nil
	})
	return numbers, err
}

func (s *Server) sendView(stream *connect.ServerStream[apiv1.LocalMix], number uint64) (hasEnded bool, err error) {
	record, err := s.store.GetMix(number)
	if err == nil && !record.GetIsDeleted() {
		err = stream.Send(s.buildView(record))
	}
	return record.GetMix().GetStatus().GetState().IsFinal(), err
}
