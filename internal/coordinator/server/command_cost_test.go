package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestReportsOfLostReusesArePacedByTheirCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reportCount, maxReusesPerSecond = 100, 6000
		origin := &apiv1.Mix{Usage: &apiv1.MixUsage{ReusingMixes: make([]uint64, apiv1.MaxLostReuseCount)}}
		report := &apiv1.ReportLostMixesRequest{Mixes: slices.Repeat([]*apiv1.Mix{origin}, apiv1.MaxLostMixCount)}
		costBytes := new(Server).estimateStateCost("a", &statepb.Command{Operation: &statepb.Command_ReportLostMixes{ReportLostMixes: report}})
		rates, startTime := newCallRates(), time.Now()
		for range reportCount {
			require.Nil(t, rates.commands.admitCost(t.Context(), costBytes))
		}
		require.Greater(t, time.Since(startTime), time.Second*reportCount*apiv1.MaxLostMixCount*apiv1.MaxLostReuseCount/maxReusesPerSecond)
	})
}
