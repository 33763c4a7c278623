package localapi

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

func TestQueryFailsEarlyWhileTheCoordinatorIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silentClient, err := client.New(client.Config{
			Addresses: []string{"127.0.0.1:1"}, TLS: new(tls.Config),
			Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		require.NoError(t, err)
		defer silentClient.Close()
		service := &agentService{Server: &Server{client: silentClient}}

		startTime := time.Now()
		_, err = service.ListCredits(t.Context(), connect.NewRequest(&apiv1.ListCreditsRequest{}))
		require.InDelta(t, maxQueryOutage, time.Since(startTime), float64(outageCheckInterval))
		require.ErrorContains(t, err, "has had no connection")

		startTime = time.Now()
		_, err = service.ListCredits(t.Context(), connect.NewRequest(&apiv1.ListCreditsRequest{}))
		require.Equal(t, outageCheckInterval, time.Since(startTime), "the outage has already lasted for maxQueryOutage")
		require.ErrorContains(t, err, "has had no connection")
	})
}

func TestSlowQueryOutlastsAShortOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getOutageDuration := func() time.Duration { return maxQueryOutage - 1 }
		_, err := queryWhileReachable(t.Context(), getOutageDuration, func(ctx context.Context) (int, error) {
			return 0, clock.Sleep(ctx, coordinatorTimeout)
		})
		require.NoError(t, err)
	})
}

func TestQueryOfAChangeWaitsOnlyForTheRestOfTheOutagesTimeout(t *testing.T) {
	for outage, expectedWait := range map[time.Duration]time.Duration{
		0: coordinatorTimeout, 10 * time.Second: coordinatorTimeout - 10*time.Second, time.Hour: maxQueryOutage,
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			getOutageDuration := func() time.Duration { return outage + time.Since(startTime) }
			_, err := queryBeforeChange(t.Context(), getOutageDuration, func(ctx context.Context) (int, error) {
				return 0, clock.Sleep(ctx, time.Hour)
			})
			require.True(t, hasErrorCode(err, codeCoordinatorUnavailable), "error: %v", err)
			require.Equal(t, expectedWait, time.Since(startTime), "outage: %s", outage)
		})
	}
}
