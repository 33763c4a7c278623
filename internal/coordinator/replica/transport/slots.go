package transport

import (
	"container/list"
	"net"
	"sync"
)

// inboundSlots bounds the inbound connections. Anyone can open one, so those that are not authenticated must not exclude a peer.
type inboundSlots struct {
	occupied chan struct{}
	mutex    sync.Mutex // guards unauthenticated
	// unauthenticated holds connections, oldest first.
	unauthenticated list.List
}

// acquireSlot blocks until connection has a slot. If none is free, it closes the oldest connection that is not authenticated.
// The caller must call endHandshake, and later releaseSlot. Only one goroutine may call acquireSlot.
func (s *inboundSlots) acquireSlot(connection net.Conn) (endHandshake func()) {
	s.mutex.Lock()
	if oldest := s.unauthenticated.Front(); oldest != nil && len(s.occupied) == cap(s.occupied) {
		_ = s.unauthenticated.Remove(oldest).(net.Conn).Close()
	}
	element := s.unauthenticated.PushBack(connection)
	s.mutex.Unlock()
	s.occupied <- struct{}{}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unauthenticated.Remove(element)
	}
}

func (s *inboundSlots) releaseSlot() { <-s.occupied }
