package localapi

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func (s *agentService) ListModels(
	context.Context, *connect.Request[apiv1.ListLocalModelsRequest],
) (*connect.Response[apiv1.ListLocalModelsResponse], error) {
	return connect.NewResponse(&apiv1.ListLocalModelsResponse{Models: s.compute.ListModels()}), nil
}

func (s *agentService) EnableModel(
	ctx context.Context, request *connect.Request[apiv1.ModelSelector],
) (*connect.Response[apiv1.LocalModel], error) {
	enabled, err := s.compute.EnableModel(request.Msg.GetName(), func() (*apiv1.Model, error) {
		// The initial weights can take minutes to download, so only the check of the connection has a timeout.
		if err := s.fetchPartners(ctx, nil); err != nil {
			return nil, err
		}
		return s.client.GetModel(ctx, request.Msg.GetName())
	})
	if err == nil {
		err = s.recordGrant(ctx, "enabled model %s", request.Msg.GetName())
	}
	return buildResponse(enabled, err)
}

func (s *agentService) DisableModel(ctx context.Context, request *connect.Request[apiv1.ModelSelector]) (*emptyResponse, error) {
	if err := s.compute.DisableModel(request.Msg.GetName()); err != nil {
		return nil, err
	}
	err := s.recordRevocation(ctx, policypb.AccessKind_ACCESS_KIND_MODELS, "disabled model %s", request.Msg.GetName())
	return buildResponse(&apiv1.EmptyResponse{}, err)
}

func (s *agentService) AddWorker(
	ctx context.Context, request *connect.Request[apiv1.WorkerSelector],
) (*connect.Response[apiv1.AddWorkerResponse], error) {
	added, err := s.compute.AddWorker(request.Msg.GetName())
	if err == nil {
		err = s.recordGrant(ctx, "added worker %s", request.Msg.GetName())
	}
	return buildResponse(added, err)
}

func (s *agentService) ListWorkers(
	context.Context, *connect.Request[apiv1.ListWorkersRequest],
) (*connect.Response[apiv1.ListWorkersResponse], error) {
	return connect.NewResponse(&apiv1.ListWorkersResponse{Workers: s.compute.ListWorkers()}), nil
}

func (s *agentService) SetWorkerPermission(ctx context.Context, request *connect.Request[apiv1.WorkerPermission]) (*emptyResponse, error) {
	return buildResponse(&apiv1.EmptyResponse{}, s.compute.SetWorkerPermission(ctx, getCaller(ctx).Name, request.Msg))
}

func (s *agentService) RevokeWorker(ctx context.Context, request *connect.Request[apiv1.WorkerSelector]) (*emptyResponse, error) {
	err := s.compute.RevokeWorker(request.Msg.GetName())
	if err == nil {
		err = s.recordRevocation(ctx, policypb.AccessKind_ACCESS_KIND_WORKERS, "revoked worker %s", request.Msg.GetName())
	}
	return buildResponse(&apiv1.EmptyResponse{}, err)
}
