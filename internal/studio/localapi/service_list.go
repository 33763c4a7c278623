package localapi

import (
	"context"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func (s *agentService) ListMixes(ctx context.Context, request *connect.Request[apiv1.ListLocalMixesRequest]) (*connect.Response[apiv1.ListLocalMixesResponse], error) {
	caller, query, filter := getAccount(ctx), request.Msg, strings.ToLower(request.Msg.GetFilter())
	if query.GetIncludesForeign() && !isOwner(caller) {
		return nil, newOwnerRefusal(caller, "list other studios' mixes")
	}
	visitMixes := s.store.VisitMixes
	if scope := query.GetScope(); scope == apiv1.MixScope_MIX_SCOPE_LIVE || scope == apiv1.MixScope_MIX_SCOPE_NEEDS_APPROVAL {
		visitMixes = s.visitLiveRecords
	}
	response := &apiv1.ListLocalMixesResponse{}
	err := visitMixes(func(record *storepb.MixRecord) error {
		if record.GetIsDeleted() || !s.matchesQuery(record.GetMix(), query, caller) || !matchesFilter(record, filter) {
			return nil
		}
		if response.Mixes = append(response.Mixes, s.buildView(record)); len(response.Mixes) == int(query.GetLimit()) {
			return store.ErrStop
		}
		return nil
	})
	return buildResponse(response, err)
}

// visitLiveRecords is store.VisitMixes for the mixes that have not ended. Its cost does not grow with the others.
func (s *Server) visitLiveRecords(visit func(*storepb.MixRecord) error) error {
	records, err := s.store.ListLiveMixes()
	for i := len(records) - 1; i >= 0 && err == nil; i-- {
		err = visit(records[i])
	}
	if errors.Is(err, store.ErrStop) {
		return nil
	}
	return err
}

func (s *Server) matchesQuery(mix *apiv1.Mix, query *apiv1.ListLocalMixesRequest, caller *apiv1.Account) bool {
	spec := mix.GetSpec()
	if (!query.GetIncludesForeign() && !s.isRequester(spec)) || (query.GetBeforeMix() != 0 && spec.GetNumber() >= query.GetBeforeMix()) {
		return false
	}
	switch query.GetScope() {
	case apiv1.MixScope_MIX_SCOPE_CALLER:
		return s.isRequester(spec) && spec.GetRequest().GetDesigner() == caller.GetName()
	case apiv1.MixScope_MIX_SCOPE_FOREIGN:
		return !s.isRequester(spec)
	case apiv1.MixScope_MIX_SCOPE_NEEDS_APPROVAL:
		member := mix.GetStatus().GetMembers()[spec.FindMember(s.studio)]
		return member.IsActive() && member.GetNeedsApproval()
	default:
		return true
	}
}

func matchesFilter(record *storepb.MixRecord, lowercaseFilter string) bool {
	request := record.GetMix().GetSpec().GetRequest()
	matchesText := func(text string) bool { return strings.Contains(strings.ToLower(text), lowercaseFilter) }
	return matchesText(request.GetId()) || matchesText(record.GetName()) || matchesText(request.GetDesigner()) ||
		slices.ContainsFunc(request.GetCohort(), func(share *apiv1.Share) bool { return matchesText(share.GetStudio()) })
}
