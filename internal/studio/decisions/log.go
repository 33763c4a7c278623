// Package decisions stores a studio's decision log, has the coordinator order it, and publishes the resulting policy.Policy.
package decisions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

var recordTable = records.NewMessageTable[*policypb.Record]("decisions")

// PutRecord adds a record that has its ID to the log of a home in which no agent runs.
func PutRecord(batch *records.Batch, record *policypb.Record) {
	recordTable.Put(batch, fmt.Sprintf("%016x", record.GetId()), record)
}

// Config holds the dependencies of a Log. The callbacks are optional.
type Config struct {
	Studio      string
	Store       *records.Store
	Coordinator Coordinator
	Logger      *slog.Logger
	// OnChange aborts, before it returns, all training and uploads that GetPolicy now forbids.
	OnChange func()
	// ListLiveMixes returns the mixes that a restriction of the consent can affect.
	ListLiveMixes func() []policy.LiveMix
	// ReloadAccess applies the suspensions of package access, after they have changed.
	ReloadAccess func() error
	// ConfirmLease fails unless the studio's standby had not taken over before the call.
	ConfirmLease func(context.Context) error
	// DefersRevocations is that of policy.Input.
	DefersRevocations bool
	// IsRestoredCopy is set in a home that may run only to recover an item from its backup.
	IsRestoredCopy bool
	// ScanKey is the key of the conditions under which another home skips the records of scans, and that of policy.Input.
	ScanKey []byte
	// listForeignRevisions returns whether the studio has published a catalogue entry, and the styles whose revision in it this
	// home has never had.
	listForeignRevisions func(context.Context) (styles []string, isPublished bool, err error)
}

// Log is safe for concurrent use. Its methods that change the policy call Config.OnChange, so their callers must hold no lock that
// this takes.
type Log struct {
	config Config
	policy atomic.Pointer[policy.Policy]
	// trigger wakes RunSynchronizationLoop.
	trigger chan struct{}
	// exchange admits one sequence of calls to the coordinator at a time. It is taken before mutex.
	exchange *semaphore.Weighted
	// approvals is locked after exchange, and its slot is taken before.
	approvals approvalQueue
	// failure is the result of the latest synchronization.
	failure atomic.Pointer[error]
	// latestScan is the latest scan whose restriction the log has, or nil.
	latestScan atomic.Pointer[membership.Scan]

	// writeMutex orders the writes to the store and guards lastOrder. It is taken before mutex.
	writeMutex sync.Mutex
	lastOrder  uint64

	// mutex orders the changes of policy and guards the fields below. It is never held during I/O.
	mutex      sync.Mutex
	hasSession bool
	// changed is closed and replaced with each policy.
	changed chan struct{}
}

// Open reads the log from config.Store.
func Open(config Config) (*Log, error) {
	log := &Log{config: config, trigger: make(chan struct{}, 1), exchange: semaphore.NewWeighted(1), changed: make(chan struct{})}
	log.approvals.slot = semaphore.NewWeighted(1)
	log.policy.Store(policy.Derive(policy.Input{Studio: config.Studio, DefersRevocations: config.DefersRevocations, ScanKey: config.ScanKey}, nil))
	if err := log.loadRecords(); err != nil {
		return nil, err
	}
	_, _, err := log.endResolvedSuspensions()
	return log, err
}

func (l *Log) loadRecords() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	stored, listErr := recordTable.List(l.config.Store)
	point, err := readStoredPoint(l.config.Store, latestPointKey)
	if err := errors.Join(listErr, err); err != nil {
		return err
	}
	for _, record := range stored {
		l.lastOrder = max(l.lastOrder, record.GetOrder())
	}
	l.publishPolicy(func(input *policy.Input) {
		if *input = input.WithRecords(slices.Collect(maps.Values(stored))...); input.Point == nil {
			input.Point = point
		}
	})
	return nil
}

// GetPolicy returns the present policy. It takes no lock.
func (l *Log) GetPolicy() *policy.Policy { return l.policy.Load() }

// WatchPolicy returns the present policy, and a channel that is closed when another replaces it.
func (l *Log) WatchPolicy() (*policy.Policy, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.GetPolicy(), l.changed
}

func (l *Log) publishPolicy(update func(*policy.Input)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.GetPolicy()
	input := previous.Input
	update(&input)
	l.policy.Store(policy.Derive(input, previous))
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *Log) notifyChange() {
	if l.config.OnChange != nil {
		l.config.OnChange()
	}
}

func generateID() uint64 { return max(1, rand.Uint64()) }

// stampLocked gives record its time, its order, and an ID if it has none. It requires writeMutex.
func (l *Log) stampLocked(record *policypb.Record) *policypb.Record {
	now := time.Now()
	l.lastOrder = max(l.lastOrder+1, uint64(max(0, now.UnixMicro())))
	record.Id, record.UnixMs, record.Order = cmp.Or(record.GetId(), generateID()), now.UnixMilli(), l.lastOrder
	return record
}

// appendRecord stores record as one of kind, in one batch with the writes of fill, which may be nil. A restriction applies in this
// process even if the disk refuses it.
func (l *Log) appendRecord(kind policypb.Kind, record *policypb.Record, fill func(*records.Batch) error) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	record.Kind = kind
	isRestriction := kind == policypb.Kind_KIND_RESTRICTION
	l.stampLocked(record)
	var fillErr error
	err := l.config.Store.Update(func(batch *records.Batch) error {
		if isRestriction || record.GetInsertion() != nil { // An insertion confirms restrictions.
			batch.UseReserve()
		}
		if fill != nil {
			fillErr = fill(batch)
		}
		PutRecord(batch, record)
		return fillErr
	})
	if err == nil || (isRestriction && fillErr == nil) {
		l.publishPolicy(func(input *policy.Input) { *input = input.WithRecords(record) })
	}
	return err
}

// maxReservedMixCount bounds the departures in a restriction's own record, which must fit the space that is reserved for a full disk.
const maxReservedMixCount = 128

// Restrict stores record as a restriction and enforces it, without the coordinator. The log owns record afterwards.
func (l *Log) Restrict(record *policypb.Record) error { return l.RestrictWith(record, nil) }

// RestrictWith is Restrict, in one batch with the writes of fill. An error of fill discards both.
func (l *Log) RestrictWith(record *policypb.Record, fill func(*records.Batch) error) error {
	var furtherDepartures []*policypb.MixDecision
	if l.config.ListLiveMixes != nil && (len(record.GetSharing()) > 0 || record.GetForbidsPrivateRequests()) {
		for _, effect := range l.GetPolicy().ListMixEffects(record, l.config.ListLiveMixes()) {
			if effect.GetDeparture() != "" && len(record.GetMixes()) >= maxReservedMixCount {
				furtherDepartures = append(furtherDepartures, effect)
			} else {
				record.Mixes = append(record.Mixes, effect)
			}
		}
	}
	defer l.notifyChange()
	defer l.RequestSynchronization()
	if err := l.appendRecord(policypb.Kind_KIND_RESTRICTION, record, fill); err != nil || len(furtherDepartures) == 0 {
		return err
	}
	// Without this record, the restriction itself forbids those mixes, and its commit drops the studio from them before any widening.
	if err := l.AddLocalRecord(&policypb.Record{Mixes: furtherDepartures}, nil); err != nil {
		l.config.Logger.Warn("cannot store the departures of a restriction", "mix_count", len(furtherDepartures), "error", err)
	}
	return nil
}

// AddLocalRecord stores record with policypb.Kind_KIND_LOCAL, in one batch with the writes of fill, which may be nil. It does not
// call Config.OnChange.
func (l *Log) AddLocalRecord(record *policypb.Record, fill func(*records.Batch) error) error {
	return l.appendRecord(policypb.Kind_KIND_LOCAL, record, fill)
}

// WaitUntil returns the first policy for which condition is true.
func (l *Log) WaitUntil(ctx context.Context, condition func(*policy.Policy) bool) (*policy.Policy, error) {
	for {
		current, changed := l.WatchPolicy()
		if condition(current) {
			return current, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
