package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// manyMixesHandler knows two more mixes than a Hello can name.
type manyMixesHandler struct{ SessionHandler }

func (manyMixesHandler) ListKnownMixes() (known []KnownMix) {
	for number := range uint64(apiv1.MaxKnownMixCount + 2) {
		known = append(known, KnownMix{Mix: number + 1})
	}
	return known
}

func (manyMixesHandler) HandleEvent(Event)           {}
func (manyMixesHandler) HandleSynchronized([]uint64) {}

func TestSecondHelloNamesAnEndedMixThatTheFirstOmitted(t *testing.T) {
	const liveMix, endedMix = apiv1.MaxKnownMixCount + 1, apiv1.MaxKnownMixCount + 2
	s := &subscription{
		client: &Client{config: Config{Observer: NopObserver{}}}, handler: manyMixesHandler{}, ctx: t.Context(), mixes: map[uint64]*trackedMix{},
	}
	listLastNamedMixes := func() []uint64 {
		hello := new(apiv1.Hello)
		s.addKnownMixes(hello)
		require.Len(t, hello.GetKnownMixes(), apiv1.MaxKnownMixCount)
		last := hello.GetKnownMixes()[apiv1.MaxKnownMixCount-2:]
		return []uint64{last[0].GetMix(), last[1].GetMix()}
	}
	require.Equal(t, []uint64{liveMix - 2, liveMix - 1}, listLastNamedMixes())
	event := &apiv1.MixEvent{Mix: liveMix, Spec: &apiv1.MixSpec{Number: liveMix}, Status: new(apiv1.MixStatus)}
	require.ErrorIs(t, s.handleResponse(&apiv1.SessionResponse{Events: []*apiv1.MixEvent{event}, IsSynchronized: true}, time.Now()), errResubscribe)
	require.Equal(t, []uint64{liveMix - 2, endedMix}, listLastNamedMixes())
	require.NoError(t, s.handleResponse(&apiv1.SessionResponse{IsSynchronized: true}, time.Now()))
}
