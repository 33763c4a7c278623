package compute

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"runtime"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

const (
	bytesPerKilobit = 125
	minUplinkKbps   = (client.MinUplinkBytesPerSecond + bytesPerKilobit - 1) / bytesPerKilobit
)

// LimitsTable has the limits of each machine under the key of getLimitsKey, and the studio's pause under pauseKey. Until that record
// exists, the pause is in the one with an empty key.
var LimitsTable = records.NewTable[StoredLimits]("limits")

const pauseKey = "pause"

// StoredLimits holds the fields that the owner has set.
type StoredLimits struct {
	Limits *apiv1.ComputeLimits `json:"limits"`
	// StartLimits holds the flags and settings of the agent that wrote the record.
	StartLimits *apiv1.ComputeLimits `json:"start_limits"`
}

type limitsState struct {
	mutex sync.Mutex // guards the fields below
	// stored holds the fields that the owner has set with SetLimits, and effective holds every field.
	stored, effective *apiv1.ComputeLimits
	activeHours       executor.ActiveHours
	// pauseReason is empty while the limits allow training.
	pauseReason string
}

// getLimitsKey is empty in the home that has joined the consortium, and the key's fingerprint in its standby.
func (e *Engine) getLimitsKey() string {
	if identity := e.config.Identity; !bytes.Equal(identity.Own, identity.Enrollment) {
		return hex.EncodeToString(identity.Own)
	}
	return ""
}

// readLimits returns the record of this machine, with the studio's pause.
func (e *Engine) readLimits() (record StoredLimits, exists bool, err error) {
	all, err := LimitsTable.List(e.config.Records)
	record, exists = all[e.getLimitsKey()]
	record.Limits = mergeLimits(record.Limits)
	record.Limits.IsPaused = mergeLimits(all[""].Limits, all[pauseKey].Limits).IsPaused
	return record, exists, err
}

func (e *Engine) openLimits() error {
	record, exists, err := e.readLimits()
	if err != nil {
		return err
	}
	defaults := &apiv1.ComputeLimits{
		IsPaused: new(false), SlotCount: new(uint32(max(1, runtime.GOMAXPROCS(0)/2))),
		MaxUplinkKbps: new(uint32(0)), ActiveHours: new(""),
	}
	stored, start := mergeLimits(record.Limits), mergeLimits(e.config.Limits)
	// The later decision wins: a start setting replaces the owner's limit only if it has changed since. With format
	// version 1 it always did.
	for field, value := range start.ProtoReflect().Range {
		if previous := record.StartLimits.ProtoReflect(); !previous.Has(field) || !previous.Get(field).Equal(value) {
			stored.ProtoReflect().Clear(field)
		}
	}
	effective := mergeLimits(defaults, start, stored)
	if err := validateLimits(effective); err != nil {
		return err
	}
	if exists && !proto.Equal(record.StartLimits, start) {
		if err := e.storeLimits(stored, nil); err != nil {
			return err
		}
	}
	e.applyLimitsLocked(stored, effective)
	return nil
}

// storeLimits changes the studio's pause unless isPaused is nil.
func (e *Engine) storeLimits(stored *apiv1.ComputeLimits, isPaused *bool) error {
	return e.config.Records.Update(func(batch *records.Batch) error {
		LimitsTable.Put(batch, e.getLimitsKey(), StoredLimits{stored, mergeLimits(e.config.Limits)})
		if isPaused != nil {
			LimitsTable.Put(batch, pauseKey, StoredLimits{Limits: &apiv1.ComputeLimits{IsPaused: isPaused}})
		}
		batch.UseReserve() // A full disk must not prevent a pause.
		return nil
	})
}

func mergeLimits(layers ...*apiv1.ComputeLimits) *apiv1.ComputeLimits {
	merged := &apiv1.ComputeLimits{}
	for _, layer := range layers {
		proto.Merge(merged, layer)
	}
	return merged
}

func validateLimits(limits *apiv1.ComputeLimits) error {
	if count := limits.GetSlotCount(); count < 1 || count > executor.MaxSlotCount {
		return fmt.Errorf("--slots is %d, expected 1 to %d", int32(count), executor.MaxSlotCount)
	}
	if kbps := int32(limits.GetMaxUplinkKbps()); kbps != 0 && kbps < minUplinkKbps {
		return fmt.Errorf("--max-uplink-kbps is %d, expected at least %d, or 0 for no cap", kbps, minUplinkKbps)
	}
	_, err := executor.ParseActiveHours(limits.GetActiveHours())
	return err
}

// GetLimits returns the limits in effect, with every field set.
func (e *Engine) GetLimits() *apiv1.ComputeLimits {
	e.limits.mutex.Lock()
	defer e.limits.mutex.Unlock()
	return proto.CloneOf(e.limits.effective)
}

// SetLimits durably changes the fields that are set in change. Running work obeys them at its next step.
func (e *Engine) SetLimits(change *apiv1.ComputeLimits) (*apiv1.ComputeLimits, error) {
	e.limits.mutex.Lock()
	defer e.limits.mutex.Unlock()
	return e.setLimitsLocked(change)
}

// FollowPause adopts the pause of the decision log, as after a rollback of the home. A pause that the log lacks, such as one of an
// earlier release, ends only with mayResume.
func (e *Engine) FollowPause(mayResume bool) (*apiv1.ComputeLimits, error) {
	e.limits.mutex.Lock()
	defer e.limits.mutex.Unlock()
	isPaused := e.config.Decisions.GetPolicy().IsPaused()
	if e.limits.effective.GetIsPaused() == isPaused || (!isPaused && !mayResume) {
		return proto.CloneOf(e.limits.effective), nil
	}
	return e.setLimitsLocked(&apiv1.ComputeLimits{IsPaused: &isPaused})
}

func (e *Engine) setLimitsLocked(change *apiv1.ComputeLimits) (*apiv1.ComputeLimits, error) {
	stored, effective := mergeLimits(e.limits.stored, change), mergeLimits(e.limits.effective, change)
	if err := validateLimits(effective); err != nil {
		return nil, apiv1.NewInvalidRequest("%v", err)
	}
	if err := e.storeLimits(stored, change.IsPaused); err != nil {
		return nil, err
	}
	e.applyLimitsLocked(stored, effective)
	return proto.CloneOf(effective), nil
}

// applyLimitsLocked takes validated limits. It requires the mutex of e.limits, except during Open.
func (e *Engine) applyLimitsLocked(stored, effective *apiv1.ComputeLimits) {
	addedSlotCount := int(effective.GetSlotCount()) - int(e.limits.effective.GetSlotCount())
	e.limits.stored, e.limits.effective = stored, effective
	e.limits.activeHours, _ = executor.ParseActiveHours(effective.GetActiveHours())
	e.updatePauseLocked(time.Now())
	e.addSlots(builtInPool, scheduler.SlotLocal, addedSlotCount)
	_ = e.config.SetUplinkLimit(int(effective.GetMaxUplinkKbps()) * bytesPerKilobit) // It fails only below minUplinkKbps.
}

func (e *Engine) applyActiveHours(now time.Time) {
	e.limits.mutex.Lock()
	defer e.limits.mutex.Unlock()
	e.updatePauseLocked(now)
}

// updatePauseLocked requires the mutex of e.limits.
func (e *Engine) updatePauseLocked(now time.Time) {
	reason := ""
	if e.limits.effective.GetIsPaused() {
		reason = "its owner has paused training"
	} else if !e.limits.activeHours.Contains(now) {
		reason = "it is outside its active hours"
	}
	if reason != e.limits.pauseReason {
		e.logger.Info("the compute limits have paused or resumed training", "is_paused", reason != "", "reason", reason)
		e.limits.pauseReason = reason
		e.setSuspended(suspendedByLimits, reason != "")
		e.notifyChange()
	}
}

func (e *Engine) getPauseReason() string {
	e.limits.mutex.Lock()
	defer e.limits.mutex.Unlock()
	return e.limits.pauseReason
}

// SetSuspended stops or resumes all training, without notifying the coordinator.
func (e *Engine) SetSuspended(isSuspended bool) { e.setSuspended(suspendedByCaller, isSuspended) }
