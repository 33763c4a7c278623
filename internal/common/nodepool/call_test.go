package nodepool

import (
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// callNodes calls nodes whose addresses name their behavior, and returns the one that answered and all attempts.
func callNodes(t *testing.T, requestBytes int, addresses ...string) (answer *string, attempts []string, err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var mutex sync.Mutex
		pool := &Pool{getAddresses: func() []string { return addresses }}
		answer, err = CallAnyNode(ctx, pool, requestBytes, func(ctx context.Context, url string) (*string, error) {
			address := strings.TrimPrefix(url, "https://")
			mutex.Lock()
			attempts = append(attempts, address)
			mutex.Unlock()
			switch address {
			case "stopped":
				return nil, errors.New("connection refused")
			case "stalled":
				return nil, clock.Sleep(ctx, time.Hour)
			case "large-response":
				httptrace.ContextClientTrace(ctx).GotFirstResponseByte()
				fallthrough
			case "slow":
				return &address, clock.Sleep(ctx, 10*time.Second)
			}
			return &address, nil
		})
	})
	return answer, attempts, err
}

func TestCallDoesNotWaitForAStalledNode(t *testing.T) {
	answer, attempts, err := callNodes(t, 0, "stalled", "stopped", "healthy", "unused")
	require.NoError(t, err)
	require.Equal(t, "healthy", *answer)
	require.Equal(t, []string{"stalled", "stopped", "healthy"}, attempts)
}

func TestSlowAttemptContinuesBesideTheNext(t *testing.T) {
	answer, attempts, err := callNodes(t, 0, "slow", "stalled")
	require.NoError(t, err)
	require.Equal(t, "slow", *answer)
	require.Equal(t, []string{"slow", "stalled"}, attempts)
}

func TestLargeTransferUsesOneNode(t *testing.T) {
	for address, requestBytes := range map[string]int{"slow": 2_000_000, "large-response": 0} {
		_, attempts, err := callNodes(t, requestBytes, address, "healthy")
		require.NoError(t, err)
		require.Equal(t, []string{address}, attempts)
	}
}

func TestTimeoutNamesEachNode(t *testing.T) {
	_, _, err := callNodes(t, 0, "stalled", "stopped")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "stalled: no response\n  stopped: connection refused")
}
