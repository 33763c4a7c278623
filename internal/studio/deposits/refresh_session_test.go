package deposits

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/decisions/decisionstest"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestRefreshRepeatsAWaitDuringWhichItsSessionHasEnded(t *testing.T) {
	log := decisionstest.NewCoordinator().OpenLog(t, records.NewInMemory())
	beginSession := func() {
		log.BeginSession()
		require.NoError(t, log.Synchronize(t.Context()))
	}
	beginSession()
	waitCount := 0
	require.NoError(t, waitWithinSession(t.Context(), log, func() error {
		if waitCount++; waitCount == 1 {
			log.EndSession()
			beginSession()
		}
		return nil
	}))
	require.Equal(t, 2, waitCount)
}
