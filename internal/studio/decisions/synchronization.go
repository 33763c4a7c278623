package decisions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// ConfirmationTimeout is how long a decision waits for the coordinator. It covers an election.
	ConfirmationTimeout = 5 * time.Second
	// maxReportRequestCount bounds one synchronization. The next one continues the report.
	maxReportRequestCount = 64
	// maxRetryDelay bounds the doubling delay after a failed synchronization.
	maxRetryDelay = 30 * time.Second
)

// ErrOutcomeUnknown means that a widening was sent and not answered. It applies if the coordinator has committed it.
var ErrOutcomeUnknown = errors.New("the coordinator has not answered, and may have committed the change")

// BeginSession makes the log report before the next upload. It calls no callback and waits for no I/O.
func (l *Log) BeginSession() {
	l.setSession(true)
	l.RequestSynchronization()
}

// EndSession forbids uploads, because another home may decide while this one is offline. It calls no callback and waits for no I/O.
func (l *Log) EndSession() { l.setSession(false) }

func (l *Log) setSession(hasSession bool) {
	l.publishPolicy(func(input *policy.Input) {
		input.Session++
		l.hasSession, input.IsSynchronized = hasSession, false
	})
}

// RequestSynchronization makes RunSynchronizationLoop call Synchronize, as after a refusal of the commit point's token.
func (l *Log) RequestSynchronization() { lifecycle.SendTrigger(l.trigger) }

// GetProblem returns the error for which the log stays unsynchronized or unconfirmed, or "".
func (l *Log) GetProblem() string {
	switch err, current := l.failure.Load(), l.GetPolicy(); {
	case err == nil || *err == nil || (current.IsSynchronized && current.IsConfirmed()):
		return ""
	case current.IsSynchronized:
		return "the coordinator has not accepted a restriction, so partners can still use the deposits: " + (*err).Error()
	default:
		return "the agent uploads nothing, because it cannot compare its consent with the coordinator's: " + (*err).Error()
	}
}

// RunSynchronizationLoop serves RequestSynchronization until ctx ends, and repeats a synchronization that has failed.
func (l *Log) RunSynchronizationLoop(ctx context.Context) error {
	var retry <-chan time.Time
	for delay := lifecycle.RetryInterval; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-retry:
			delay = min(2*delay, maxRetryDelay)
		case <-l.trigger:
			delay = lifecycle.RetryInterval
		}
		retry = nil
		err := l.Synchronize(ctx)
		if l.failure.Store(&err); err != nil && ctx.Err() == nil {
			l.config.Logger.Warn("cannot send the decisions to the coordinator", "error", err)
			retry = time.After(delay)
		}
	}
}

// WaitForConfirmation reports whether the coordinator commits all restrictions within ConfirmationTimeout.
func (l *Log) WaitForConfirmation(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, ConfirmationTimeout)
	defer cancel()
	_, err := l.WaitUntil(ctx, (*policy.Policy).IsConfirmed)
	return err == nil
}

// WaitUntilInForce reports whether the log is synchronized and confirmed by deadline. It waits until extendedDeadline while the log is
// synchronized or isConnected returns true, and no synchronization has failed.
func (l *Log) WaitUntilInForce(ctx context.Context, deadline, extendedDeadline time.Time, isConnected func() bool) bool {
	isInForce := func(current *policy.Policy) bool { return current.IsSynchronized && current.IsConfirmed() }
	shortCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if _, err := l.WaitUntil(shortCtx, isInForce); err == nil {
		return true
	}
	longCtx, cancel := context.WithDeadline(ctx, extendedDeadline)
	defer cancel()
	current, _ := l.WaitUntil(longCtx, func(current *policy.Policy) bool {
		return isInForce(current) || (!current.IsSynchronized && !isConnected()) || l.GetProblem() != ""
	})
	return current != nil && isInForce(current)
}

// Synchronize reads the commit point, and commits every restriction that it lacks.
func (l *Log) Synchronize(ctx context.Context) error {
	if err := l.exchange.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.notifyChange()
	defer l.exchange.Release(1)
	return l.reportRestrictions(ctx)
}

// IsOutdated reports whether err refuses a request because it names an earlier commit point.
func IsOutdated(err error) bool {
	return apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED
}

// reportRestrictions requires exchange.
func (l *Log) reportRestrictions(ctx context.Context) error {
	session := l.GetPolicy().Session
	for requestCount, err := 0, l.readPoint(ctx); ; requestCount++ {
		if err != nil {
			return err
		} else if requestCount == maxReportRequestCount {
			return fmt.Errorf("the coordinator still lacks restrictions after %d requests", requestCount)
		}
		current := l.GetPolicy()
		if withdrawal := cmp.Or(current.BuildReplacementRestriction(), current.BuildOverflowWithdrawal()); withdrawal != nil {
			err = l.appendRecord(policypb.Kind_KIND_RESTRICTION, withdrawal, nil)
			continue
		}
		if insertion := current.BuildScanInsertion(); insertion != nil {
			err = l.appendRecord(insertion.GetKind(), insertion, nil)
			continue
		}
		report := current.BuildReport()
		if report == nil {
			break
		}
		if err = l.commitRequest(ctx, current.Point, report); IsOutdated(err) {
			err = l.readPoint(ctx)
		}
	}
	l.publishPolicy(func(input *policy.Input) {
		input.IsSynchronized = l.hasSession && input.Session == session
		input.WasSynchronized = input.WasSynchronized || input.IsSynchronized
	})
	return nil
}

func (l *Log) readPoint(ctx context.Context) error {
	point, err := l.config.Coordinator.GetCommitPoint(ctx, l.GetPolicy().Point)
	// A replaced agent would take its successor's decisions for missed ones, and its reactions would merge into that successor.
	if err == nil && l.config.ConfirmLease != nil && point.GetToken() != l.GetPolicy().Point.GetToken() {
		err = l.config.ConfirmLease(ctx)
	}
	if err != nil {
		return err
	}
	if point.GetLog().GetOmittedCount() > 0 {
		complete, err := readStoredPoint(l.config.Store, completePointKey)
		if err != nil {
			return err
		}
		point.Log = point.GetLog().ExpandIDs(complete.GetLog())
	}
	if err := l.adoptPoint(point); err != nil {
		return err
	}
	if err := l.skipVerifiedScans(); err != nil { // A full disk must not block the report of a restriction.
		l.config.Logger.Warn("cannot store the skip of another home's scan", "error", err)
	}
	return errors.Join(l.compareCatalogEntry(ctx), l.updateSuspensions())
}

func (l *Log) commitRequest(ctx context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest) error {
	point, err := l.config.Coordinator.CommitDecisions(ctx, base, request)
	if err != nil {
		return err
	}
	return l.adoptPoint(point)
}

// adoptPoint uses the reserved disk space, because a restriction is confirmed only through it.
func (l *Log) adoptPoint(point *apiv1.CommitPoint) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	isKnown := proto.Equal(point, l.GetPolicy().Point)
	if isKnown && l.GetPolicy().WasSynchronized {
		return nil
	}
	observed := l.GetPolicy().ObservePoint(point, l.stampLocked) // A merge before this start may have added a widening.
	if isKnown && len(observed) == 0 {
		return nil
	}
	err := l.config.Store.Update(func(batch *records.Batch) error {
		batch.UseReserve()
		for _, record := range observed {
			PutRecord(batch, record)
		}
		putPoint(batch, point)
		return nil
	})
	l.publishPolicy(func(input *policy.Input) {
		*input = input.WithRecords(observed...)
		input.Point = point
	})
	return err
}

// Widen reports, and then commits the record that build returns for the resulting policy. The record applies only if that
// succeeds within ConfirmationTimeout, or perhaps after an ErrOutcomeUnknown. It is never sent again. If build returns a nil
// record, nothing is committed. build must not call the log.
func (l *Log) Widen(ctx context.Context, build func(*policy.Policy) (*policypb.Record, error)) error {
	ctx, cancel := context.WithTimeout(ctx, ConfirmationTimeout)
	defer cancel()
	initial := l.GetPolicy()
	_, err := l.WaitUntil(ctx, func(current *policy.Policy) bool { return current.IsSynchronized })
	if err != nil || l.exchange.Acquire(ctx, 1) != nil {
		return policy.ErrOffline
	}
	defer l.notifyChange()
	defer l.exchange.Release(1)
	var current *policy.Policy
	for current == nil || !current.IsConfirmed() {
		if err := l.reportRestrictions(ctx); err != nil {
			return fmt.Errorf("%w: %w", policy.ErrOffline, err)
		}
		current = l.GetPolicy()
	}
	record, err := build(current)
	if err != nil || record == nil {
		return err
	}
	record.Id, record.Kind = cmp.Or(record.GetId(), generateID()), policypb.Kind_KIND_WIDENING
	record.StyleCounts, record.RepeatsEnforcedSharing = current.CountStatedStyles(record), current.RepeatsEnforcedSharing(record)
	request, err := current.CheckWidening(record)
	if err = cmp.Or(err, checkWideningGuard(ctx, initial, current)); err == nil {
		err = l.appendRecord(record.GetKind(), record, nil)
	}
	if err != nil {
		return err
	} else if insertion := current.BuildAdmissionInsertion(record); insertion != nil {
		return l.appendRecord(insertion.GetKind(), insertion, nil)
	}
	if err = l.commitRequest(ctx, current.Point, request); err != nil {
		l.RequestSynchronization()
		if apiv1.FindRefusal(err) == nil {
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
	}
	return err
}

// WaitForNewPoint follows a refusal of refusedToken. It returns once the log has another commit point, or after a retry interval.
func (l *Log) WaitForNewPoint(ctx context.Context, refusedToken uint64) {
	ctx, cancel := context.WithTimeout(ctx, lifecycle.RetryInterval)
	defer cancel()
	l.RequestSynchronization()
	_, _ = l.WaitUntil(ctx, func(current *policy.Policy) bool { return current.Point.GetToken() != refusedToken })
}
