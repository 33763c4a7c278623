package localapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/events"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// eventInterval separates the searches for events. The events of one search share one fsync.
	eventInterval = 250 * time.Millisecond
	// maxEventWait is below the idle timeout of common proxies and firewalls.
	maxEventWait = time.Minute
)

// conditionEventKinds are the events without a mix that a designer receives. Any other is for owners.
var conditionEventKinds = []string{
	"connected", "disconnected", "problem", "problem_resolved", "state_lost", "style_changed", "style_poor",
	"takeover", "data_copy_differs", "standby_out_of_sync", "standby_in_sync",
}

func (s *agentService) ListEvents(
	ctx context.Context, request *connect.Request[apiv1.ListEventsRequest],
) (*connect.Response[apiv1.ListEventsResponse], error) {
	// The caller may have the successor's events, and would get this home's again.
	if !s.events.HasPublished(request.Msg.GetAfterSequence()) {
		if err := s.config.Standby.Confirm(ctx); err != nil {
			return nil, newNotActingError(err)
		}
	}
	if request.Msg.GetWaitMs() > 0 {
		s.events.KeepNextEvents()
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(request.Msg.GetWaitMs())*time.Millisecond, maxEventWait))
	defer cancel()
	response, err := s.events.ListEvents(ctx, request.Msg.GetAfterSequence())
	if err != nil {
		return nil, err
	}
	caller, err := s.accounts.Authenticate(getBearerToken(request.Header())) // The account may have been removed meanwhile.
	response.Events = slices.DeleteFunc(response.Events, func(event *apiv1.StudioEvent) bool {
		if caller.IsOwner {
			return false
		} else if event.GetMix() == 0 {
			return !slices.Contains(conditionEventKinds, event.GetKind())
		}
		record, readErr := s.store.GetMix(event.GetMix())
		err = cmp.Or(err, readErr)
		return record == nil || !s.hasRequested(caller, record)
	})
	return buildResponse(response, err)
}

// runEventLoop stores the events of the agent's condition, and publishes all events, until ctx ends.
func (s *Server) runEventLoop(ctx context.Context) error {
	describeEvent := func(event *storepb.Event) string {
		return s.config.Detector.DescribeMixEvent(event, s.buildView(account.Account{}, event.GetRecord()).GetExplanation())
	}
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, eventInterval) == nil
		session := s.mixes.GetSessionStatus()
		condition := events.Condition{
			Problems: append(s.listProblems(), s.listBackupProblems()...), IsConnected: session.IsConnected, Revisions: map[string]uint64{},
			IsReady: s.compute.IsReady() && session.HasSynchronized, QualityProblems: map[string]string{},
			IsOfflineUseUndecided: s.decisions.GetPolicy().IsOfflineUseUndecided(), Standby: s.config.Standby.GetStatus(),
		}
		for _, style := range s.compute.Styles.ListStyles() {
			if style.Revision != 0 {
				condition.QualityProblems[style.Name] = style.QualityProblem
			}
		}
		for _, style := range s.listStyleNames() {
			if revision := s.compute.Styles.GetLatestRevision(style); revision != 0 {
				condition.Revisions[style] = revision
			}
		}
		if err := cmp.Or(s.config.Detector.RecordCondition(time.Now(), condition), s.events.PublishEvents(describeEvent)); err != nil {
			return s.config.Group.CheckStoreError(err)
		}
	}
	return nil
}
