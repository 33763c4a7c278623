package localapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/studio/catalog"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func validateSharing(sharing *apiv1.Sharing) error {
	if sharing == nil {
		return apiv1.NewInvalidRequest("sharing must be present")
	}
	for _, studio := range sharing.GetStudios() {
		if err := apiv1.CheckStudioID(studio); err != nil {
			return err
		}
	}
	return sharing.GetTerms().Validate()
}

// resolveDecidedStyle is resolveStyle for a decision, which is possible while the style's files are missing.
func (s *Server) resolveDecidedStyle(ctx context.Context, name string) (string, error) {
	current := s.decisions.GetPolicy()
	return s.resolveStyle(ctx, name, slices.Concat(policy.ListStyleNames(current.Sharing), current.ListMissedWidenings())...)
}

func (s *agentService) SetSharing(
	ctx context.Context, request *connect.Request[apiv1.SetLocalSharingRequest],
) (*connect.Response[apiv1.SetLocalSharingResponse], error) {
	change, response := request.Msg, &apiv1.SetLocalSharingResponse{}
	style, err := s.resolveDecidedStyle(ctx, change.GetStyle())
	if err := cmp.Or(err, validateSharing(change.GetSharing()), catalog.ValidateDescription(change.GetDescription())); err != nil {
		return nil, err
	}
	// An edit of the description is no decision to share the pairs.
	command := decisions.SharingCommand{
		Author: getCaller(ctx).Name, Style: style, Sharing: change.GetSharing(), BaseTag: change.GetBaseTag(), MayConfirm: change.Description == nil,
		BaseAllowsOfflineUse: change.BaseAllowsOfflineUse,
	}
	if change.Description != nil {
		if err := s.config.Catalog.GetDescriptions().CheckBase(style, change.GetDescription(), change.BaseDescription); err != nil {
			return nil, err
		}
	}
	next := proto.CloneOf(s.getSharing())
	policy.ReplaceStyle(next, style, command.Resolve(next))
	response.EndedMixes, err = s.listForbiddenMixes(ctx, next)
	if err = cmp.Or(command.CheckBase(s.decisions.GetPolicy()), err); err != nil || change.GetIsDryRun() {
		return buildResponse(response, err)
	}
	if err := s.decisions.SetSharing(ctx, command); err != nil {
		return nil, s.explainWideningError(ctx, err)
	}
	if style == "" && !change.GetSharing().IsShared() {
		if err := s.compute.Styles.DismissMissingDefaultStyle(); err != nil {
			return nil, fmt.Errorf("the sharing is saved and in force, but the absent default style stays listed: %w", err)
		}
	}
	if change.Description != nil {
		if err := s.config.Catalog.ReplaceDescription(style, change.GetDescription(), change.BaseDescription); err != nil {
			return nil, fmt.Errorf("the sharing is saved and in force, but the description is not: %w", err)
		}
	}
	result, err := s.waitForOutcome(ctx)
	response.IsConfirmed, response.IsStudioRemoved, response.Style, response.Sharing = result.isConfirmed, result.isStudioRemoved, style, s.getSharing()
	if actual := policy.ExtractStyle(s.getSharing(), style); result.isConfirmed && policy.AllowsMore(actual, command.Resolve(s.getSharing())) {
		err = apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_CHANGED, "another decision has narrowed this style's sharing, so "+
			"the studio shares it with %s; repeat the change to widen that", enrollment.DescribeSharing(actual))
	}
	return buildResponse(response, err)
}

func (s *Server) getSharing() *apiv1.Sharing { return s.decisions.GetPolicy().Sharing }

// getStudioPolicy returns the owner's settings, with every field set.
func (s *Server) getStudioPolicy() *apiv1.StudioPolicy {
	texts, settings := s.config.Catalog.GetDescriptions(), describeSettings(s.decisions.GetPolicy())
	settings.Description, settings.StyleDescriptions = &texts.Studio, texts.Styles
	return settings
}

func describeSettings(current *policy.Policy) *apiv1.StudioPolicy {
	return &apiv1.StudioPolicy{
		ForbidsUnsharedRequests: new(current.Sharing.GetForbidsPrivateRequests()), HoldsAdditions: new(current.Membership.HoldsAdditions()),
		AllowsOfflineUse: current.GetDefaultOfflineUse(),
	}
}

// explainWideningError gives an error of decisions.Log.Widen its code, and names a refusal of the session as its cause.
func (s *Server) explainWideningError(ctx context.Context, err error) error {
	if errors.Is(err, decisions.ErrOutcomeUnknown) {
		return apiv1.NewAgentError(codeOutcomeUnknown, "%v", err)
	} else if !errors.Is(err, policy.ErrOffline) {
		return err
	}
	switch isRemoved, refusal := s.findSessionRefusal(ctx, recheckTimeout); {
	case isRemoved:
		return apiv1.NewInvalidRequest("this studio can share nothing, because it has left the consortium or was removed")
	case refusal != "":
		return apiv1.NewInvalidRequest("any restriction is saved in this home, but the change is not in force for the studio; the "+
			"coordinator has refused this agent: %s", refusal)
	}
	return apiv1.NewAgentError(codeCoordinatorUnavailable, "%v", err)
}

// listForbiddenMixes returns the live mixes that the studio would leave under sharing.
func (s *Server) listForbiddenMixes(ctx context.Context, sharing *apiv1.Sharing) (views []*apiv1.LocalMix, err error) {
	err = s.visitLiveRecords(func(record *storepb.MixRecord) error {
		mix := record.GetMix()
		if s.getOwnMember(mix).IsActive() && !mixes.IsLocal(mix.GetSpec()) &&
			s.decisions.GetPolicy().DecideMixUnder(sharing, mix.GetSpec(), record.GetOwnStyles()...).Refusal != "" &&
			s.mixes.GetProgress(getMixNumber(record)).Departure == "" {
			views = append(views, s.buildView(getCaller(ctx), record))
		}
		return nil
	})
	return views, err
}

func (s *agentService) UpdatePolicy(
	ctx context.Context, request *connect.Request[apiv1.StudioPolicy],
) (*connect.Response[apiv1.StudioPolicy], error) {
	descriptions := map[string]string{}
	for name, text := range request.Msg.GetStyleDescriptions() {
		style, err := s.resolveStyle(ctx, name)
		if err != nil {
			return nil, err
		}
		descriptions[style] = text
	}
	restrictions, widenings, err := s.listPolicyDecisions(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	for _, decide := range slices.Concat(restrictions, widenings) { // A widening fails without the coordinator.
		if err := decide(); err != nil {
			return nil, s.explainWideningError(ctx, err)
		}
	}
	err = s.config.Catalog.UpdateDescriptions(request.Msg.Description, descriptions)
	if err == nil && (len(restrictions)+len(widenings)+len(descriptions) > 0 || request.Msg.Description != nil) {
		_, err = s.waitForOutcome(ctx)
	}
	return buildResponse(s.getStudioPolicy(), err)
}

// listPolicyDecisions returns a function that stores each decision of change.
func (s *Server) listPolicyDecisions(ctx context.Context, change *apiv1.StudioPolicy) (restrictions, widenings []func() error, _ error) {
	author := getCaller(ctx).Name
	addDecision := func(isRestriction bool, decide func() error) {
		if isRestriction {
			restrictions = append(restrictions, decide)
		} else {
			widenings = append(widenings, decide)
		}
	}
	if isAllowed := change.AllowsOfflineUse; isAllowed != nil {
		addDecision(!*isAllowed, func() error { return s.decisions.SetOfflineUse(ctx, author, nil, *isAllowed) })
	}
	for name, isAllowed := range change.GetStyleOfflineUse() {
		style, err := s.resolveDecidedStyle(ctx, name)
		if err != nil {
			return nil, nil, err
		}
		addDecision(!isAllowed, func() error { return s.decisions.SetOfflineUse(ctx, author, &style, isAllowed) })
	}
	if isHeld := change.HoldsAdditions; isHeld != nil {
		addDecision(*isHeld, func() error { return s.compute.Styles.SetHoldsAdditions(ctx, author, *isHeld) })
	}
	if isForbidden := change.ForbidsUnsharedRequests; isForbidden != nil {
		addDecision(*isForbidden, func() error { return s.decisions.SetForbidsPrivateRequests(ctx, author, *isForbidden) })
	}
	return restrictions, widenings, nil
}

func (s *agentService) ApproveMix(ctx context.Context, request *selectorRequest) (*localMixResponse, error) {
	record, err := s.findForeignMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	var cause error
	response, err := s.changeMix(ctx, func(ctx context.Context) (mix *apiv1.Mix, _ error) {
		mix, cause = s.mixes.ApproveMix(ctx, getCaller(ctx).Name, record.GetMix().GetSpec(), request.Msg.GetAcceptsNewKey())
		return mix, cause
	})
	if errors.Is(cause, policy.ErrOffline) {
		err = s.explainWideningError(ctx, cause)
	}
	return response, err
}

func newMixEndedError(mix *apiv1.Mix) error {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, "mix %d has already ended", mix.GetSpec().GetNumber())
}

// VetoMix records the veto first, so that uploads stop at once and the veto reaches a coordinator that is unreachable now.
func (s *agentService) VetoMix(ctx context.Context, request *selectorRequest) (*localMixResponse, error) {
	record, err := s.findForeignMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	if record.GetMix().GetStatus().GetState().IsFinal() && (!record.GetIsVetoed() || s.getOwnMember(record.GetMix()).IsActive()) {
		return nil, newMixEndedError(record.GetMix())
	}
	drop, err := s.mixes.VetoMix(getCaller(ctx).Name, record.GetMix().GetSpec())
	if err != nil {
		return nil, err
	}
	if result, err := s.waitForOutcome(ctx); err != nil {
		return nil, err
	} else if !result.isConfirmed && !result.isStudioRemoved {
		return buildResponse(s.readView(getCaller(ctx), getMixNumber(record)))
	}
	response, err := s.changeMix(ctx, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.DropMembers(ctx, drop) })
	if hasErrorCode(err, codeOutcomeUnknown) {
		// The coordinator has the veto's record, but serves the deposit until it has dropped the studio.
		return nil, apiv1.NewAgentError(codeOutcomeUnknown, "the veto is saved, and the agent sends it again, but %v", err)
	}
	return response, err
}

// Leave withdraws the consent first, so that nothing is uploaded for another studio even if the call fails.
func (s *agentService) Leave(
	ctx context.Context, _ *connect.Request[apiv1.LeaveRequest],
) (*connect.Response[apiv1.LeaveResponse], error) {
	err := s.decisions.Restrict(&policypb.Record{
		Author: getCaller(ctx).Name, Summary: "made all styles private, to leave the consortium",
		Sharing: policy.ListStyleSharing(nil, ""), WithdrawsOtherStyles: true,
	})
	if err != nil {
		return nil, err
	}
	holders, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeOutcomeUnknown, s.client.Leave)
	if err != nil {
		if hasErrorCode(err, codeOutcomeUnknown) {
			err = apiv1.NewAgentError(codeOutcomeUnknown, "all styles are now private, but %v", err)
		}
		return nil, cmp.Or(s.checkActiveAgent(ctx, recheckTimeout), err)
	}
	if err := s.mixes.EndLiveMixes(mixes.ReasonLeftConsortium); err != nil {
		return nil, err
	}
	if holders, err = s.addRecordedHolders(holders); err != nil {
		return nil, err
	}
	reported, err := s.listReportedHolders(holders)
	return buildResponse(&apiv1.LeaveResponse{StyleHolders: holders, ReportedHolders: reported}, err)
}
