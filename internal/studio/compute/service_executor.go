package compute

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

const (
	// maxResultBytes admits a generator of 384 MiB in a JSON request.
	maxResultBytes = 513 << 20
	// pagePixelCount bounds the photos of one ReadPairsResponse.
	pagePixelCount = 2 << 20
)

// remoteImageSizes bounds the copies of the data set that external trainers can make the agent cache.
var remoteImageSizes = []uint32{16, 32, 64, 128, 256, 512}

// executorService is the agent as an apiv1connect.ExecutorServiceHandler. It does not use the store.
type executorService struct{ *Engine }

// NewExecutorHandler returns a handler that must be wrapped in authentication.
func (e *Engine) NewExecutorHandler() (path string, handler http.Handler) {
	// Weights do not compress, and loopback and a LAN are faster than gzip.
	path, handler = apiv1connect.NewExecutorServiceHandler(executorService{e},
		connect.WithReadMaxBytes(maxResultBytes), connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(rpc.RefusalEncoder{}), rpc.WithBoundedDecoding())
	return path, queueLargeBodies(e.bodyBudget, handler)
}

// getHolder returns the caller, without its queue.
func getHolder(ctx context.Context) lease.Holder {
	if name := workerport.GetWorkerName(ctx); name != "" {
		return getWorkerHolder("", name)
	}
	return lease.Holder{Name: external.HolderName}
}

func (s executorService) selectSlotClass(ctx context.Context, request *apiv1.AcquireTaskRequest) scheduler.SlotClass {
	switch {
	case !s.maySendSketches(ctx):
		return scheduler.SlotRemote
	case request.GetTakesPretraining():
		return scheduler.SlotTraining
	default:
		return scheduler.SlotTrusted
	}
}

func (s executorService) maySendSketches(ctx context.Context) bool {
	return s.config.Decisions.GetPolicy().MaySendSketches(workerport.GetKeyFingerprint(ctx))
}

func (s executorService) AcquireTask(
	ctx context.Context, request *connect.Request[apiv1.AcquireTaskRequest],
) (*connect.Response[apiv1.AcquireTaskResponse], error) {
	if workerport.GetWorkerName(ctx) != "" {
		response, err := s.acquireWorkerTask(ctx, request.Msg)
		if err != nil {
			return nil, err
		}
		response.StandbyAddresses = s.listStandbyAddresses()
		return connect.NewResponse(response), nil
	}
	trainer, err := s.findExternalTrainer(request.Msg.GetModel())
	if err == nil {
		err = validateImageFormat(request.Msg.GetImageSize(), request.Msg.GetChannelCount())
	}
	if err != nil {
		return nil, err
	}
	granted := trainer.AcquireLease(ctx, request.Msg)
	version := formatDataVersion(s.Styles.GetRevision(granted.GetTask().GetStyle()))
	return connect.NewResponse(&apiv1.AcquireTaskResponse{Lease: granted, DataVersion: version}), nil
}

func formatDataVersion(revision uint64) string { return strconv.FormatUint(revision, 10) }

// acquireWorkerTask gives a task only to a worker that has the agent's models and task version, and has dropped its outdated bases.
func (s executorService) acquireWorkerTask(
	ctx context.Context, request *apiv1.AcquireTaskRequest,
) (*apiv1.AcquireTaskResponse, error) {
	for _, builtIn := range s.config.Models {
		if name := builtIn.GetName(); !bytes.Equal(request.GetModelDigests()[name], s.findEntry(name).layout.GetDigest()) {
			return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL,
				"the worker lacks the agent's model %q; install the agent's release of sketchmix on this workstation", name)
		}
	}
	if request.GetTaskVersion() != executor.TaskVersion {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL,
			"the worker has task version %d, expected %d; install the agent's release of sketchmix on this workstation",
			request.GetTaskVersion(), executor.TaskVersion)
	}
	if s.config.IsCutOff != nil && s.config.IsCutOff() {
		return nil, newCutOffError()
	}
	response, changed := s.describeBases()
	if response.GetDataVersion() != request.GetDataVersion() {
		return response, nil
	}
	// Most changes of the styles leave the bases as they are. If those ended the poll, the worker would miss tasks until its next one.
	pollCtx, endPoll := context.WithCancel(ctx)
	defer endPoll()
	class := s.selectSlotClass(ctx, request)
	holder := getWorkerHolder(workerQueues[class], workerport.GetWorkerName(ctx))
	go func() {
		defer endPoll()
		_, _ = s.config.Decisions.WaitUntil(pollCtx, func(*policy.Policy) bool { return s.selectSlotClass(ctx, request) != class })
	}()
	go func() {
		defer endPoll()
		for current := response; current.GetDataVersion() == request.GetDataVersion(); current, changed = s.describeBases() {
			select {
			case <-changed:
			case <-pollCtx.Done():
				return
			}
		}
	}()
	granted := s.broker.AcquireLease(ctx, holder, pollCtx.Done(), workerport.GetDisconnectSignal(ctx))
	return &apiv1.AcquireTaskResponse{Lease: granted, DataVersion: request.GetDataVersion()}, nil
}

// describeBases returns the current bases with their digest, and a channel that is closed when they may have changed.
func (s executorService) describeBases() (*apiv1.AcquireTaskResponse, <-chan struct{}) {
	response, digest := &apiv1.AcquireTaskResponse{}, sha256.New()
	bases, changed := s.Styles.ListBases()
	for _, base := range bases {
		response.Bases = append(response.Bases, &apiv1.BaseSelector{Model: base.Model, Style: base.Style, Version: base.Version})
		digest.Write([]byte(base.Version))
	}
	response.DataVersion = hex.EncodeToString(digest.Sum(nil))
	return response, changed
}

func (s executorService) RenewLease(
	ctx context.Context, request *connect.Request[apiv1.RenewLeaseRequest],
) (*connect.Response[apiv1.RenewLeaseResponse], error) {
	return connect.NewResponse(s.broker.RenewLease(ctx, getHolder(ctx), request.Msg)), nil
}

func (s executorService) CompleteTask(
	ctx context.Context, request *connect.Request[apiv1.CompleteTaskRequest],
) (*connect.Response[apiv1.CompleteTaskResponse], error) {
	if err := s.broker.CompleteLease(getHolder(ctx), request.Msg); err != nil {
		return nil, apiv1.NewInvalidRequest("%v", err)
	}
	return connect.NewResponse(&apiv1.CompleteTaskResponse{}), nil
}

func (s executorService) ReadPairs(
	ctx context.Context, request *connect.Request[apiv1.ReadPairsRequest],
) (*connect.Response[apiv1.ReadPairsResponse], error) {
	if workerport.GetWorkerName(ctx) != "" {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("a worker may not read the studio's pairs"))
	}
	if err := validateImageFormat(request.Msg.GetImageSize(), request.Msg.GetChannelCount()); err != nil {
		return nil, err
	}
	size, channelCount := int(request.Msg.GetImageSize()), max(1, int(request.Msg.GetChannelCount()))
	revision, _ := strconv.ParseUint(request.Msg.GetDataVersion(), 10, 64) // Any unknown version selects the current one.
	page, err := s.Styles.ReadPage(ctx, styles.PageRequest{
		Style: request.Msg.GetStyle(), Revision: revision, Size: size, ChannelCount: channelCount,
		FirstIndex: int(request.Msg.GetFirstIndex()), Count: pagePixelCount / (size * size),
	})
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&apiv1.ReadPairsResponse{
		DataVersion: formatDataVersion(page.Revision), PairCount: uint32(page.TotalCount),
		Photos: page.Pairs.Photos, Sketches: page.Pairs.Sketches,
	}), nil
}

func (s executorService) ReadBase(
	_ context.Context, request *connect.Request[apiv1.BaseSelector],
) (*connect.Response[apiv1.PretrainResult], error) {
	base := s.Styles.FindBase(request.Msg.GetModel(), request.Msg.GetStyle())
	if base == nil || base.Version != request.Msg.GetVersion() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the base has been replaced"))
	}
	loaded, err := base.LoadContent()
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(loaded.Result), nil
}

func (s executorService) ReadInput(
	ctx context.Context, request *connect.Request[apiv1.LeaseSelector], stream *connect.ServerStream[apiv1.ReadInputResponse],
) error {
	input := s.broker.FindTask(getHolder(ctx), request.Msg.GetLeaseId()).Input
	buffer := inputBuffers.Get().(*[inputChunkBytes]byte)
	defer inputBuffers.Put(buffer)
	for input != nil && s.maySendSketches(ctx) {
		count, err := io.ReadFull(input, buffer[:])
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return connect.NewError(connect.CodeAborted, errors.New("the input cannot be read"))
		}
		if sendErr := stream.Send(&apiv1.ReadInputResponse{Chunk: buffer[:count]}); sendErr != nil || err != nil {
			return sendErr
		}
	}
	return connect.NewError(connect.CodePermissionDenied, errors.New("the caller has no lease with real sketches, or no permission for them"))
}

func (s executorService) ReserveResult(
	ctx context.Context, request *connect.Request[apiv1.LeaseSelector],
) (_ *connect.Response[apiv1.ReserveResultResponse], err error) {
	if reserveResult := s.broker.FindTask(getHolder(ctx), request.Msg.GetLeaseId()).ReserveResult; reserveResult != nil {
		err = reserveResult(ctx)
	}
	return connect.NewResponse(&apiv1.ReserveResultResponse{}), err
}

var inputBuffers = sync.Pool{New: func() any { return new([inputChunkBytes]byte) }}

func validateImageFormat(size, channelCount uint32) error {
	if !slices.Contains(remoteImageSizes, size) {
		return apiv1.NewInvalidRequest("image_size is %d, expected one of %v", size, remoteImageSizes)
	}
	if channelCount > 1 && channelCount != dataset.ColorChannelCount {
		return apiv1.NewInvalidRequest("channel_count is %d, expected 1 or 3", channelCount)
	}
	return nil
}
