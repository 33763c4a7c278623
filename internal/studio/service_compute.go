package studio

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/external"
)

// listModels returns the built-in models, the default one first, and then the external models by name.
func (a *Agent) listModels() (models []*apiv1.LocalModel) {
	for _, enabled := range a.config.Models {
		models = append(models, &apiv1.LocalModel{Manifest: enabled.Definition.GetManifest(), IsBuiltIn: true})
	}
	for _, trainer := range a.catalog.listExternalTrainers() {
		models = append(models, trainer.DescribeModel())
	}
	return models
}

func (s *agentService) ListModels(context.Context, *connect.Request[apiv1.ListLocalModelsRequest]) (*connect.Response[apiv1.ListLocalModelsResponse], error) {
	return connect.NewResponse(&apiv1.ListLocalModelsResponse{Models: s.listModels()}), nil
}

func (a *Agent) refuseBuiltInModel(name string) error {
	if _, err := FindBuiltInModels(name); err == nil || slices.Contains(listModelNames(a.config.Models), name) {
		return apiv1.NewInvalidRequest("model %q is built in; select the built-in models with `sketchmix studio run --models`", name)
	}
	return nil
}

// EnableModel is the only place where the agent takes a model from the coordinator. It keeps that copy, and leaves any
// mix whose model differs from it.
func (s *agentService) EnableModel(ctx context.Context, request *connect.Request[apiv1.ModelSelector]) (*connect.Response[apiv1.LocalModel], error) {
	name := request.Msg.GetName()
	s.modelMutex.Lock()
	defer s.modelMutex.Unlock()
	if trainer, err := s.catalog.findExternalTrainer(name); err == nil {
		return connect.NewResponse(trainer.DescribeModel()), nil
	}
	if err := s.refuseBuiltInModel(name); err != nil {
		return nil, err
	}
	// The initial weights can take minutes to download, so only the check of the connection has a timeout.
	if _, err := callCoordinator(ctx, readTimeoutAdvice, s.client.ListPartners); err != nil {
		return nil, err
	}
	definition, err := s.client.GetModel(ctx, name)
	if err != nil {
		return nil, err
	}
	if _, err := model.NewLayout(definition); err != nil {
		return nil, err
	}
	if received := definition.GetManifest().GetName(); received != name {
		return nil, fmt.Errorf("the coordinator served model %q, expected %q", received, name)
	}
	if err := external.WriteModel(s.config.Home, definition); err != nil {
		return nil, err
	}
	trainer, err := s.catalog.addExternalModel(definition, s.broker, s.logger)
	if err != nil {
		return nil, err
	}
	sendTrigger(s.recoveryTrigger)
	return connect.NewResponse(trainer.DescribeModel()), nil
}

// DisableModel aborts the model's training and uploads before it returns, and the studio leaves its live mixes.
func (s *agentService) DisableModel(_ context.Context, request *connect.Request[apiv1.ModelSelector]) (*emptyResponse, error) {
	name := request.Msg.GetName()
	s.modelMutex.Lock()
	defer s.modelMutex.Unlock()
	if err := s.refuseBuiltInModel(name); err != nil {
		return nil, err
	}
	if _, err := s.catalog.findExternalTrainer(name); err != nil {
		return nil, err
	}
	if err := external.RemoveModel(s.config.Home, name); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog.removeExternalModel(name)
	for _, mix := range s.liveMixes {
		if mix.spec.GetRequest().GetModel() == name {
			mix.failure = withdrawal{reason: reasonModelDisabled}
			mix.reconcileWork()
		}
	}
	return connect.NewResponse(&apiv1.EmptyResponse{}), nil
}

func (s *agentService) AddWorker(_ context.Context, request *connect.Request[apiv1.WorkerSelector]) (*connect.Response[apiv1.AddWorkerResponse], error) {
	if s.workerListener == nil {
		return nil, apiv1.NewInvalidRequest("the agent has no worker port; restart it with `sketchmix studio run --worker-listen :7461`")
	}
	token := s.workerListener.NewToken(s.studio)
	return buildResponse(&apiv1.AddWorkerResponse{Token: token.Encode()}, s.workers.AddWorker(request.Msg.GetName(), token))
}

func (s *agentService) ListWorkers(context.Context, *connect.Request[apiv1.ListWorkersRequest]) (*connect.Response[apiv1.ListWorkersResponse], error) {
	response := &apiv1.ListWorkersResponse{}
	for _, name := range s.workers.ListNames() {
		activity := s.broker.GetActivity(getWorkerHolder(name))
		response.Workers = append(response.Workers, &apiv1.Worker{Name: name, SlotCount: uint32(activity.SlotCount), Tasks: activity.Tasks})
	}
	return connect.NewResponse(response), nil
}

func (s *agentService) RevokeWorker(_ context.Context, request *connect.Request[apiv1.WorkerSelector]) (*emptyResponse, error) {
	return buildResponse(&apiv1.EmptyResponse{}, s.workers.RevokeWorker(request.Msg.GetName()))
}
