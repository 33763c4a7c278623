package server

import (
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
)

// journal/overload.md has the measurements.
const (
	balanceInterval = time.Second
	// maxMovesPerInterval keeps the moves to one node below its rate of handshakes.
	maxMovesPerInterval = 50
	// A node keeps its sessions while they exceed the mean by at most 1/toleranceDivisor of it, or by minToleranceCount.
	toleranceDivisor, minToleranceCount = 20, 32
	// settleDuration is how long a node serves before it takes part, so that one that fails repeatedly attracts no sessions.
	settleDuration = 10 * time.Second
	// moveRequestInterval is the least time between two requests to one session.
	moveRequestInterval = time.Minute
)

// sessionBalancer asks the clients of some sessions to move to the node that has the fewest.
type sessionBalancer struct {
	// servingSince is zero while the node does not serve. Only Run uses it.
	servingSince time.Time

	mutex        sync.Mutex // guards the fields below
	sessionCount uint32
	// moveCount sessions are yet to be asked to move to address in this interval.
	moveCount uint32
	address   string
}

func (b *sessionBalancer) addSessions(change int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sessionCount += uint32(change)
}

func (b *sessionBalancer) getSessionCount() uint32 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sessionCount
}

// getAnnouncedCount returns NodeAnnouncement.session_count.
func (b *sessionBalancer) getAnnouncedCount(canServe bool) *uint32 {
	if !canServe {
		b.servingSince = time.Time{}
		return nil
	}
	if b.servingSince.IsZero() {
		b.servingSince = time.Now()
	}
	if time.Since(b.servingSince) < settleDuration {
		return nil
	}
	return new(b.getSessionCount())
}

// planMoves starts the next interval.
func (b *sessionBalancer) planMoves(status replica.Status, canServe bool) {
	ownCount := b.getAnnouncedCount(canServe)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.moveCount = 0; ownCount != nil {
		b.address, b.moveCount = computeMoves(status, *ownCount)
	}
}

// computeMoves returns how many of this node's ownCount sessions should move in one interval, and where.
func computeMoves(status replica.Status, ownCount uint32) (address string, moveCount uint32) {
	totalCount, nodeCount, minCount := ownCount, uint32(1), ownCount
	for _, member := range status.Members {
		announced := decodeAnnouncement(member.Metadata).SessionCount
		if member.Name == status.Name || !member.IsHealthy || announced == nil {
			continue
		}
		if totalCount, nodeCount = totalCount+*announced, nodeCount+1; *announced < minCount {
			minCount, address = *announced, member.ClientAddress
		}
	}
	meanCount := totalCount / nodeCount
	limitCount := meanCount + max(meanCount/toleranceDivisor, minToleranceCount)
	if ownCount <= limitCount {
		return "", 0
	}
	return address, min(ownCount-limitCount, maxMovesPerInterval)
}

// takeMove returns SessionResponse.preferred_address for one idle session, or "".
func (b *sessionBalancer) takeMove() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.moveCount == 0 {
		return ""
	}
	b.moveCount--
	return b.address
}
