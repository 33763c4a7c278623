package adminserver

import (
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// itemsPerDelaySecond take about 10 ms to read, hash and write, so that mixes cost a node 1% of a core for its roster.
	itemsPerDelaySecond = 4000
	maxRosterDelay      = time.Minute
)

// delayedRevision follows the roster's revision with a delay that grows with the roster. A roster of under itemsPerDelaySecond studios and
// style holders has none. It is safe for concurrent use.
type delayedRevision struct {
	mutex      sync.Mutex // guards the fields below
	revision   uint64
	changeTime time.Time
	delay      time.Duration
}

func (d *delayedRevision) setRosterSize(roster *apiv1.Roster) {
	itemCount := len(roster.Studios)
	for _, history := range roster.Histories {
		itemCount += len(history.StyleHolders) + len(history.HeldStyles)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.delay = min(time.Duration(itemCount/itemsPerDelaySecond)*time.Second, maxRosterDelay)
}

// followRevision returns latest, or else the value that it began to return less than the delay ago.
func (d *delayedRevision) followRevision(latest uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if latest > d.revision && time.Since(d.changeTime) >= d.delay {
		d.revision, d.changeTime = latest, time.Now()
	}
	return d.revision
}
