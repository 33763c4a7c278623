package localapi

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func (s *agentService) UpdateLimits(
	ctx context.Context, request *connect.Request[apiv1.ComputeLimits],
) (*connect.Response[apiv1.ComputeLimits], error) {
	limits, err := s.compute.SetLimits(request.Msg)
	if err == nil && request.Msg.IsPaused != nil { // The other limits concern only this machine.
		err = s.checkInForce(ctx, confirmationTimeout)
	}
	return buildResponse(limits, err)
}

func (s *agentService) ListModels(
	context.Context, *connect.Request[apiv1.ListLocalModelsRequest],
) (*connect.Response[apiv1.ListLocalModelsResponse], error) {
	return connect.NewResponse(&apiv1.ListLocalModelsResponse{Models: s.compute.ListModels()}), nil
}

func (s *agentService) EnableModel(
	ctx context.Context, request *connect.Request[apiv1.ModelSelector],
) (*connect.Response[apiv1.LocalModel], error) {
	return buildResponse(s.compute.EnableModel(request.Msg.GetName(), func() (*apiv1.Model, error) {
		// The initial weights can take minutes to download, so only the check of the connection has a timeout.
		if _, err := s.fetchCatalog(ctx); err != nil {
			return nil, err
		}
		return s.client.GetModel(ctx, request.Msg.GetName())
	}))
}

func (s *agentService) DisableModel(ctx context.Context, request *connect.Request[apiv1.ModelSelector]) (*emptyResponse, error) {
	if err := s.compute.DisableModel(request.Msg.GetName()); err != nil {
		return nil, err
	}
	return buildResponse(&apiv1.EmptyResponse{}, s.checkInForce(ctx, confirmationTimeout))
}

func (s *agentService) AddWorker(
	_ context.Context, request *connect.Request[apiv1.WorkerSelector],
) (*connect.Response[apiv1.AddWorkerResponse], error) {
	return buildResponse(s.compute.AddWorker(request.Msg.GetName()))
}

func (s *agentService) ListWorkers(
	context.Context, *connect.Request[apiv1.ListWorkersRequest],
) (*connect.Response[apiv1.ListWorkersResponse], error) {
	return connect.NewResponse(&apiv1.ListWorkersResponse{Workers: s.compute.ListWorkers()}), nil
}

func (s *agentService) RevokeWorker(_ context.Context, request *connect.Request[apiv1.WorkerSelector]) (*emptyResponse, error) {
	return buildResponse(&apiv1.EmptyResponse{}, s.compute.RevokeWorker(request.Msg.GetName()))
}
