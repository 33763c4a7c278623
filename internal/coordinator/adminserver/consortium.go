package adminserver

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const mixPageSize, auditEventPageSize = 500, 500

// GetRevision implements AdminService.
func (s *Server) GetRevision(
	ctx context.Context, request *connect.Request[apiv1.GetRevisionRequest],
) (*connect.Response[apiv1.GetRevisionResponse], error) {
	response := &apiv1.GetRevisionResponse{}
	return buildResponse(response, s.readState(ctx, func(machine *state.Machine, _ kv.Reader) error {
		response.Revision = machine.GetRevision(request.Msg.GetStudio())
		response.MembershipIndex = s.config.Node.GetStatus().MembershipIndex
		return nil
	}))
}

// Invite implements AdminService.
func (s *Server) Invite(
	ctx context.Context, request *connect.Request[apiv1.InviteRequest],
) (*connect.Response[apiv1.InviteResponse], error) {
	invite := &statepb.Invite{
		InvitationFingerprint: request.Msg.GetInvitationFingerprint(),
		ExpiresUnixMs:         s.config.Proposer.GetClusterTime().UnixMilli() + int64(request.Msg.GetLifetimeMs()),
	}
	if request.Msg.GetRequiresUnusedId() {
		invite.ReplacesKey = new(false) // The state machine repeats the check atomically.
		err := s.readState(ctx, func(machine *state.Machine, _ kv.Reader) error {
			return machine.GetStudio(request.Msg.GetStudio()).CheckUnused()
		})
		if err != nil {
			return nil, encodeError(err)
		}
	}
	operation := &statepb.Command_Invite{Invite: invite}
	_, err := s.proposeAsAdmin(ctx, request, &statepb.Command{
		Studio: request.Msg.GetStudio(), BaseRevision: &request.Msg.BaseRevision, Operation: operation,
	})
	return buildResponse(&apiv1.InviteResponse{
		ExpiresUnixMs: invite.GetExpiresUnixMs(), NodeAddresses: s.listClientAddresses(),
	}, err)
}

// RevokeStudio implements AdminService.
func (s *Server) RevokeStudio(
	ctx context.Context, request *connect.Request[apiv1.StudioReference],
) (*connect.Response[apiv1.RevokeStudioResponse], error) {
	operation := &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}
	_, err := s.proposeAsAdmin(ctx, request, &statepb.Command{
		Studio: request.Msg.GetStudio(), BaseRevision: &request.Msg.BaseRevision, Operation: operation,
	})
	return buildResponse(&apiv1.RevokeStudioResponse{}, err)
}

// RemoveStudio implements AdminService.
func (s *Server) RemoveStudio(
	ctx context.Context, request *connect.Request[apiv1.StudioReference],
) (*connect.Response[apiv1.LeaveResponse], error) {
	operation := &statepb.Command_RemoveStudio{RemoveStudio: &statepb.RemoveStudio{}}
	result, err := s.proposeAsAdmin(ctx, request, &statepb.Command{
		Studio: request.Msg.GetStudio(), BaseRevision: &request.Msg.BaseRevision, Operation: operation,
	})
	return buildResponse(&apiv1.LeaveResponse{StyleHolders: result.StyleHolders}, err)
}

// UpdateSettings implements AdminService.
func (s *Server) UpdateSettings(
	ctx context.Context, request *connect.Request[apiv1.UpdateSettingsRequest],
) (*connect.Response[apiv1.Settings], error) {
	if update := request.Msg.GetSettings(); proto.Size(update) > 0 {
		operation := &statepb.Command_UpdateSettings{UpdateSettings: update}
		if _, err := s.proposeAsAdmin(ctx, request,
			&statepb.Command{BaseRevision: &request.Msg.BaseRevision, Operation: operation}); err != nil {
			return nil, encodeError(err)
		}
	}
	var settings *apiv1.Settings
	err := s.readState(ctx, func(machine *state.Machine, _ kv.Reader) error {
		settings = machine.GetSettings()
		return nil
	})
	return buildResponse(settings, err)
}

// RegisterModel implements AdminService.
func (s *Server) RegisterModel(
	ctx context.Context, request *connect.Request[apiv1.Model],
) (*connect.Response[apiv1.RegisterModelResponse], error) {
	_, err := s.proposeAsAdmin(ctx, request, &statepb.Command{
		Operation: &statepb.Command_RegisterModel{RegisterModel: request.Msg},
	})
	return buildResponse(&apiv1.RegisterModelResponse{}, err)
}

// GetOverview implements AdminService.
func (s *Server) GetOverview(
	ctx context.Context, request *connect.Request[apiv1.GetOverviewRequest],
) (*connect.Response[apiv1.Overview], error) {
	overview := &apiv1.Overview{}
	err := s.readListing(ctx, func(machine *state.Machine, store kv.Reader) (err error) {
		if err := machine.FillOverview(store, request.Msg.GetPage(), overview); err != nil {
			return err
		}
		overview.Settings, overview.Manifests = machine.GetSettings(), machine.ListManifests()
		overview.FeatureLevel, overview.Pins = machine.GetFeatureLevel(), s.reportPins(machine)
		for _, manifest := range overview.Manifests {
			if machine.IsRetired(manifest.GetName()) {
				overview.RetiredModels = append(overview.RetiredModels, manifest.GetName())
			}
		}
		overview.UninvitedStudios, err = s.auditIndex.ListUninvitedStudios(machine, store,
			slices.Concat(overview.Studios, overview.RelatedStudios), s.config.Proposer.GetClusterTime().UnixMilli())
		return err
	})
	if err == nil {
		err = s.endedMixes.addEndedMixes(ctx, overview, s.config.StateMachine)
	}
	overview.Members = s.listMembers()
	return buildResponse(overview, err)
}

// ListMixes implements AdminService.
func (s *Server) ListMixes(
	ctx context.Context, request *connect.Request[apiv1.ListMixesRequest],
) (*connect.Response[apiv1.ListMixesResponse], error) {
	if request.Msg.StartUnixMs != nil || request.Msg.EndUnixMs != nil {
		return buildResponse(s.listMixesOfPeriod(ctx, request.Msg))
	}
	response := &apiv1.ListMixesResponse{}
	return buildResponse(response, s.readListing(ctx, func(machine *state.Machine, store kv.Reader) (err error) {
		response.Mixes, err = machine.ListMixes(store, "", request.Msg.GetAfterMix(), mixPageSize)
		return err
	}))
}

// ListReceipts implements AdminService.
func (s *Server) ListReceipts(
	ctx context.Context, request *connect.Request[apiv1.MixReference],
) (*connect.Response[apiv1.ListReceiptsResponse], error) {
	response := &apiv1.ListReceiptsResponse{}
	return buildResponse(response, s.readState(ctx, func(machine *state.Machine, store kv.Reader) (err error) {
		response.Receipts, err = machine.ListReceipts(store, request.Msg.GetMix())
		return err
	}))
}

// ListAuditEvents implements AdminService.
func (s *Server) ListAuditEvents(
	ctx context.Context, request *connect.Request[apiv1.ListAuditEventsRequest],
) (*connect.Response[apiv1.ListAuditEventsResponse], error) {
	response := &apiv1.ListAuditEventsResponse{}
	return buildResponse(response, s.readState(ctx, func(machine *state.Machine, store kv.Reader) (err error) {
		response.Events, err = machine.ListAuditEvents(store, request.Msg.GetAfterNumber(), auditEventPageSize)
		return err
	}))
}

// ListCredits implements apiv1connect.AdminServiceHandler.
func (s *Server) ListCredits(
	ctx context.Context, request *connect.Request[apiv1.ListCreditsRequest],
) (*connect.Response[apiv1.ListCreditsResponse], error) {
	response := &apiv1.ListCreditsResponse{}
	return buildResponse(response, s.readListing(ctx, func(machine *state.Machine, store kv.Reader) error {
		return machine.ListAllCredits(store, request.Msg, response)
	}))
}

// proposeAsAdmin replicates the command of an administrator's request, and logs it if it succeeds.
func (s *Server) proposeAsAdmin(
	ctx context.Context, request connect.AnyRequest, command *statepb.Command,
) (state.Result, error) {
	if err := s.waitLinearizable(ctx); err != nil {
		return state.Result{}, err
	}
	sequence, err := s.checkCaller(ctx)
	if err != nil {
		return state.Result{}, err
	}
	command.Administrator, command.RevocationSequence = getCaller(ctx).Name, &sequence
	result, err := s.proposeCommand(ctx, command)
	if err == nil {
		s.logChange(ctx, request, "studio", command.GetStudio())
	}
	return result, err
}

func (s *Server) logChange(ctx context.Context, request connect.AnyRequest, attributes ...any) {
	s.config.Logger.
		With("procedure", request.Spec().Procedure, "remote_address", request.Peer().Addr, "administrator", getCaller(ctx).Name).
		Info("applied an administrator's change", attributes...)
}
