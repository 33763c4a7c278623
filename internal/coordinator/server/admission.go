package server

import (
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const overloadRetryMs = 250

func newOverloadRefusal(format string, arguments ...any) *apiv1.Refusal {
	refusal := apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, format+"; retry later", arguments...)
	refusal.RetryAfterMs = overloadRetryMs
	return refusal
}

// memoryPool bounds the bytes that one kind of request holds, per studio and in total. It admits a request while the
// usage is below the limits, so one request may exceed them, and a request of any size is admitted when the pool is idle.
type memoryPool struct {
	name                         string
	studioLimitBytes, limitBytes int
	// guaranteedBytes of each studio are exempt from limitBytes.
	guaranteedBytes int

	mutex       sync.Mutex // guards the fields below
	usedBytes   int
	studioBytes map[*studio]int
}

func newMemoryPool(name string, studioLimitBytes, limitBytes int) *memoryPool {
	return &memoryPool{name: name, studioLimitBytes: studioLimitBytes, limitBytes: limitBytes, studioBytes: map[*studio]int{}}
}

func (p *memoryPool) reserveBytes(owner *studio, sizeBytes int) *apiv1.Refusal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch studioBytes := p.studioBytes[owner]; {
	case studioBytes >= p.studioLimitBytes:
		return newOverloadRefusal("studio %q has %d bytes of %s in progress, and the limit is %d",
			owner.id, studioBytes, p.name, p.studioLimitBytes)
	case studioBytes+sizeBytes < p.guaranteedBytes:
	// The last quarter is for studios that hold nothing, so that several busy studios cannot exclude them.
	case p.usedBytes >= p.limitBytes, studioBytes > 0 && p.usedBytes >= p.limitBytes/4*3:
		return newOverloadRefusal("the node has %d bytes of %s in progress, and the limit is %d", p.usedBytes, p.name, p.limitBytes)
	}
	p.usedBytes += sizeBytes
	p.studioBytes[owner] += sizeBytes
	return nil
}

func (p *memoryPool) releaseBytes(owner *studio, sizeBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedBytes -= sizeBytes
	p.studioBytes[owner] -= sizeBytes
}

func (p *memoryPool) getUsedBytes() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(p.usedBytes)
}
