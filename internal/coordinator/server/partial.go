package server

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	maxBodyBytesPerStudio = 4 << 20
	// maxPartialBytesPerStudio holds all the bodies that a studio can have in progress: the last one may exceed the limit.
	maxPartialBytesPerStudio = maxBodyBytesPerStudio + apiv1.MaxBudgetBytes
	maxPartialBytes          = 100 << 20
	// partialBodyLifetime covers a link that is down for several reconnection attempts.
	partialBodyLifetime = 2 * time.Minute
)

type partialBodyKey struct {
	studio, digest string
	sizeBytes      uint64
}

type partialBody struct {
	key        partialBodyKey
	payload    []byte
	expiryTime time.Time
}

// partialBodies holds the bodies of interrupted uploads, and those that its peers are receiving, in memory only.
type partialBodies struct {
	mutex  sync.Mutex    // guards bodies
	bodies []partialBody // oldest first
}

// storeBody drops the oldest bodies beyond the limits of the studio and of the node.
func (p *partialBodies) storeBody(key partialBodyKey, payload []byte) {
	// The clone releases the capacity that was reserved for the rest of the body.
	added := partialBody{key: key, payload: bytes.Clone(payload), expiryTime: time.Now().Add(partialBodyLifetime)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addBodyLocked(added)
}

// extendBody stores part at offsetBytes of a body, unless that leaves a gap.
func (p *partialBodies) extendBody(key partialBodyKey, offsetBytes int, part []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	payload := p.takeBodyLocked(key)
	if offsetBytes <= len(payload) && offsetBytes+len(part) > len(payload) {
		payload = append(payload, part[len(payload)-offsetBytes:]...)
	}
	if len(payload) > 0 {
		p.addBodyLocked(partialBody{key: key, payload: payload, expiryTime: time.Now().Add(partialBodyLifetime)})
	}
}

func (p *partialBodies) addBodyLocked(added partialBody) {
	p.bodies = append(p.bodies, added)
	studioBytes, totalBytes := 0, 0
	for index := len(p.bodies) - 1; index >= 0; index-- {
		costBytes := max(len(p.bodies[index].payload), apiv1.MaxInlineBytes) // The minimum bounds the count of bodies.
		isOwn := p.bodies[index].key.studio == added.key.studio
		if isOwn {
			studioBytes += costBytes
		}
		if isOwn && studioBytes > maxPartialBytesPerStudio || totalBytes+costBytes > maxPartialBytes {
			p.bodies = slices.Delete(p.bodies, index, index+1)
		} else {
			totalBytes += costBytes
		}
	}
}

// takeBody removes the stored parts of a body and returns the longest, or nil.
func (p *partialBodies) takeBody(key partialBodyKey) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.takeBodyLocked(key)
}

func (p *partialBodies) takeBodyLocked(key partialBodyKey) (payload []byte) {
	p.bodies = slices.DeleteFunc(p.bodies, func(body partialBody) bool {
		if body.key == key && len(body.payload) > len(payload) {
			payload = body.payload
		}
		return body.key == key
	})
	return payload
}

func (p *partialBodies) removeExpiredBodies(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bodies = slices.DeleteFunc(p.bodies, func(body partialBody) bool { return now.After(body.expiryTime) })
}

// supersedeUpload registers added, after ending the same client's earlier call for the same body. The node has not
// noticed that the connection of that call is dead, or it would have ended already.
func (s *studio) supersedeUpload(ctx context.Context, added *largeUpload) {
	var hasStopped <-chan struct{}
	s.mutex.Lock()
	for earlier, channel := range s.receivingUploads {
		if earlier.connection != added.connection && proto.Equal(earlier.offer, added.offer) {
			earlier.cancel(newUnavailableError("the client continues the upload on another connection"))
			hasStopped = channel
		}
	}
	s.receivingUploads[added] = make(chan struct{})
	s.mutex.Unlock()
	if hasStopped != nil {
		select {
		case <-hasStopped:
		case <-ctx.Done():
		}
	}
}

func (s *studio) removeUpload(removed *largeUpload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.receivingUploads[removed])
	delete(s.receivingUploads, removed)
}
