package studio

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRestartedAgentShowsWhatAVetoWithoutItHasShown(t *testing.T) {
	for name, test := range map[string]struct {
		partners                   []string
		isKnown, isCancelled, ends bool
	}{
		"failed mix":     {partners: []string{"b"}, isKnown: true, ends: true},
		"unknown mix":    {partners: []string{"b"}, ends: true},
		"continuing mix": {partners: []string{"b", "c"}, isKnown: true},
		"cancelled mix":  {partners: []string{"b"}, isKnown: true, isCancelled: true, ends: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 3)
			requester, partner := studios[0], studios[1]
			requester.blockRounds(0)
			partner.blockRounds(0)
			startAgents(requester, partner)
			if !test.isKnown {
				partner.stopAgent()
			}
			selector := &apiv1.MixSelector{Mix: fmt.Sprint(requester.createMix("coats", test.partners...).GetMix().GetSpec().GetNumber())}
			if test.isKnown {
				partner.waitForMix(selector.GetMix(), "the partner knows the mix", func(*apiv1.LocalMix) bool { return true })
				partner.stopAgent()
			}
			service, err := OpenHomeService(partner.config.Home)
			require.NoError(t, err)
			if test.isCancelled {
				callAgent(requester, requester.api.CancelMix, selector)
				require.ErrorContains(t, getCallError(partner, service.VetoMix, selector), "has already ended")
			} else {
				require.Equal(t, test.ends, callAgent(partner, service.VetoMix, selector).GetMix().GetStatus().GetState().IsFinal())
			}
			cluster.StopNode("node-1")
			for range 2 {
				partner.startAgent()
				shown := callAgent(partner, partner.api.GetMix, selector)
				require.Equal(t, test.ends, shown.GetMix().GetStatus().GetState().IsFinal())
				require.Equal(t, test.isCancelled, shown.GetMix().GetStatus().GetMembers()[1].IsActive())
				require.Equal(t, !test.isCancelled, shown.GetIsVetoed())
				require.NotContains(t, shown.GetExplanation(), "not confirmed")
				partner.stopAgent()
			}
		})
	}
}
