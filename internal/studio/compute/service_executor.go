package compute

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

const (
	// maxResultBytes admits a generator of 384 MiB in a JSON request.
	maxResultBytes = 513 << 20
	// pagePixelCount bounds the photos of one ReadPairsResponse.
	pagePixelCount = 2 << 20
)

// remoteImageSizes bounds the copies of the data set that executors can make the agent hold.
var remoteImageSizes = []uint32{16, 32, 64, 128, 256}

// executorService is the agent as an apiv1connect.ExecutorServiceHandler. It does not use the store.
type executorService struct{ *Engine }

// NewExecutorHandler returns a handler that must be wrapped in authentication.
func (e *Engine) NewExecutorHandler() (path string, handler http.Handler) {
	// Weights do not compress, and loopback and a LAN are faster than gzip.
	return apiv1connect.NewExecutorServiceHandler(executorService{e},
		connect.WithReadMaxBytes(maxResultBytes), connect.WithCompression("gzip", nil, nil), connect.WithInterceptors(rpc.RefusalEncoder{}))
}

func getWorkerHolder(name string) lease.Holder {
	return lease.Holder{Queue: executor.BuiltInQueue, Name: "worker " + name}
}

func getHolder(ctx context.Context) lease.Holder {
	if name := workerport.GetWorkerName(ctx); name != "" {
		return getWorkerHolder(name)
	}
	return lease.Holder{Name: external.HolderName}
}

func (s executorService) AcquireTask(ctx context.Context, request *connect.Request[apiv1.AcquireTaskRequest]) (*connect.Response[apiv1.AcquireTaskResponse], error) {
	if workerport.GetWorkerName(ctx) != "" {
		response, err := s.acquireWorkerTask(ctx, request.Msg)
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(response), nil
	}
	trainer, err := s.findExternalTrainer(request.Msg.GetModel())
	if err == nil {
		err = validateImageSize(request.Msg.GetImageSize())
	}
	if err != nil {
		return nil, err
	}
	granted := trainer.AcquireLease(ctx, request.Msg.GetImageSize())
	return connect.NewResponse(&apiv1.AcquireTaskResponse{Lease: granted, DataVersion: s.getData().source.getVersion()}), nil
}

// acquireWorkerTask gives a task only to a worker that has the agent's models and its current data set.
func (s executorService) acquireWorkerTask(ctx context.Context, request *apiv1.AcquireTaskRequest) (*apiv1.AcquireTaskResponse, error) {
	response := &apiv1.AcquireTaskResponse{Models: listModelNames(s.config.Models)}
	for _, name := range response.GetModels() {
		if layout, _ := s.FindLayout(name); !bytes.Equal(request.GetModelDigests()[name], layout.GetDigest()) {
			return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL,
				"the worker lacks the agent's model %q; install the agent's release of sketchmix on this workstation", name)
		}
	}
	var dataChanged <-chan struct{}
	if response.DataVersion, dataChanged = s.watchDataVersion(); response.GetDataVersion() == request.GetDataVersion() {
		response.Lease = s.broker.AcquireLease(ctx, getHolder(ctx), dataChanged, workerport.GetDisconnectSignal(ctx))
	}
	return response, nil
}

func (s executorService) RenewLease(ctx context.Context, request *connect.Request[apiv1.RenewLeaseRequest]) (*connect.Response[apiv1.RenewLeaseResponse], error) {
	return connect.NewResponse(s.broker.RenewLease(ctx, getHolder(ctx), request.Msg)), nil
}

func (s executorService) CompleteTask(ctx context.Context, request *connect.Request[apiv1.CompleteTaskRequest]) (*connect.Response[apiv1.CompleteTaskResponse], error) {
	if err := s.broker.CompleteLease(getHolder(ctx), request.Msg); err != nil {
		return nil, apiv1.NewInvalidRequest("%v", err)
	}
	return connect.NewResponse(&apiv1.CompleteTaskResponse{}), nil
}

func (s executorService) ReadPairs(_ context.Context, request *connect.Request[apiv1.ReadPairsRequest]) (*connect.Response[apiv1.ReadPairsResponse], error) {
	if err := validateImageSize(request.Msg.GetImageSize()); err != nil {
		return nil, err
	}
	source := s.getData().source
	if source == nil {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the agent has no usable data set; see `sketchmix studio status`"))
	}
	pairs, err := source.getPairs(int(request.Msg.GetImageSize()))
	if err != nil {
		return nil, err
	}
	start := min(int(request.Msg.GetFirstIndex()), pairs.GetCount()) * pairs.Size * pairs.Size
	end := min(start+pagePixelCount, len(pairs.Photos))
	return connect.NewResponse(&apiv1.ReadPairsResponse{
		DataVersion: source.version, PairCount: uint32(pairs.GetCount()), Photos: pairs.Photos[start:end], Sketches: pairs.Sketches[start:end],
	}), nil
}

func validateImageSize(size uint32) error {
	if !slices.Contains(remoteImageSizes, size) {
		return apiv1.NewInvalidRequest("image_size is %d, expected one of %v", size, remoteImageSizes)
	}
	return nil
}
