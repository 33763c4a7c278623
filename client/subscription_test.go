package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

type nopHandler struct{ SessionHandler }

func (nopHandler) ListKnownMixes() []KnownMix { return nil }
func (nopHandler) HandleEvent(Event)          {}

func newTestSubscription(t *testing.T) *subscription {
	return &subscription{
		client: &Client{config: Config{Observer: NopObserver{}}}, handler: nopHandler{}, ctx: t.Context(),
		mixes: map[uint64]*trackedMix{},
	}
}

// Only an event starts a download, so a node that omitted this one would leave the recalled member without its versions.
func TestHelloDoesNotClaimAStatusThatOnlyACallHasReturned(t *testing.T) {
	s := newTestSubscription(t)
	spec, skipping, recalled := &apiv1.MixSpec{Number: 1}, &apiv1.MixStatus{Round: 2, Version: 1}, &apiv1.MixStatus{Round: 3, Version: 2}
	s.handleEvent(&apiv1.MixEvent{Mix: 1, Spec: spec, Status: skipping, AreVersionsDeferred: true}, time.Time{})
	s.reconcileMix(&apiv1.Mix{Spec: spec, Status: recalled})
	hello := new(apiv1.Hello)
	s.addKnownMixes(hello)
	require.Equal(t, []uint32{skipping.ComputeChecksum()}, hello.GetHeldMixes().GetStatusChecksums())
}

func TestFirstEventWithoutASpecEndsTheStream(t *testing.T) {
	s := newTestSubscription(t)
	response := &apiv1.SessionResponse{Events: []*apiv1.MixEvent{{Mix: 1, Status: &apiv1.MixStatus{}}}}
	require.ErrorContains(t, s.handleResponse(response, time.Time{}), "no spec")
	hello := new(apiv1.Hello)
	s.addKnownMixes(hello)
	require.Nil(t, hello.GetHeldMixes())
}

func TestMixWithAReusedNumberDoesNotInheritTheEarlierStatus(t *testing.T) {
	s := newTestSubscription(t)
	for index, version := range []uint32{5, 0} {
		spec, status := &apiv1.MixSpec{Number: 1, GenesisHash: []byte{byte(index)}}, &apiv1.MixStatus{Version: version}
		s.handleEvent(&apiv1.MixEvent{Mix: 1, Spec: spec, Status: status, AreVersionsDeferred: true}, time.Time{})
		require.Same(t, status, s.mixes[1].status)
	}
}
