package server

import (
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
)

const (
	// A node lags if its oldest proposal is older than lagTimeout, and lagRatio times as old as those of at least half of
	// the healthy nodes. So at most half of them lag, and in an overloaded cluster, where all are slow, none does.
	lagTimeout = 2 * time.Second
	lagRatio   = 4
	// Beyond severeLagTimeout, one faster peer suffices. The fastest node still never lags.
	severeLagTimeout = 10 * time.Second
	// lagConfirmationDelay hides the different times at which the nodes resume after a common stall.
	lagConfirmationDelay = time.Second
	// hysteresisFactor divides the three limits for a node that lags already.
	hysteresisFactor = 2
)

// lagDetector compares a node's progress with that of its peers. See journal/connections.md.
type lagDetector struct {
	// slowDuration is how long the node has exceeded the limits without interruption.
	slowDuration time.Duration
	// idleDuration is how long appliedIndex has not changed.
	idleDuration time.Duration
	appliedIndex uint64
}

// updateState must be called once per maintenanceInterval. isLagging reports that other nodes would serve this node's
// clients much sooner. isKeepingUp reports that the node applies entries, and that no peer is much faster.
func (d *lagDetector) updateState(status replica.Status) (isLagging, isKeepingUp bool) {
	if d.idleDuration += maintenanceInterval; status.AppliedIndex != d.appliedIndex {
		d.appliedIndex, d.idleDuration = status.AppliedIndex, 0
	}
	divisor := int64(1)
	if d.slowDuration > lagConfirmationDelay {
		divisor = hysteresisFactor
	}
	ownAge, healthyCount, fasterCount := compareProposalAges(status, lagRatio/divisor)
	ownAge *= time.Duration(divisor)
	if ownAge > lagTimeout && 2*fasterCount >= healthyCount || ownAge > severeLagTimeout && fasterCount > 0 {
		d.slowDuration += maintenanceInterval
	} else {
		d.slowDuration = 0
	}
	return d.slowDuration > lagConfirmationDelay, status.CanServe && d.idleDuration < stallTimeout && fasterCount == 0
}

// compareProposalAges counts the healthy nodes, this one included, and those that are faster by more than ratio.
func compareProposalAges(status replica.Status, ratio int64) (ownAge time.Duration, healthyCount, fasterCount int) {
	for _, member := range status.Members {
		if member.Name == status.Name {
			ownAge = member.ProposalAge
		}
	}
	for _, member := range status.Members {
		if member.Name == status.Name || member.IsHealthy {
			healthyCount++
			if member.ProposalAge*time.Duration(ratio) < ownAge {
				fasterCount++
			}
		}
	}
	return ownAge, healthyCount, fasterCount
}
