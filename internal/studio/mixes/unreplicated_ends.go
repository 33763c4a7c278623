package mixes

// A cut-off agent shows only the mixes whose end its standby has. This file tracks the other ends, also across a restart.

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// replicatedEndInterval bounds for how long an end that the standby has still counts as unreplicated after a crash.
const replicatedEndInterval = time.Second

// HasEndedBefore reports whether mix has ended, and its record had that end before replicationTime or before an earlier replication.
func (k *recordKeeper) HasEndedBefore(mix *apiv1.Mix, replicationTime time.Time) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	endTime, isTracked := k.endTimes[mix.GetSpec().GetNumber()]
	return mix.GetStatus().GetState().IsFinal() && (!isTracked || endTime.Before(replicationTime))
}

// loadUnreplicatedEnds precedes any concurrent use. The first replication of this process covers those ends.
func (k *recordKeeper) loadUnreplicatedEnds() error {
	numbers, err := k.config.Store.ListUnreplicatedEnds()
	for _, number := range numbers {
		k.endTimes[number] = time.Now()
	}
	return err
}

// runReplicatedEndLoop makes a last pass when ctx ends, which follows the replication of a handover.
func (k *recordKeeper) runReplicatedEndLoop(ctx context.Context) error {
	for isRunning := k.config.GetReplicationTime != nil; isRunning; {
		isRunning = clock.Sleep(ctx, replicatedEndInterval) == nil
		hasDeleted, err := k.deleteReplicatedEnds(k.config.GetReplicationTime())
		if hasDeleted && err == nil {
			err = k.config.Store.Sync()
		}
		if err != nil {
			return k.config.Group.CheckStoreError(err)
		}
	}
	return nil
}

func (k *recordKeeper) deleteReplicatedEnds(replicationTime time.Time) (hasDeleted bool, _ error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for number, endTime := range k.endTimes {
		if !endTime.Before(replicationTime) {
			continue
		}
		if err := k.config.Store.DeleteUnreplicatedEnd(number); err != nil {
			return hasDeleted, err
		}
		delete(k.endTimes, number)
		hasDeleted = true
	}
	return hasDeleted, nil
}
