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

// Only an event starts a download, so a node that omitted this one would leave the recalled member without its versions.
func TestHelloDoesNotClaimAStatusThatOnlyACallHasReturned(t *testing.T) {
	s := &subscription{
		client: &Client{config: Config{Observer: NopObserver{}}}, handler: nopHandler{}, ctx: t.Context(),
		mixes: map[uint64]*trackedMix{},
	}
	spec, skipping, recalled := &apiv1.MixSpec{Number: 1}, &apiv1.MixStatus{Round: 2, Version: 1}, &apiv1.MixStatus{Round: 3, Version: 2}
	s.handleEvent(&apiv1.MixEvent{Mix: 1, Spec: spec, Status: skipping, AreVersionsDeferred: true}, time.Time{})
	s.reconcileMix(&apiv1.Mix{Spec: spec, Status: recalled})
	hello := new(apiv1.Hello)
	s.addKnownMixes(hello, true)
	require.Equal(t, []uint32{skipping.ComputeChecksum()}, hello.GetHeldMixes().GetStatusChecksums())
}
