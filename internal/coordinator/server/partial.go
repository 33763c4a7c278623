package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// A client sends one body at a time, so the second entry of a studio is for its other connections.
	maxPartialBodiesPerStudio = 2
	// maxPartialBodyCount bounds their memory to 100 MB.
	maxPartialBodyCount = 256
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

// partialBodies holds the bodies of interrupted uploads, in this node's memory only.
type partialBodies struct {
	mutex  sync.Mutex    // guards bodies
	bodies []partialBody // oldest first
}

func (p *partialBodies) storeBody(key partialBodyKey, payload []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bodies = append(p.bodies, partialBody{key: key, payload: payload, expiryTime: time.Now().Add(partialBodyLifetime)})
	studioCount := 0
	for index := len(p.bodies) - 1; index >= 0; index-- {
		if p.bodies[index].key.studio == key.studio {
			studioCount++
		}
		if studioCount > maxPartialBodiesPerStudio || index == 0 && len(p.bodies) > maxPartialBodyCount {
			p.bodies = slices.Delete(p.bodies, index, index+1)
			return
		}
	}
}

// takeBody removes the stored parts of a body and returns the longest, or nil.
func (p *partialBodies) takeBody(key partialBodyKey) (payload []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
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
