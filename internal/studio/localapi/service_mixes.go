package localapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/span"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// changeMix makes a coordinator call that returns a mix, and returns the view of that state.
func (s *Server) changeMix(ctx context.Context, call func(context.Context) (*apiv1.Mix, error)) (*localMixResponse, error) {
	mix, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeOutcomeUnknown, call)
	if err == nil {
		err = s.mixes.RecordResponse(mix)
	}
	if err != nil {
		return nil, err
	}
	return s.showMix(ctx, mix)
}

// showMix returns the view of a recorded mix, in a state that is at least as new as mix.
func (s *Server) showMix(ctx context.Context, mix *apiv1.Mix) (*localMixResponse, error) {
	record, err := s.store.GetMix(mix.GetSpec().GetNumber())
	if err != nil {
		return nil, err
	}
	if record.GetIsDeleted() {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED,
			"mix %q was deleted; choose another ID", mix.GetSpec().GetRequest().GetId())
	}
	if recorded := record.GetMix().GetStatus(); mix.GetStatus().GetVersion() >= recorded.GetVersion() &&
		!recorded.GetState().IsFinal() {
		record.Mix = mix
	}
	return connect.NewResponse(s.buildView(getCaller(ctx), record)), nil
}

func (s *Server) createMix(
	ctx context.Context, request *apiv1.CreateLocalMixRequest, repeatedMix uint64,
) (*localMixResponse, error) {
	start := time.Now()
	if request.GetId() == "" {
		request = proto.CloneOf(request)
		request.Id = agentclient.GenerateMixID()
	}
	mix, err := s.submitOnce(ctx, request.GetId(), func() (*apiv1.Mix, error) {
		mix, err := s.createMixWithoutCatalog(ctx, request, repeatedMix)
		if mix == nil && err == nil {
			mix, err = s.createMixWithCatalog(ctx, request, repeatedMix)
		}
		// The plan has chosen these weights, from an entry that may predate the terms.
		if apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_TERMS && (repeatedMix != 0 || !hasWeights(request.GetWeights())) &&
			s.fetchPartners(ctx, listStudios(request.GetWeights())) == nil {
			return s.createMixWithCatalog(ctx, request, repeatedMix)
		}
		return mix, err
	})
	if err != nil {
		return nil, err
	}
	span.Log(s.config.Logger, "request", mix.GetSpec().GetNumber(), start)
	return s.showMix(ctx, mix)
}

// createMixWithoutCatalog saves the round trip for stale entries: it plans as if they restricted nothing, and the coordinator checks that.
// It returns nil if the request needs createMixWithCatalog, which then has any entries that the coordinator has returned.
func (s *Server) createMixWithoutCatalog(ctx context.Context, request *apiv1.CreateLocalMixRequest, repeatedMix uint64) (*apiv1.Mix, error) {
	studios := listStudios(request.GetWeights())
	if repeatedMix != 0 || !s.needsEntries(request) && !request.GetChecksPartnerStyles() || len(s.listStalePartners(studios)) == 0 ||
		!s.mixes.CanStartMix() || !s.mixes.GetSessionStatus().IsConnected {
		return nil, nil //nolint:nilnil // See above.
	}
	if number, err := s.store.FindMix(request.GetId()); number != 0 || err != nil {
		return nil, err
	}
	plan, err := s.buildPlan(ctx, &partnerCache{}, request, false)
	if err != nil || !s.compute.UsesDeposits(plan.GetModel()) {
		return nil, err
	}
	fetch := s.catalog.beginFetch(s.mixes.GetSuccessCount())
	complete := buildMixRequest(request, plan, getCaller(ctx).Name)
	complete.AssumedImageSize, complete.Mix.DesignerId = s.compute.GetImageSize(plan.GetModel()), getCaller(ctx).GetID()
	return callCoordinator(ctx, s.config.CoordinatorTimeout, codeOutcomeUnknown, func(ctx context.Context) (*apiv1.Mix, error) {
		mix, err := s.mixes.CreateMix(ctx, complete)
		if declined, isDeclined := errors.AsType[*client.CatalogError](err); isDeclined {
			s.requests.markUnsettled(request.GetId()) // The client may have repeated the call.
			s.storePage(fetch, &apiv1.ListPartnersRequest{ListsOnlyNamed: true, Studios: studios}, declined.Catalog)
		} else if !isMethodRefused(err) {
			return mix, err
		}
		return nil, nil //nolint:nilnil // See above.
	})
}

func (s *Server) createMixWithCatalog(ctx context.Context, request *apiv1.CreateLocalMixRequest, repeatedMix uint64) (*apiv1.Mix, error) {
	planMix := s.planMix
	if request.GetChecksPartnerStyles() {
		planMix = s.planMixWithCatalog
	}
	plan, err := planMix(ctx, request, repeatedMix != 0)
	if err != nil {
		return nil, err
	}
	complete := buildMixRequest(request, plan, getCaller(ctx).Name)
	complete.RepeatedMix, complete.Mix.DesignerId = repeatedMix, getCaller(ctx).GetID()
	return callCoordinator(ctx, s.config.CoordinatorTimeout, codeOutcomeUnknown, func(ctx context.Context) (*apiv1.Mix, error) {
		mix, err := s.mixes.CreateMix(ctx, complete)
		if (request.GetModel() == "" || repeatedMix != 0) && s.compute.UsesDeposits(plan.GetModel()) && isMethodRefused(err) {
			complete.Mix.Model = s.compute.Styles.SelectMethod(plan.GetModel(), false)
			return s.mixes.CreateMix(ctx, complete)
		}
		return mix, err
	})
}

func (s *agentService) CreateMix(
	ctx context.Context, request *connect.Request[apiv1.CreateLocalMixRequest],
) (*localMixResponse, error) {
	return s.createMix(ctx, request.Msg, 0)
}

func (s *agentService) PlanMix(
	ctx context.Context, request *connect.Request[apiv1.CreateLocalMixRequest],
) (*connect.Response[apiv1.MixPlan], error) {
	return buildResponse(s.planMixWithCatalog(ctx, request.Msg, false))
}

// planMixWithCatalog is planMix that also checks the partners' styles, unless the request's ID already has a mix.
func (s *Server) planMixWithCatalog(ctx context.Context, request *apiv1.CreateLocalMixRequest, isRepetition bool) (*apiv1.MixPlan, error) {
	s.refreshPartners(ctx, listStudios(request.GetWeights()))
	number, err := s.store.FindMix(request.GetId())
	if err != nil {
		return nil, err
	}
	if weights := request.GetWeights(); number == 0 && s.checkPartnerStyles(weights) != nil {
		err := s.fetchPartners(ctx, listStudios(weights)) // A reused entry is no reason to refuse.
		if err := cmp.Or(err, s.checkPartnerStyles(weights)); err != nil {
			return nil, err
		}
	}
	return s.planMix(ctx, request, isRepetition)
}

func checkEnded(record *storepb.MixRecord) error {
	if mix := record.GetMix(); !mix.GetStatus().GetState().IsFinal() {
		return apiv1.NewAgentError(codeMixNotEnded, "mix %q has not ended", mix.GetSpec().GetRequest().GetId())
	}
	return nil
}

// buildRepetition returns the request that repeats a mix, and that mix's number.
func (s *Server) buildRepetition(
	ctx context.Context, request *apiv1.RepeatMixRequest,
) (*apiv1.CreateLocalMixRequest, uint64, error) {
	record, err := s.findStudioMix(ctx, request.GetMix())
	if err != nil {
		return nil, 0, err
	}
	if mixes.IsBlendLost(record) {
		return nil, 0, apiv1.NewInvalidRequest("the mix's blend has further styles of this studio, encrypted with a key that this " +
			"home lacks; restore a backup, or request the blend with `sketchmix mix create`")
	}
	original, repeatedMix := mixes.RevealOwnStyle(record).GetSpec().GetRequest(), getMixNumber(record)
	if original.GetId() == request.GetId() {
		repeatedMix = record.GetRepeatedMix() // This call is itself repeated, and the name already refers to its result.
	} else if err := checkEnded(record); err != nil {
		return nil, 0, err
	}
	repetition := &apiv1.CreateLocalMixRequest{
		Id: request.GetId(), Name: record.GetName(), Style: new(original.GetCohort()[0].GetStyle()),
		Model: original.GetModel(), BudgetBytes: original.GetBudgetBytes(), RoundCount: original.GetRoundCount(),
	}
	if _, err := s.compute.FindLayout(original.GetModel()); err != nil && drawing.IsBuiltIn(original.GetModel()) {
		repetition.Model, repetition.BudgetBytes = "", 0 // The model is retired.
	}
	for _, style := range mixes.ListStyles(record) {
		weight := &apiv1.StudioWeight{Studio: style.GetStudio(), Style: style.GetStyle(), Weight: cmp.Or(style.GetRequestedWeight(), style.GetWeight())}
		repetition.Weights = append(repetition.Weights, weight)
	}
	return repetition, repeatedMix, nil
}

func (s *agentService) RepeatMix(
	ctx context.Context, request *connect.Request[apiv1.RepeatMixRequest],
) (*localMixResponse, error) {
	// A repeated call finds its own result, whose weights may differ in their last digit once they are normalized again.
	if record, err := s.findStudioMix(ctx, request.Msg.GetMix()); err == nil && record.GetRepeatedMix() != 0 &&
		record.GetMix().GetSpec().GetRequest().GetId() == request.Msg.GetId() && s.hasRequested(getCaller(ctx), record) {
		return s.showMix(ctx, record.GetMix())
	}
	repetition, repeatedMix, err := s.buildRepetition(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	return s.createMix(ctx, repetition, repeatedMix)
}

func (s *agentService) PlanRepeatedMix(
	ctx context.Context, request *connect.Request[apiv1.RepeatMixRequest],
) (*connect.Response[apiv1.MixPlan], error) {
	repetition, _, err := s.buildRepetition(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	return buildResponse(s.planMixWithCatalog(ctx, repetition, true))
}

func (s *agentService) GetMix(ctx context.Context, request *selectorRequest) (*localMixResponse, error) {
	record, err := s.findRecord(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	s.refreshPartners(ctx, listStudiosToCompare(record))
	s.refreshRoles(ctx, record.GetMix())
	view := s.buildView(getCaller(ctx), record)
	view.Timing = s.describeTiming(ctx, record.GetMix())
	chain, err := s.listRepeatedMixes(record)
	view.RepeatedMixes = chain[1:]
	return buildResponse(view, err)
}

func (s *agentService) CancelMix(ctx context.Context, request *selectorRequest) (*localMixResponse, error) {
	record, err := s.findChangeableMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	return s.changeMix(ctx, func(ctx context.Context) (*apiv1.Mix, error) { return s.mixes.CancelMix(ctx, getMixNumber(record)) })
}

func (s *agentService) FinishMix(
	ctx context.Context, request *connect.Request[apiv1.FinishMixRequest],
) (*localMixResponse, error) {
	record, err := s.findChangeableMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	studios := request.Msg.GetWithoutStudios()
	if len(studios) == 0 || slices.Contains(studios, s.studio) {
		return nil,
			apiv1.NewInvalidRequest("the studios to leave out are %q, expected one or more members other than %s", studios, s.studio)
	}
	drop := &apiv1.DropMembersRequest{Mix: getMixNumber(record), Studios: studios,
		Reason: "the requester chose to finish without it"}
	return s.changeMix(ctx, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.DropMembers(ctx, drop) })
}

func (s *agentService) RenameMix(
	ctx context.Context, request *connect.Request[apiv1.RenameMixRequest],
) (*localMixResponse, error) {
	record, err := s.findChangeableMix(ctx, request.Msg.GetMix())
	caller := getCaller(ctx)
	lineage, lineageErr := s.findLineage(caller, request.Msg.GetMix())
	if err := cmp.Or(err, lineageErr, validateName(request.Msg.GetName())); err != nil {
		return nil, err
	}
	// The oldest is first, so that the old name never selects an older mix than before, also after a crash.
	for _, member := range slices.Backward(lineage) {
		if caller.IsOwner || s.hasRequested(caller, member) {
			if err := s.mixes.RenameMix(getMixNumber(member), request.Msg.GetName()); err != nil {
				return nil, err
			}
		}
	}
	return buildResponse(s.readView(caller, getMixNumber(record)))
}

// DeleteMix refuses the name of a refreshed mix, because the caller may mean the old one.
func (s *agentService) DeleteMix(ctx context.Context, request *selectorRequest) (*emptyResponse, error) {
	if lineage, _ := s.findLineage(getCaller(ctx), request.Msg.GetMix()); len(lineage) > 1 {
		return nil, newAmbiguousNameError(request.Msg.GetMix(), lineage)
	}
	record, err := s.findChangeableMix(ctx, request.Msg.GetMix())
	if err := cmp.Or(err, checkEnded(record)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return buildResponse(&apiv1.EmptyResponse{}, s.mixes.DeleteMix(ctx, getMixNumber(record)))
}
