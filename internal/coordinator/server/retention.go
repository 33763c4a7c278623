package server

import (
	"cmp"
	"sync"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// auditPageEventCount bounds the audit events that one view of the state reads.
const auditPageEventCount = 1000

// retentionCache holds the shortest receipt retention in the audit events up to lastEventNumber, or 0 before the first read.
type retentionCache struct {
	mutex           sync.Mutex // guards the fields below
	loadCount       uint64
	lastEventNumber uint64
	minRetentionMs  uint64
}

// findMinReceiptRetention returns the shortest receipt retention that the audit trail or the settings hold, in milliseconds.
// A mix may have expired under any of them.
func (s *Server) findMinReceiptRetention() (uint64, error) {
	cache := &s.retentionCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for hasMoreEvents := true; hasMoreEvents; {
		err := s.stateMachine.View(func(machine *state.Machine, store kv.Reader) error {
			if loadCount := s.stateMachine.GetLoadCount(); cache.loadCount != loadCount {
				cache.loadCount, cache.lastEventNumber, cache.minRetentionMs = loadCount, 0, 0
			}
			events, err := machine.ListAuditEvents(store, cache.lastEventNumber, auditPageEventCount)
			currentMs := machine.GetSettings().GetReceiptRetentionMs()
			cache.minRetentionMs = min(cmp.Or(cache.minRetentionMs, currentMs), currentMs)
			for _, event := range events {
				cache.minRetentionMs = min(cache.minRetentionMs, cmp.Or(event.GetSettings().GetReceiptRetentionMs(), currentMs))
			}
			cache.lastEventNumber += uint64(len(events))
			hasMoreEvents = len(events) == auditPageEventCount
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return cache.minRetentionMs, nil
}
