package scheduler

import "time"

const (
	// smoothingDivisor gives each new measurement a weight of 1/4 in a moving average.
	smoothingDivisor = 4
	// Assumptions that the first measurement replaces.
	initialRoundDuration   = 20 * time.Millisecond
	initialRoundsPerTask   = 10
	initialDurationPerByte = 8 * time.Microsecond // 1 Mbit/s
)

// costClass groups the jobs that take about the same time.
type costClass struct {
	kind  Kind
	model string
	phase uint32
}

// estimates holds moving averages of measured durations.
type estimates struct {
	// computeDurations is per unit of a job.
	computeDurations map[costClass]time.Duration
	secondsPerByte   float64
	// roundTrip follows the minimum duration of the small uploads.
	roundTrip    time.Duration
	hasRoundTrip bool
}

func newEstimates() estimates {
	return estimates{computeDurations: map[costClass]time.Duration{}, secondsPerByte: initialDurationPerByte.Seconds()}
}

func getCostClass(job *Job) costClass { return costClass{job.Kind, job.Model, job.Phase} }

func (e *estimates) recordCompute(job *Job, duration time.Duration) {
	class, duration := getCostClass(job), duration/time.Duration(job.countUnits())
	if average, isMeasured := e.computeDurations[class]; isMeasured {
		duration = average + (duration-average)/smoothingDivisor
	}
	e.computeDurations[class] = duration
}

func (e *estimates) estimateCompute(job *Job) time.Duration {
	return e.estimateUnit(getCostClass(job)) * time.Duration(job.countUnits())
}

func (e *estimates) estimateUnit(class costClass) time.Duration {
	if average, isMeasured := e.computeDurations[class]; isMeasured {
		return average
	}
	if class.kind == KindRound {
		return initialRoundDuration
	}
	return initialRoundsPerTask * e.estimateUnit(costClass{kind: KindRound, model: class.model})
}

func (e *estimates) recordUpload(sizeBytes int, duration time.Duration) {
	e.secondsPerByte += (duration.Seconds()/float64(sizeBytes) - e.secondsPerByte) / smoothingDivisor
}

func (e *estimates) recordAcknowledgement(duration time.Duration) {
	// The minimum rises this slowly, so that it follows a longer route but hardly the queue on the link.
	const riseDivisor = 4096
	if e.roundTrip += (duration - e.roundTrip) / riseDivisor; !e.hasRoundTrip || duration < e.roundTrip {
		e.roundTrip, e.hasRoundTrip = duration, true
	}
}

// estimateRoundTripBytes returns the bytes in flight that keep the uplink busy.
func (e *estimates) estimateRoundTripBytes() int {
	return int(min(e.roundTrip.Seconds()/e.secondsPerByte, smallUploadWindowBytes))
}

func (e *estimates) estimateUpload(sizeBytes int) time.Duration {
	return time.Duration(e.secondsPerByte * float64(sizeBytes) * float64(time.Second))
}
