// Package server serves CoordinatorService on one node. It validates requests, proposes them to the replica, and
// answers only with replicated results or with refusals that depend on immutable data.
package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	defaultBodyTimeout = 8 * time.Second
	// maxProposedBodyBytes bounds the large deltas inside the replica, which holds several copies of each.
	maxProposedBodyBytes = 16 << 20
	// guaranteedDownloadBytes hold any deposit, so that no studio's mix of deposits depends on the others' downloads.
	guaranteedDownloadBytes = 512 << 10
)

// Node is the part of replica.Node that the server uses.
type Node interface {
	Propose(ctx context.Context, command []byte) (any, error)
	ProposeAsync(command []byte, onDone func(result any, err error)) error
	WaitLinearizable(ctx context.Context) error
	GetStatus() replica.Status
	SetMetadata(metadata []byte)
	SetDiverged(isDiverged bool)
}

// Config configures a Server.
type Config struct {
	// Node must replicate StateMachine.
	Node         Node
	StateMachine *StateMachine
	// Logger is nil to discard logs.
	Logger *slog.Logger
	// Registerer is nil to export no metrics.
	Registerer prometheus.Registerer
	// BodyTimeout is the longest wait for the next part of a request. 0 selects 8 s.
	BodyTimeout time.Duration
	// SupportedLevel is the feature level that the node announces. 0 selects apiv1.MaxFeatureLevel.
	SupportedLevel uint32
}

// Server implements CoordinatorService.
type Server struct {
	peerClocks     peerClocks
	balancer       sessionBalancer
	node           Node
	stateMachine   *StateMachine
	directory      *directory
	logger         *slog.Logger
	metrics        *metrics
	bodyTimeout    time.Duration
	startTime      time.Time
	supportedLevel uint32

	inlinePool, bodyPool, downloadPool *memoryPool
	partialBodies                      partialBodies
	modelChunks                        modelChunkCache
	retentionCache                     retentionCache
	// notes is nil unless the node is a noteSender.
	notes             noteSender
	forwardingLimiter *rate.Limiter
	// validationSlots and proposedBodyBytes queue the large deltas that have arrived.
	validationSlots, proposedBodyBytes *semaphore.Weighted
	// downloadReadSlots bounds the responses that have been read but are not yet counted in downloadPool.
	downloadReadSlots *semaphore.Weighted
	// sharedMessageBytes is the memory of all studios' messages beyond guaranteedMessageBytes each.
	sharedMessageBytes *semaphore.Weighted
	// sharedCallSlots admits all studios' calls beyond guaranteedCallCount each.
	sharedCallSlots *semaphore.Weighted

	// lastApplied is when a proposal of this node was last applied, in nanoseconds since startTime; 0 before the first.
	lastApplied atomic.Int64
	// lastAppliedPromptly is the same for periodic proposals that took less than half of stallTimeout.
	lastAppliedPromptly atomic.Int64
	pauseMutex          sync.Mutex // guards lastActiveUnixMs
	// lastActiveUnixMs is the time of the last proposeTickAfterPause, by the wall clock, which also counts a suspension.
	lastActiveUnixMs int64
	// pendingTickTerm is the term of the tick in flight, or 0.
	pendingTickTerm atomic.Uint64
	canServe        atomic.Bool
	// divergence holds the string of GetDivergence.
	divergence atomic.Value
	// addresses holds the nodes' client addresses. The pointer changes only when they do.
	addresses atomic.Pointer[[]string]
}

// New returns a server that refuses calls as unavailable until Run has reached a leader.
func New(config Config) *Server {
	server := &Server{
		node: config.Node, stateMachine: config.StateMachine, directory: config.StateMachine.directory,
		logger:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		bodyTimeout: cmp.Or(config.BodyTimeout, defaultBodyTimeout), startTime: time.Now(),
		supportedLevel: cmp.Or(config.SupportedLevel, apiv1.MaxFeatureLevel),

		inlinePool:        newMemoryPool("small requests", 2<<20, 32<<20),
		bodyPool:          newMemoryPool("large uploads", maxBodyBytesPerStudio, 512<<20),
		downloadPool:      newMemoryPool("downloads", 4<<20, 256<<20),
		validationSlots:   semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
		proposedBodyBytes: semaphore.NewWeighted(maxProposedBodyBytes),
		downloadReadSlots: semaphore.NewWeighted(int64(min(runtime.GOMAXPROCS(0), maxDownloadReadCount))),

		sharedMessageBytes: semaphore.NewWeighted(maxSharedMessageBytes),
		sharedCallSlots:    semaphore.NewWeighted(maxSharedCallCount),
	}
	server.downloadPool.guaranteedBytes = guaranteedDownloadBytes
	if notes, isSender := config.Node.(noteSender); isSender {
		server.notes, server.forwardingLimiter = notes, rate.NewLimiter(forwardedBytesPerSecond, forwardedBytesPerSecond)
		notes.SetNoteHandler(server.handleNote)
	}
	server.metrics = newMetrics(config.Registerer, server)
	return server
}

// Propose replicates command and returns its result, which may hold a refusal. It repeats the command while the
// outcome is unknown, unless it has an epoch: then only its client can repeat it so that the first copy has no late effect.
func (s *Server) Propose(ctx context.Context, command *statepb.Command) (state.Result, error) {
	if err := s.checkLevel(ctx, command); err != nil {
		return state.Result{}, err
	}
	if command.GetRegisterModel().SizeVT() > modelPieceBytes {
		return s.proposeModelInPieces(ctx, command)
	}
	s.proposeTickAfterPause()
	encoded, err := state.EncodeCommand(command)
	if err != nil {
		return state.Result{}, err
	}
	for {
		result, err := s.node.Propose(ctx, encoded)
		switch {
		case err == nil:
			s.recordApplied()
			return result.(state.Result), nil
		case errors.Is(err, replica.ErrOverloaded):
			return state.Result{Refusal: newLogOverloadRefusal()}, nil
		case !errors.Is(err, replica.ErrOutcomeUnknown), command.GetEpoch() != nil:
			return state.Result{}, err
		case ctx.Err() != nil:
			return state.Result{}, ctx.Err()
		}
	}
}

// checkLevel keeps a command out of the log until the cluster has the level that the command needs.
func (s *Server) checkLevel(ctx context.Context, command *statepb.Command) error {
	requiredLevel := uint32(apiv1.MinFeatureLevel)
	if state.NeedsLevel4(command) {
		requiredLevel = 4
	}
	for s.directory.featureLevel.Load() < requiredLevel {
		if err := s.node.WaitLinearizable(ctx); err != nil {
			return err
		}
		// The leader raises a lower level than MinFeatureLevel in its next steps.
		if level := s.directory.featureLevel.Load(); level >= apiv1.MinFeatureLevel && level < requiredLevel {
			return apiv1.NewLevelRefusal()
		}
		if err := clock.Sleep(ctx, maintenanceInterval); err != nil {
			return err
		}
	}
	return nil
}

func newLogOverloadRefusal() *apiv1.Refusal {
	return newOverloadRefusal("the node's proposal queue is full")
}

// proposeForCaller proposes command as the calling studio, and returns a refusal as the error.
func (s *Server) proposeForCaller(ctx context.Context, command *statepb.Command) (state.Result, error) {
	getCall(ctx).identifyCommand(command)
	result, err := s.Propose(ctx, command)
	if result.Refusal != nil {
		return result, result.Refusal
	}
	return result, err
}

// waitLinearizable also fails if the state that it waited for has revoked the caller.
func (s *Server) waitLinearizable(ctx context.Context) error {
	return cmp.Or(s.node.WaitLinearizable(ctx), ctx.Err())
}

func (s *Server) viewLinearizable(ctx context.Context, read func(*state.Machine, kv.Reader) error) error {
	if err := s.waitLinearizable(ctx); err != nil {
		return err
	}
	// A reload since the wait has cancelled ctx, and invalidates the result.
	return cmp.Or(s.stateMachine.View(read), ctx.Err())
}

// viewAdmitted is viewLinearizable for a read that may yield the lock, and whose time limit charges to the caller.
func (s *Server) viewAdmitted(ctx context.Context, limit *readRate, read func(*state.Machine, kv.Reader) error) error {
	return limit.admitRead(ctx, func() error { return s.waitLinearizable(ctx) }, func() (time.Duration, error) {
		lockTime, err := s.stateMachine.measureView(read)
		return lockTime, cmp.Or(err, ctx.Err())
	})
}

func newUnavailableError(reason string) error {
	return connect.NewError(connect.CodeUnavailable, errors.New(reason+"; use another node"))
}

// encodeError converts a handler's error. Whatever is not the caller's fault is this node's, so the client fails over.
func (s *Server) encodeError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		s.metrics.countRefusal(refusal)
		return rpc.EncodeRefusal(refusal)
	}
	if _, isEncoded := errors.AsType[*connect.Error](err); isEncoded {
		return err
	}
	if !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, replica.ErrStopped) {
		s.logger.Error("a call has failed", "error", err)
	}
	return newUnavailableError(err.Error())
}
