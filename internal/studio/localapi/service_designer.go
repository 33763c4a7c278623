package localapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// coordinatorTimeout bounds a coordinator call that a user waits for.
const coordinatorTimeout = 30 * time.Second

type localMixResponse = connect.Response[apiv1.LocalMix]

func buildResponse[T any](message *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(message), nil
}

// The texts that follow "the coordinator did not answer".
const (
	readTimeoutAdvice   = "; check `sketchmix studio status` and repeat the request"
	changeTimeoutAdvice = ", so the request may or may not have taken effect; check `sketchmix studio status` and repeat it"
	vetoTimeoutAdvice   = "; the agent already enforces the veto, and sends it when it reconnects"
)

func callCoordinator[T any](ctx context.Context, timeoutAdvice string, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	result, err := call(ctx)
	if errors.Is(err, client.ErrNotAuthorized) {
		// The error holds an unauthenticated status, which on the local API would blame the caller's token.
		return result, connect.NewError(connect.CodeFailedPrecondition, errors.New(err.Error()))
	}
	if err != nil && apiv1.FindRefusal(err) == nil {
		err = connect.NewError(connect.CodeUnavailable, fmt.Errorf("the coordinator did not answer%s: %w", timeoutAdvice, err))
	}
	return result, err
}

// changeMix makes a coordinator call that returns a mix, and returns the view of that state.
func (s *Server) changeMix(ctx context.Context, timeoutAdvice string, call func(context.Context) (*apiv1.Mix, error)) (*apiv1.LocalMix, error) {
	mix, err := callCoordinator(ctx, timeoutAdvice, call)
	if err != nil {
		return nil, err
	}
	if err := s.mixes.RecordResponse(mix); err != nil {
		return nil, err
	}
	record, err := s.store.GetMix(mix.GetSpec().GetNumber())
	if err != nil {
		return nil, err
	}
	if record.GetIsDeleted() {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED, "mix %q was deleted; choose another ID", mix.GetSpec().GetRequest().GetId())
	}
	if mix.GetStatus().GetVersion() >= record.GetMix().GetStatus().GetVersion() {
		record.Mix = mix
	}
	return s.buildView(record), nil
}

// findOwnMix returns the number of a mix that the caller may change: a designer's own, or any of the studio's for an owner.
func (s *Server) findOwnMix(ctx context.Context, selector string) (uint64, error) {
	caller := getAccount(ctx)
	record, err := s.findRecord(selector, caller)
	spec := record.GetMix().GetSpec()
	switch {
	case err != nil:
		return 0, err
	case !s.isRequester(spec):
		return 0, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
			"mix %d was requested by %s; to withdraw this studio's style from it, use `sketchmix studio veto`", spec.GetNumber(), spec.GetRequester())
	case !isOwner(caller) && spec.GetRequest().GetDesigner() != caller.GetName():
		return 0, newOwnerRefusal(caller, fmt.Sprintf("change a mix of account %q", spec.GetRequest().GetDesigner()))
	}
	return spec.GetNumber(), nil
}

func (s *agentService) GetStatus(ctx context.Context, _ *connect.Request[apiv1.GetAgentStatusRequest]) (*connect.Response[apiv1.AgentStatus], error) {
	session := s.mixes.GetSessionStatus()
	status := &apiv1.AgentStatus{
		Studio: s.studio, Account: getAccount(ctx), Sharing: s.consent.GetState().Sharing,
		IsReady: s.compute.IsReady() && session.HasSynchronized, IsConnected: session.IsConnected,
		Problem: cmp.Or(s.compute.FindProblem(), session.Problem), LiveMixCount: uint32(session.LiveMixCount),
		SentBytes: s.config.ByteCounts.Sent.Load(), ReceivedBytes: s.config.ByteCounts.Received.Load(),
		PageUrls: append(slices.Clone(s.lan.urls), s.GetURL()), PageCertificateFingerprint: s.lan.fingerprint,
	}
	s.compute.FillStatus(status)
	return connect.NewResponse(status), nil
}

func (s *agentService) CreateMix(ctx context.Context, request *connect.Request[apiv1.CreateLocalMixRequest]) (*localMixResponse, error) {
	mixRequest, err := s.buildMixRequest(request.Msg, getAccount(ctx).GetName())
	if err != nil {
		return nil, err
	}
	view, err := s.changeMix(ctx, changeTimeoutAdvice, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.CreateMix(ctx, mixRequest) })
	if name := request.Msg.GetName(); err == nil && view.GetName() == "" && name != "" {
		view.Name, err = name, s.mixes.RenameMix(view.GetMix().GetSpec().GetNumber(), name)
	}
	return buildResponse(view, err)
}

func (s *agentService) GetMix(ctx context.Context, request *connect.Request[apiv1.MixSelector]) (*localMixResponse, error) {
	record, err := s.findRecord(request.Msg.GetMix(), getAccount(ctx))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(s.buildView(record)), nil
}

func (s *agentService) CancelMix(ctx context.Context, request *connect.Request[apiv1.MixSelector]) (*localMixResponse, error) {
	number, err := s.findOwnMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	return buildResponse(s.changeMix(ctx, changeTimeoutAdvice, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.CancelMix(ctx, number) }))
}

func (s *agentService) FinishMix(ctx context.Context, request *connect.Request[apiv1.FinishMixRequest]) (*localMixResponse, error) {
	number, err := s.findOwnMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	studios := request.Msg.GetWithoutStudios()
	if len(studios) == 0 || slices.Contains(studios, s.studio) {
		return nil, apiv1.NewInvalidRequest("--without is %q, expected one or more members other than the requester %s", studios, s.studio)
	}
	drop := &apiv1.DropMembersRequest{Mix: number, Studios: studios, Reason: "the requester chose to finish without it"}
	return buildResponse(s.changeMix(ctx, changeTimeoutAdvice, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.DropMembers(ctx, drop) }))
}

func (s *agentService) RenameMix(ctx context.Context, request *connect.Request[apiv1.RenameMixRequest]) (*localMixResponse, error) {
	if err := validateMixName(request.Msg.GetName()); err != nil {
		return nil, err
	}
	number, err := s.findOwnMix(ctx, request.Msg.GetMix())
	if err == nil {
		err = s.mixes.RenameMix(number, request.Msg.GetName())
	}
	if err != nil {
		return nil, err
	}
	return buildResponse(s.readView(number))
}

func (s *agentService) DeleteMix(ctx context.Context, request *connect.Request[apiv1.MixSelector]) (*connect.Response[apiv1.EmptyResponse], error) {
	number, err := s.findOwnMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	return buildResponse(&apiv1.EmptyResponse{}, s.mixes.DeleteMix(number))
}

// findGenerator returns the mix's finished generator or, if allowsPreview, its latest intermediate one.
func (s *Server) findGenerator(ctx context.Context, selector string, allowsPreview bool) (*apiv1.MixSpec, *storepb.Generator, error) {
	record, err := s.findRecord(selector, getAccount(ctx))
	if err != nil {
		return nil, nil, err
	}
	spec := record.GetMix().GetSpec()
	var generator *storepb.Generator
	if info := mixes.GetCurrentGenerator(record); info != nil {
		if generator, err = s.store.GetGenerator(spec.GetNumber()); generator != nil {
			generator.Info.DurableUnixMs = info.GetDurableUnixMs()
		}
	} else if allowsPreview {
		generator = s.mixes.GetProgress(spec.GetNumber()).Preview
	}
	if generator == nil && err == nil {
		err = apiv1.NewInvalidRequest("this studio has no generator of mix %q. %s", spec.GetRequest().GetId(), s.explainMix(record))
	}
	return spec, generator, err
}

func (s *agentService) Draw(ctx context.Context, request *connect.Request[apiv1.DrawRequest]) (*connect.Response[apiv1.DrawResponse], error) {
	spec, generator, err := s.findGenerator(ctx, request.Msg.GetMix(), request.Msg.GetAllowsPreview())
	if err != nil {
		return nil, err
	}
	drawer, err := s.compute.OpenDrawer(ctx, spec.GetRequest().GetModel(), generator)
	if err != nil {
		return nil, err
	}
	sketches, err := drawing.DrawSketches(ctx, drawer, spec, generator.GetInfo(), request.Msg)
	return buildResponse(&apiv1.DrawResponse{Sketches: sketches, IsPreview: generator.GetInfo().GetDurableUnixMs() == 0}, err)
}

func (s *agentService) ExportGenerator(ctx context.Context, request *connect.Request[apiv1.MixSelector]) (*connect.Response[apiv1.ExportGeneratorResponse], error) {
	spec, generator, err := s.findGenerator(ctx, request.Msg.GetMix(), false)
	if err != nil {
		return nil, err
	}
	encoded, err := drawing.ExportGenerator(spec, generator)
	return buildResponse(&apiv1.ExportGeneratorResponse{Safetensors: encoded}, err)
}

func (s *agentService) ListPartners(ctx context.Context, _ *connect.Request[apiv1.ListPartnersRequest]) (*connect.Response[apiv1.ListPartnersResponse], error) {
	return buildResponse(callCoordinator(ctx, readTimeoutAdvice, s.client.ListPartners))
}
