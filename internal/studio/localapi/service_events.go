package localapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/events"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// eventInterval separates the searches for events. The events of one search share one write.
	eventInterval = 250 * time.Millisecond
	// maxEventWait is below the idle timeout of common proxies and firewalls.
	maxEventWait = time.Minute
)

func (s *agentService) ListEvents(
	ctx context.Context, request *connect.Request[apiv1.ListEventsRequest],
) (*connect.Response[apiv1.ListEventsResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(request.Msg.GetWaitMs())*time.Millisecond, maxEventWait))
	defer cancel()
	response := s.events.ListEvents(ctx, request.Msg.GetAfterSequence())
	caller, err := s.accounts.Authenticate(getBearerToken(request.Header())) // The account may have been removed meanwhile.
	response.Events = slices.DeleteFunc(response.Events, func(event *apiv1.StudioEvent) bool {
		return !caller.IsOwner && event.GetMix() != 0 && (event.GetRequester() != s.studio || event.GetDesigner() != caller.Name)
	})
	return buildResponse(response, err)
}

// runEventLoop stores the detector's events until ctx ends.
func (s *Server) runEventLoop(ctx context.Context) error {
	explainMix := func(record *storepb.MixRecord) string { return s.buildView(account.Account{}, record).GetExplanation() }
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, eventInterval) == nil
		session := s.mixes.GetSessionStatus()
		condition := events.Condition{
			Problem: cmp.Or(session.Problem, s.compute.FindProblem()), IsConnected: session.IsConnected, Revisions: map[string]uint64{},
		}
		for _, style := range s.listStyleNames() {
			if revision := s.compute.Styles.GetRevision(style); revision != 0 {
				condition.Revisions[style] = revision
			}
		}
		s.events.AppendEvents(s.config.Detector.DetectEvents(time.Now(), condition, explainMix))
	}
	return nil
}
