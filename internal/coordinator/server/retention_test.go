package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestUnknownMixIsReportedWithTheShortestRetentionSoFar(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
		setRetention := func(retentionMs uint64) {
			cluster.proposeCommand(&statepb.Command{
				Operation: &statepb.Command_UpdateSettings{UpdateSettings: &apiv1.Settings{ReceiptRetentionMs: retentionMs}},
			})
		}
		getReportedRetention := func() uint64 {
			stream := openRawSession(t, mix.cohort[0],
				&apiv1.Hello{IsSubscribed: true, KnownMixes: []*apiv1.VersionReference{{Mix: mix.number + 1}}})
			return receiveUntil(t, stream, (*apiv1.SessionResponse).GetIsSynchronized).GetReceiptRetentionMs()
		}
		setRetention(60_000)
		require.EqualValues(t, 60_000, getReportedRetention())
		setRetention(2000)
		setRetention(90_000)
		require.EqualValues(t, 2000, getReportedRetention())
	})
}
