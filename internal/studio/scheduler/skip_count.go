package scheduler

import "time"

// CountSkipRounds returns how many rounds, from that of job, one skip request covers: those that can pass before the backlog has
// ended. With a request per round, each round would wait for that request. See journal/studio-agent.md.
func (s *Scheduler) CountSkipRounds(job *Job, now time.Time) uint32 {
	return uint32(max(1, min(job.LaterRoundCount, int(s.estimatePoolBacklog(job.Pool, now)/roundLatency))))
}
