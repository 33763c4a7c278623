package deposits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func TestRefusedDepositIsUploadedAboutOncePerHour(t *testing.T) {
	t.Parallel()
	start, attemptCount := time.Unix(0, 0), 1
	deferred := deferral{}.extend(&policy.Policy{}, errDeferred, start)
	require.Equal(t, 30*time.Second, deferred.endTime.Sub(start))
	for ; deferred.endTime.Sub(start) < 72*time.Hour; attemptCount++ {
		deferred = deferred.extend(&policy.Policy{}, errDeferred, deferred.endTime)
	}
	require.InDelta(t, 72, attemptCount, 8)
}
