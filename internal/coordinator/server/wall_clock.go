package server

import (
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
)

// maxAnnouncementDelay exceeds the age of a healthy peer's announcement. A smaller difference is no evidence of a wrong clock.
const maxAnnouncementDelay = 10 * time.Second

// peerClocks holds the last wall time that each peer has announced. It is safe for concurrent use.
type peerClocks struct {
	mutex   sync.Mutex // guards samples
	samples map[string]clockSample
}

type clockSample struct {
	unixMs int64
	// arrivalTime has this node's monotonic clock, by which the sample advances while the peer is down.
	arrivalTime time.Time
}

// computeMedianTime records the announcements in status, and returns the median of the members' clocks at now. Of two middle
// values, every node takes the later.
func (c *peerClocks) computeMedianTime(status replica.Status, now time.Time) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	samples, offsets := map[string]clockSample{}, []time.Duration{0}
	for _, member := range status.Members {
		sample := c.samples[member.Name]
		if unixMs := decodeAnnouncement(member.Metadata).GetUnixMs(); unixMs != 0 && unixMs != sample.unixMs {
			sample = clockSample{unixMs: unixMs, arrivalTime: now}
		}
		if member.Name != status.Name && sample.unixMs != 0 {
			samples[member.Name] = sample
			offsets = append(offsets, time.UnixMilli(sample.unixMs).Add(now.Sub(sample.arrivalTime)).Sub(now))
		}
	}
	c.samples = samples
	slices.Sort(offsets)
	if offset := offsets[len(offsets)/2]; offset.Abs() > maxAnnouncementDelay {
		return now.Add(offset)
	}
	return now
}

// GetClusterTime returns the wall time on which the nodes agree, also if a minority of their clocks is wrong.
func (s *Server) GetClusterTime() time.Time {
	return s.peerClocks.computeMedianTime(s.node.GetStatus(), time.Now())
}
