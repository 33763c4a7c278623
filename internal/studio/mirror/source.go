package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

const (
	heartbeatInterval = time.Second
	// replicaTimeout is the silence after which WaitForReplica fails, and so what a sleeping standby costs the agent.
	replicaTimeout = 2 * time.Second
	// followerTimeout is the silence after which the agent ends a connection. It leaves a follower time to store a large message.
	followerTimeout = time.Minute
)

var (
	// ErrRestartRequired reports that the agent has merged records of which its components hold earlier copies in memory.
	ErrRestartRequired = errors.New("the agent restarts to apply the records of its standby")
	// ErrNoReplica is wrapped by the errors of WaitForReplica.
	ErrNoReplica = errors.New("the standby has no current copy")
)

// SourceConfig configures a Source.
type SourceConfig struct {
	Home    string
	Records *records.Store
	Store   *store.Store
	Pin     Pin
	// MergeMix stores the result of store.Store.MergeOtherMix.
	MergeMix func(store.OtherMix) error
	// RecordTraffic, if set, adds bytes that the follower's home has sent to the ledger.
	RecordTraffic func(sizeBytes uint64) error
	// StopAgent is called with ErrRestartRequired.
	StopAgent func(error)
	Logger    *slog.Logger
}

// Source is the agent's side of the replication. It is safe for concurrent use.
type Source struct {
	config SourceConfig
	// current is the latest connection.
	current atomic.Pointer[session]
	// mutex is held by the connection that uses replica, and guards isClosed.
	mutex    sync.Mutex
	replica  *replica
	isClosed bool
}

// NewSource returns a source that costs nothing until a follower connects.
func NewSource(config SourceConfig) *Source {
	return &Source{config: config, replica: newReplica(config.Home, config.Records, config.Store)}
}

// Close ends the connection. When it returns, the source no longer uses the home.
func (s *Source) Close() {
	if previous := s.current.Swap(nil); previous != nil {
		previous.cancel(errors.New("the agent stops"))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

// ServeHTTP serves the connection of an authenticated follower, which replaces any earlier one. It needs HTTP/2.
func (s *Source) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	var mutex sync.Mutex // guards hasReturned, after which controller is invalid
	hasReturned := false
	abortTransfers := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !hasReturned {
			_ = errors.Join(controller.SetReadDeadline(time.Unix(1, 0)), controller.SetWriteDeadline(time.Unix(1, 0)))
		}
	}
	err := controller.Flush()
	if err == nil {
		err = s.serveStream(request.Context(), newStream(request.Body, writer, controller.Flush, s.config.Pin), abortTransfers)
	}
	mutex.Lock()
	defer mutex.Unlock()
	hasReturned = true
	s.config.Logger.Info("the replication to the standby has ended", "reason", err)
}

func (s *Source) serveStream(ctx context.Context, connection *stream, abortTransfers func()) error {
	ctx, cancel := context.WithCancelCause(ctx)
	started := &session{
		config: &s.config, replica: s.replica, connection: connection, ctx: ctx, cancel: cancel, waiters: make(chan chan struct{}),
		lostFiles: map[itemKey]bool{},
	}
	if previous := s.current.Swap(started); previous != nil {
		previous.cancel(errors.New("the standby has connected again"))
	}
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-time.After(heartbeatInterval):
				if connection.getSilence() > followerTimeout {
					cancel(fmt.Errorf("the standby has been silent for %s", followerTimeout))
				}
			}
		}
		abortTransfers()
	}()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		cancel(errors.New("the agent has stopped"))
	} else {
		cancel(started.replicateHome())
	}
	return context.Cause(ctx)
}

// WaitForReplica returns once a follower has durably stored every earlier write, other than those of caches. It always takes a round
// trip, which concurrent calls share. It fails at once unless a follower has caught up, and after replicaTimeout without progress.
func (s *Source) WaitForReplica(ctx context.Context) (followerID string, err error) {
	current := s.current.Load()
	if current == nil || !current.hasCaughtUp.Load() {
		return "", fmt.Errorf("%w: it is not connected, or is still copying", ErrNoReplica)
	}
	isStored := make(chan struct{})
	for waiters := current.waiters; ; {
		timeout := replicaTimeout - current.connection.getSilence()
		if timeout <= 0 {
			return "", fmt.Errorf("%w: it has been silent for %s", ErrNoReplica, replicaTimeout)
		}
		select {
		case waiters <- isStored:
			waiters = nil
		case <-isStored:
			return current.followerID, nil
		case <-time.After(timeout):
		case <-current.ctx.Done():
			return "", fmt.Errorf("%w: %s", ErrNoReplica, context.Cause(current.ctx).Error())
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}

// RepairGenerator replaces the missing or damaged generator of mix with the copy of a connected follower, if that has one.
func (s *Source) RepairGenerator(ctx context.Context, mix uint64) {
	s.repairFile(ctx, itemKey{generatorCollection, strconv.FormatUint(mix, 10)})
}

// RepairWorkspaceFile is RepairGenerator for a name of package workspace.
func (s *Source) RepairWorkspaceFile(ctx context.Context, name string) {
	s.repairFile(ctx, itemKey{workspaceCollection, name})
}

func (s *Source) repairFile(ctx context.Context, item itemKey) {
	s.replica.markChanged(item)
	_, _ = s.WaitForReplica(ctx) // The caller reads the file again.
}

// WatchHome is HomeGuard.WatchHome.
func (s *Source) WatchHome(ctx context.Context) error { return s.replica.guard.WatchHome(ctx) }
