package server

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

const mixPageSize = 256

// service implements apiv1connect.CoordinatorServiceHandler.
type service struct{ *Server }

type mixResponse = connect.Response[apiv1.MixResponse]

func (s *service) OpenSession(
	ctx context.Context, stream *connect.BidiStream[apiv1.SessionRequest, apiv1.SessionResponse],
) error {
	return s.encodeError(ctx, s.runSession(ctx, newBidiStream(ctx, stream)))
}

func (s *service) UploadDelta(
	ctx context.Context, stream *connect.BidiStream[apiv1.UploadDeltaRequest, apiv1.UploadDeltaResponse],
) error {
	return s.encodeError(ctx, s.runUpload(ctx, newBidiStream(ctx, stream)))
}

// serveRead fills a response from a linearizable view, in which read may call state.YieldLock.
func serveRead[Response any](
	ctx context.Context, s *service, read func(machine *state.Machine, store kv.Reader, caller string, response *Response) error,
) (*connect.Response[Response], error) {
	response, caller := new(Response), getCall(ctx).studio
	err := s.viewAdmitted(ctx, caller.rates.reads, func(machine *state.Machine, store kv.Reader) error {
		return read(machine, store, caller.id, response)
	})
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(response), nil
}

// proposeAdmitted counts command against the studio's small uploads, so that a flood of calls cannot fill the log's queue.
func (s *service) proposeAdmitted(ctx context.Context, command *statepb.Command) (state.Result, error) {
	caller, costBytes := getCall(ctx).studio, proto.Size(command)+requestOverheadBytes
	commandRate := caller.rates.commands
	if isConsentChange(command) {
		commandRate = caller.rates.consentChanges
		// One change at a time knows the size of the stored consent, and each must name its predecessor anyway.
		if err := caller.consentSlot.Acquire(ctx, 1); err != nil {
			return state.Result{}, err
		}
		defer caller.consentSlot.Release(1)
	}
	if refusal := commandRate.admitCost(ctx, max(costBytes+s.estimateStateCost(caller.id, command), callCostBytes)); refusal != nil {
		return state.Result{}, refusal
	}
	if refusal := s.inlinePool.reserveBytes(caller, costBytes); refusal != nil {
		return state.Result{}, refusal
	}
	defer s.inlinePool.releaseBytes(caller, costBytes)
	return s.proposeForCaller(ctx, command)
}

func (s *service) serveMixCommand(ctx context.Context, command *statepb.Command) (*mixResponse, error) {
	result, err := s.proposeAdmitted(ctx, command)
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(&apiv1.MixResponse{Mix: result.Mix}), nil
}

func (s *service) GetMix(ctx context.Context, request *connect.Request[apiv1.MixReference]) (*mixResponse, error) {
	return serveRead(ctx, s, func(machine *state.Machine, store kv.Reader, caller string, response *apiv1.MixResponse) (err error) {
		response.Mix, err = machine.GetMix(store, caller, request.Msg.GetMix())
		return err
	})
}

func (s *service) ListMixes(
	ctx context.Context, request *connect.Request[apiv1.ListMixesRequest],
) (*connect.Response[apiv1.ListMixesResponse], error) {
	page, err := serveRead(ctx, s, func(
		machine *state.Machine, store kv.Reader, caller string, response *apiv1.ListMixesResponse,
	) (err error) {
		if response.RestoreUnixMs, err = state.ReadRestoreUnixMs(store); err != nil {
			return err
		}
		response.Mixes, err = machine.ListMixes(store, caller, request.Msg.GetAfterMix(), mixPageSize)
		if err == nil && len(response.Mixes) == 0 && response.RestoreUnixMs != 0 {
			var history *apiv1.StudioHistory
			history, err = state.ReadHolders(store, caller)
			response.StyleHolders, response.HeldStyles = history.GetStyleHolders(), history.GetHeldStyles()
			for _, held := range response.HeldStyles {
				if !getCall(ctx).hasProtocol3 {
					response.StyleHolders = append(response.StyleHolders, held.GetHolder())
				}
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// This read follows that of the page, so it includes every setting under which an absent mix has expired.
	if page.Msg.ReceiptRetentionMs, err = s.findMinReceiptRetention(); err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return page, nil
}

func (s *service) ListPartners(
	ctx context.Context, request *connect.Request[apiv1.ListPartnersRequest],
) (*connect.Response[apiv1.ListPartnersResponse], error) {
	var response *apiv1.ListPartnersResponse
	caller := getCall(ctx).studio
	err := s.viewAdmitted(ctx, caller.rates.reads, func(machine *state.Machine, store kv.Reader) (err error) {
		response, err = machine.ListPartners(store, caller.id, request.Msg)
		return err
	})
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(response), nil
}

func (s *service) CreateMix(ctx context.Context, request *connect.Request[apiv1.CreateMixRequest]) (*mixResponse, error) {
	return s.serveMixCommand(ctx, &statepb.Command{Operation: &statepb.Command_CreateMix{CreateMix: request.Msg.GetRequest()}})
}

func (s *service) CancelMix(ctx context.Context, request *connect.Request[apiv1.MixReference]) (*mixResponse, error) {
	return s.serveMixCommand(ctx, &statepb.Command{Operation: &statepb.Command_CancelMix{CancelMix: request.Msg}})
}

func (s *service) DeleteMix(ctx context.Context, request *connect.Request[apiv1.MixReference]) (*mixResponse, error) {
	return s.serveMixCommand(ctx, &statepb.Command{Operation: &statepb.Command_DeleteMix{DeleteMix: request.Msg}})
}

func (s *service) DropMembers(ctx context.Context, request *connect.Request[apiv1.DropMembersRequest]) (*mixResponse, error) {
	return s.serveMixCommand(ctx, &statepb.Command{Operation: &statepb.Command_DropMembers{DropMembers: request.Msg}})
}

func (s *service) ApproveMix(ctx context.Context, request *connect.Request[apiv1.MixReference]) (*mixResponse, error) {
	return s.serveMixCommand(ctx, &statepb.Command{Operation: &statepb.Command_ApproveMix{ApproveMix: request.Msg}})
}

func (s *service) CompleteMix(ctx context.Context, request *connect.Request[apiv1.CompleteMixRequest]) (*mixResponse, error) {
	return s.serveMixCommand(ctx, &statepb.Command{Operation: &statepb.Command_CompleteMix{CompleteMix: request.Msg}})
}

func (s *service) GetSharing(
	ctx context.Context, _ *connect.Request[apiv1.GetSharingRequest],
) (*connect.Response[apiv1.GetSharingResponse], error) {
	return serveRead(ctx, s, func(machine *state.Machine, _ kv.Reader, caller string, response *apiv1.GetSharingResponse) error {
		studio := machine.GetStudio(caller)
		response.Sharing, response.Revision = studio.GetSharing(), studio.GetSharingRevision()
		response.InstanceConflictUnixMs, response.ChangeId = studio.GetInstanceConflictUnixMs(), machine.GetSharingChangeID(caller)
		return nil
	})
}

func (s *service) SetSharing(
	ctx context.Context, request *connect.Request[apiv1.SetSharingRequest],
) (*connect.Response[apiv1.SetSharingResponse], error) {
	if request.Msg.GetSharing() == nil {
		return nil, s.encodeError(ctx, newInvalidRefusal("sharing is missing; send an empty one to share with no studio"))
	}
	operation := &statepb.Command_SetSharing{SetSharing: request.Msg}
	return serveCommand[apiv1.SetSharingResponse](ctx, s, &statepb.Command{Operation: operation})
}

// Leave outlives the cancellation of the studio's calls that its own command causes.
func (s *service) Leave(
	ctx context.Context, _ *connect.Request[apiv1.LeaveRequest],
) (*connect.Response[apiv1.LeaveResponse], error) {
	// The revision keeps a command that applies late from removing the studio after it has joined again.
	removal := &statepb.RemoveStudio{IsRequestedByStudio: true}
	command := &statepb.Command{Operation: &statepb.Command_RemoveStudio{RemoveStudio: removal}}
	err := s.viewLinearizable(ctx, func(machine *state.Machine, _ kv.Reader) error {
		command.BaseRevision = new(machine.GetRevision(getCall(ctx).studio.id))
		return nil
	})
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallTimeout)
	defer cancel()
	result, err := s.proposeForCaller(ctx, command)
	if result.Refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
		err = newUnavailableError("the studio's membership changed during the call")
	}
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(&apiv1.LeaveResponse{StyleHolders: result.StyleHolders}), nil
}

func (s *service) SetProfile(
	ctx context.Context, request *connect.Request[apiv1.SetProfileRequest],
) (*connect.Response[apiv1.SetProfileResponse], error) {
	operation := &statepb.Command_SetProfile{SetProfile: request.Msg.GetProfile()}
	return serveCommand[apiv1.SetProfileResponse](ctx, s, &statepb.Command{Operation: operation})
}

func (s *service) PauseMixes(
	ctx context.Context, request *connect.Request[apiv1.PauseMixesRequest],
) (*connect.Response[apiv1.PauseMixesResponse], error) {
	slices.Sort(request.Msg.Mixes)
	request.Msg.Mixes = slices.Compact(request.Msg.Mixes) // Apply advances a mix for each entry.
	operation := &statepb.Command_PauseMixes{PauseMixes: request.Msg}
	return serveCommand[apiv1.PauseMixesResponse](ctx, s, &statepb.Command{Operation: operation})
}

// serveCommand serves a call whose response is empty.
func serveCommand[Response any](ctx context.Context, s *service, command *statepb.Command) (*connect.Response[Response], error) {
	if _, err := s.proposeAdmitted(ctx, command); err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(new(Response)), nil
}
