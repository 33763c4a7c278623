package decisions_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/decisions/decisionstest"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestRestrictionWaitsForASlowSessionOnlyWhileConnected(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store, err := records.Open(t.TempDir(), slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			defer store.Close()
			log, startTime := decisionstest.NewCoordinator().OpenLog(t, store), time.Now()
			synchronized := make(chan error)
			time.AfterFunc(2*decisions.ConfirmationTimeout, func() {
				log.BeginSession()
				synchronized <- log.Synchronize(t.Context())
			})
			isInForce := log.WaitUntilInForce(t.Context(), startTime.Add(decisions.ConfirmationTimeout), startTime.Add(time.Minute),
				func() bool { return isConnected })
			require.NoError(t, <-synchronized)
			require.Equal(t, isConnected, isInForce)
		})
	}
}

// The tests of a whole agent repeat an unconfirmed widening, because their clock is real.
func TestEachWideningIsConfirmedAtItsFirstAttemptWithoutADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, startTime := decisionstest.NewCoordinator().OpenLog(t, records.NewInMemory()), time.Now()
		log.BeginSession()
		require.NoError(t, log.Synchronize(t.Context()))
		for _, sharing := range []*apiv1.Sharing{{}, {Studios: []string{"a"}}, {Studios: []string{"b"}}, {IsSharedWithAll: true}} {
			require.NoError(t, log.SetSharing(t.Context(), decisions.SharingCommand{Author: "owner", Sharing: sharing}))
			require.Equal(t, sharing.IsSharedWith("b"), log.GetPolicy().Sharing.IsSharedWith("b"))
		}
		require.Zero(t, time.Since(startTime))
	})
}
