package localapi

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func (s *agentService) ListMixes(
	ctx context.Context, request *connect.Request[apiv1.ListLocalMixesRequest],
) (*connect.Response[apiv1.ListLocalMixesResponse], error) {
	caller, query, words := getCaller(ctx), request.Msg, strings.Fields(foldText(request.Msg.GetFilter()))
	if query.GetIncludesForeign() && !caller.IsOwner {
		return nil, newOwnerError(caller, "list other studios' mixes")
	}
	visitMixes, hasReachedPage, scope := s.store.VisitMixes, query.GetBeforeMix() == 0, query.GetScope()
	if hasReachedPage && (scope == apiv1.MixScope_MIX_SCOPE_LIVE || scope == apiv1.MixScope_MIX_SCOPE_NEEDS_APPROVAL) {
		visitMixes = s.visitLiveRecords
	} else if scope == apiv1.MixScope_MIX_SCOPE_OUTDATED {
		if err := s.refreshAllPartners(ctx); err != nil {
			return nil, err
		}
	}
	// The owner of a cut-off agent can still select a generator. confirmRead refuses an audit, which must be complete.
	omitsUnconfirmable := s.config.Standby.IsCutOff() && (!query.GetIncludesForeign() || scope == apiv1.MixScope_MIX_SCOPE_NEEDS_APPROVAL)
	var records []*storepb.MixRecord
	var omittedCount int
	err := visitMixes(func(record *storepb.MixRecord) error {
		// Local mixes and the coordinator's are numbered separately.
		number, cursor := getMixNumber(record), query.GetBeforeMix()
		hasReachedPage = hasReachedPage || (number <= cursor && (number >= store.FirstLocalMix) == (cursor >= store.FirstLocalMix))
		if !hasReachedPage || number == cursor || !s.matchesQuery(caller, record, query) || !matchesWords(record, words) {
			return nil
		}
		if (scope == apiv1.MixScope_MIX_SCOPE_NEEDS_APPROVAL && !s.buildView(caller, record).GetNeedsApproval()) ||
			(scope == apiv1.MixScope_MIX_SCOPE_OUTDATED && !s.buildView(caller, record).GetIsOutdated()) {
			return nil
		}
		if omitsUnconfirmable && s.isUnconfirmable(record.GetMix()) {
			omittedCount++
		} else if records = append(records, record); len(records) == int(query.GetLimit()) {
			return store.ErrStop
		}
		return nil
	})
	var reported []*apiv1.ReportedDelivery
	if err == nil && query.GetIncludesForeign() && scope == apiv1.MixScope_MIX_SCOPE_UNSPECIFIED {
		reported, err = s.mixes.ListReportedDeliveries(func(*storepb.StyleRevision) bool { return true })
	}
	response, err := buildResponse(&apiv1.ListLocalMixesResponse{Mixes: s.buildCurrentViews(ctx, records), ReportedDeliveryCount: uint32(len(reported))}, err)
	if err == nil && omittedCount > 0 {
		response.Header().Set(agentclient.OmittedMixCountHeader, strconv.Itoa(omittedCount))
	}
	return response, err
}

// buildCurrentViews first fetches the roles of the open rounds, and the revisions that tell whether a mix is outdated.
func (s *Server) buildCurrentViews(ctx context.Context, records []*storepb.MixRecord) (views []*apiv1.LocalMix) {
	var group sync.WaitGroup
	var studios []string
	for _, record := range records {
		if studios = append(studios, listStudiosToCompare(record)...); hasOpenRound(record.GetMix().GetStatus()) {
			group.Go(func() { s.refreshRoles(ctx, record.GetMix()) })
		}
	}
	s.refreshPartners(ctx, studios)
	group.Wait()
	for _, record := range records {
		views = append(views, s.buildView(getCaller(ctx), record))
	}
	return views
}

// refreshAllPartners refreshes the members of every mix that may be outdated.
func (s *Server) refreshAllPartners(ctx context.Context) error {
	var studios []string
	err := s.store.VisitMixes(func(record *storepb.MixRecord) error {
		studios = append(studios, listStudiosToCompare(record)...)
		return nil
	})
	s.refreshPartners(ctx, studios)
	return err
}

// visitLiveRecords is store.VisitMixes for the mixes that have not ended.
func (s *Server) visitLiveRecords(visit func(*storepb.MixRecord) error) error {
	return s.store.VisitLiveMixes(visit)
}

func (s *Server) matchesQuery(caller account.Account, record *storepb.MixRecord, query *apiv1.ListLocalMixesRequest) bool {
	isForeign, state := !s.isRequester(record.GetMix().GetSpec()), record.GetMix().GetStatus().GetState()
	isInAudit := query.GetIncludesForeign() && query.GetScope() == apiv1.MixScope_MIX_SCOPE_UNSPECIFIED &&
		s.measureDisclosure(record) > apiv1.Disclosure_DISCLOSURE_NOTHING
	if (record.GetIsDeleted() && !isInAudit) || (isForeign && !query.GetIncludesForeign()) ||
		(len(query.GetStates()) > 0 && !slices.Contains(query.GetStates(), state)) {
		return false
	}
	switch query.GetScope() {
	case apiv1.MixScope_MIX_SCOPE_LIVE:
		return !state.IsFinal()
	case apiv1.MixScope_MIX_SCOPE_CALLER:
		return s.hasRequested(caller, record)
	case apiv1.MixScope_MIX_SCOPE_FOREIGN:
		return isForeign
	default:
		return true
	}
}

func (s *agentService) WatchMixes(
	ctx context.Context, request *connect.Request[apiv1.WatchMixesRequest], stream *connect.ServerStream[apiv1.LocalMix],
) error {
	var watchedMix uint64
	if selector := request.Msg.GetMix(); selector != "" {
		record, err := s.findRecord(ctx, selector)
		if err != nil {
			return err
		}
		watchedMix = getMixNumber(record)
		if mixes.HasSucceeded(record.GetMix().GetStatus()) {
			// The only view of this call must not show a generator whose file is missing or damaged.
			if _, err := s.mixes.ReadGenerator(watchedMix); err != nil {
				return err
			}
		}
	}
	watcher := s.mixes.WatchMixes(watchedMix)
	defer watcher.Close()
	numbers, err := s.listWatchedMixes(watchedMix)
	if err == nil {
		err = stream.Send(nil) // Sends the headers, so that the caller's call returns even if there is no mix.
	}
	sender := &viewSender{server: s.Server, stream: stream, comparisons: map[uint64]comparison{}}
	for err == nil {
		for _, number := range numbers {
			if hasEnded, err := sender.sendView(ctx, number); err != nil || (hasEnded && watchedMix != 0) {
				return err
			}
		}
		if numbers, err = sender.waitForChanges(ctx, watcher, watchedMix); err == nil {
			_, err = s.accounts.Authenticate(getBearerToken(request.Header())) // The account may have been removed.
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

// rolePollInterval is the time without a change after which the watch of one mix polls the members' roles.
// Shorter rounds cost the coordinator no call.
const rolePollInterval = 2 * time.Second

// viewSender is the state of one call of WatchMixes.
type viewSender struct {
	server *Server
	stream *connect.ServerStream[apiv1.LocalMix]
	// lastStatus is that of the last view, and polledStatus that of the last view after which rolePollInterval expired.
	lastStatus, polledStatus *apiv1.MixStatus
	// comparisons holds, by live mix, the latest refresh of its partners' entries.
	comparisons map[uint64]comparison
}

func (v *viewSender) waitForChanges(ctx context.Context, watcher *mixes.Watcher, watchedMix uint64) ([]uint64, error) {
	if watchedMix == 0 || !hasOpenRound(v.lastStatus) {
		return watcher.WaitForChanges(ctx)
	}
	pollCtx, cancel := context.WithTimeout(ctx, rolePollInterval)
	defer cancel()
	if _, err := watcher.WaitForChanges(pollCtx); err != nil {
		v.polledStatus = v.lastStatus
	}
	return []uint64{watchedMix}, ctx.Err()
}

func (v *viewSender) sendView(ctx context.Context, number uint64) (hasEnded bool, _ error) {
	record, err := v.server.store.GetMix(number)
	v.lastStatus = record.GetMix().GetStatus()
	if record != nil && !record.GetIsDeleted() {
		if v.polledStatus != nil && v.polledStatus.GetRound() == v.lastStatus.GetRound() {
			v.server.refreshRoles(ctx, record.GetMix())
		}
		v.refreshPartners(ctx, record)
		err = v.stream.Send(v.server.buildView(getCaller(ctx), record))
	}
	return v.lastStatus.GetState().IsFinal(), err
}

// maxComparisonAge is the age up to which the entries that were fetched during a mix's training tell whether its generator is outdated.
const maxComparisonAge = time.Minute

// comparison is a refresh of the entries of a live mix's partners.
type comparison struct {
	startTime        time.Time
	replacementCount uint32
	done             chan struct{}
}

// refreshPartners fetches the entries for a mix of deposits while its generator is trained, so that the view of its success need not wait.
func (v *viewSender) refreshPartners(ctx context.Context, record *storepb.MixRecord) {
	spec, status := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	started := v.comparisons[spec.GetNumber()]
	isCurrent := time.Since(started.startTime) < maxComparisonAge && started.replacementCount == status.CountReplacedDeposits()
	if status.GetState().IsFinal() {
		if delete(v.comparisons, spec.GetNumber()); isCurrent {
			_ = lifecycle.WaitForTrigger(ctx, started.done)
		} else {
			v.server.refreshPartners(ctx, listStudiosToCompare(record))
		}
	} else if spec.UsesDeposits() && status.GetHasFinishedRounds() && !isCurrent {
		done := make(chan struct{})
		v.comparisons[spec.GetNumber()] = comparison{startTime: time.Now(), replacementCount: status.CountReplacedDeposits(), done: done}
		go func() {
			defer close(done)
			v.server.refreshPartners(ctx, listStudios(spec.GetRequest().GetCohort()))
		}()
	}
}
