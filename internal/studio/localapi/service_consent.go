package localapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	confirmationTimeout = consent.ConfirmationTimeout
	// recheckTimeout is the timeout of checkInForce in a call that has already waited for the coordinator.
	recheckTimeout = time.Second
	// maxSharedStudioCount keeps a consent within what the coordinator accepts.
	maxSharedStudioCount = 1000
)

// checkInForce fails while another agent may act for the studio, because that one lacks the decisions that this home has stored.
// The session's state can be outdated, so it counts only if the coordinator does not answer within timeout.
func (s *Server) checkInForce(ctx context.Context, timeout time.Duration) error {
	_, err := s.checkMembership(ctx, timeout)
	return err
}

// checkMembership returns the error of checkInForce, and whether the coordinator reports the studio as removed.
func (s *Server) checkMembership(ctx context.Context, timeout time.Duration) (isRemoved bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var refusal string
	switch _, err := s.client.GetSharing(ctx); {
	case err == nil:
	case rpc.FindDetail[*apiv1.LeaveResponse](err) != nil:
		return true, nil // No agent acts for a removed studio.
	case errors.Is(err, client.ErrNotAuthorized), errors.Is(err, client.ErrWrongAuthority):
		refusal = err.Error()
	case s.mixes.IsTentativelyFenced():
		refusal = "it still counts another process as the agent, as for some seconds after a reboot; repeat the change when this " +
			"agent is connected"
	default:
		refusal = s.mixes.GetSessionRefusal()
	}
	if refusal == "" {
		return false, nil
	}
	return false, apiv1.NewInvalidRequest("the change is saved and enforced in this home, but is not in force for the studio if another "+
		"agent acts for it; the coordinator has refused this one: %s", refusal)
}

func validateSharing(sharing *apiv1.Sharing) error {
	if sharing == nil || len(sharing.GetStudios()) > maxSharedStudioCount {
		return apiv1.NewInvalidRequest("sharing must be present and name at most %d studios", maxSharedStudioCount)
	}
	for _, studio := range sharing.GetStudios() {
		if err := apiv1.CheckStudioID(studio); err != nil {
			return err
		}
	}
	return nil
}

func (s *agentService) SetSharing(
	ctx context.Context, request *connect.Request[apiv1.SetLocalSharingRequest],
) (*connect.Response[apiv1.SetLocalSharingResponse], error) {
	change, response := request.Msg, &apiv1.SetLocalSharingResponse{}
	// A consent can be withdrawn while the style's files are missing.
	style, err := s.resolveStyle(ctx, change.GetStyle(), consent.ListStyleNames(s.consent.GetState().Sharing)...)
	if err := cmp.Or(err, validateSharing(change.GetSharing()), consent.ValidateDescription(change.GetDescription())); err != nil {
		return nil, err
	}
	var acceptsPairs bool
	applyChange := func(sharing *apiv1.Sharing) (err error) {
		if change.GetBaseTag() != "" && change.GetBaseTag() != consent.ComputeTag(sharing, style) {
			return apiv1.NewAgentError(codeSharingChanged, "someone has changed this style's sharing meanwhile, so nothing was saved")
		}
		previous := proto.CloneOf(sharing)
		consent.ReplaceStyle(sharing, style, change.GetSharing())
		// Neither a restriction nor an edit of the description is a decision to share the pairs. A private style shares none.
		acceptsPairs = consent.IsPrivate(sharing, style) || (change.Description == nil && !consent.IsNarrowed(previous, sharing, style))
		response.EndedMixes, err = s.listForbiddenMixes(ctx, consent.State{Sharing: sharing})
		return err
	}
	if change.GetIsDryRun() {
		return buildResponse(response, applyChange(proto.CloneOf(s.consent.GetState().Sharing)))
	}
	opened, err := s.consent.BeginChange(applyChange, style)
	if err != nil {
		return nil, err
	}
	defer opened.EndChange()
	if change.Description != nil {
		descriptions := map[string]string{style: change.GetDescription()}
		if err := s.consent.UpdatePolicy(ctx, &apiv1.StudioPolicy{StyleDescriptions: descriptions}); err != nil {
			return nil, fmt.Errorf("the sharing is saved and in force, but the description is not: %w", err)
		}
	}
	if acceptsPairs {
		if err := s.compute.Styles.AcceptPairs(style); err != nil {
			return nil, fmt.Errorf("the sharing is saved and in force, but the style's import may still wait: %w", err)
		}
	}
	if response.IsConfirmed, err = opened.WaitForConfirmation(ctx); !response.IsConfirmed {
		isRemoved, refusal := s.checkMembership(ctx, recheckTimeout)
		response.IsStudioRemoved, err = isRemoved, cmp.Or(refusal, err)
	}
	return buildResponse(response, err)
}

// listForbiddenMixes returns the live mixes that the studio would leave under state.
func (s *Server) listForbiddenMixes(ctx context.Context, state consent.State) (views []*apiv1.LocalMix, err error) {
	err = s.visitLiveRecords(func(record *storepb.MixRecord) error {
		mix := record.GetMix()
		if s.getOwnMember(mix).IsActive() && !mixes.IsLocal(mix.GetSpec()) && state.DecideMix(s.studio, mix.GetSpec()).Refusal != "" &&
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
	request.Msg.StyleDescriptions = descriptions
	err := s.consent.UpdatePolicy(ctx, request.Msg)
	switch {
	case err != nil:
	case request.Msg.ForbidsUnsharedRequests != nil:
		err = s.checkInForce(ctx, recheckTimeout)
	case request.Msg.Description != nil || len(descriptions) > 0:
		err = s.checkInForce(ctx, confirmationTimeout)
	}
	return buildResponse(s.consent.GetPolicy(), err)
}

func (s *agentService) ApproveMix(ctx context.Context, request *selectorRequest) (*localMixResponse, error) {
	record, err := s.findForeignMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	return s.changeMix(ctx, func(ctx context.Context) (*apiv1.Mix, error) {
		return s.mixes.ApproveMix(ctx, getMixNumber(record), request.Msg.GetAcceptsNewKey())
	})
}

// VetoMix records the veto first, so that uploads stop at once and the veto reaches a coordinator that is unreachable now.
func (s *agentService) VetoMix(ctx context.Context, request *selectorRequest) (*localMixResponse, error) {
	record, err := s.findForeignMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	if record.GetMix().GetStatus().GetState().IsFinal() && (!record.GetIsVetoed() || s.getOwnMember(record.GetMix()).IsActive()) {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, "mix %d has already ended", getMixNumber(record))
	}
	drop, err := s.mixes.VetoMix(getMixNumber(record))
	if err != nil {
		return nil, err
	}
	dropCtx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	response, err := s.changeMix(dropCtx, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.DropMembers(ctx, drop) })
	if hasErrorCode(err, codeOutcomeUnknown) {
		if err := s.checkInForce(ctx, recheckTimeout); err != nil {
			return nil, err
		}
		return buildResponse(s.readView(getCaller(ctx), getMixNumber(record)))
	}
	return response, err
}

// Leave withdraws the consent first, so that nothing is uploaded for another studio even if the call fails.
func (s *agentService) Leave(
	ctx context.Context, _ *connect.Request[apiv1.LeaveRequest],
) (*connect.Response[apiv1.LeaveResponse], error) {
	err := s.consent.UpdateSharing(func(sharing *apiv1.Sharing) error {
		for _, style := range consent.ListStyleNames(sharing) {
			consent.WithdrawStyle(sharing, style)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	holders, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeOutcomeUnknown, s.client.Leave)
	if err != nil {
		return nil, cmp.Or(s.checkInForce(ctx, recheckTimeout), err)
	}
	if err := s.mixes.EndLiveMixes(mixes.ReasonLeftConsortium); err != nil {
		return nil, err
	}
	holders, err = s.addRecordedHolders(holders)
	return buildResponse(&apiv1.LeaveResponse{StyleHolders: holders}, err)
}
