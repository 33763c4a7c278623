package compute

import (
	"time"

	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

// CountSkipRounds returns how many rounds a request to skip job should cover.
func (d *dispatcher) CountSkipRounds(job *scheduler.Job) uint32 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.CountSkipRounds(job, time.Now())
}
