package server_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestKnownBugCreateMixIsNotChargedForThePartnersConsent(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studios, layout := cluster.startStudios(2), cluster.registerModel(smallDeltaBytes)
		sharing := &apiv1.Sharing{IsSharedWithAll: true}
		for index := 0; sharing.SizeVT() < 100_000; index++ {
			sharing.Styles = append(sharing.Styles,
				&apiv1.StyleSharing{Style: fmt.Sprintf("%060d", index), Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
		}
		measureRequests := func() time.Duration {
			time.Sleep(2 * time.Second) // The rate limits refill their bursts.
			startTime := time.Now()
			for range 200 {
				cluster.createMix(layout, 0, studios...)
			}
			return time.Since(startTime)
		}
		smallConsentDuration := measureRequests()
		_, err := studios[1].newRawClient(cluster.nodes[0]).SetSharing(cluster.ctx, connect.NewRequest(&apiv1.SetSharingRequest{Sharing: sharing}))
		require.NoError(t, err)
		var violation error
		if duration := measureRequests(); duration < smallConsentDuration+time.Second {
			violation = fmt.Errorf("requests that read 20 MB of consent took %v of simulated time, against %v", duration, smallConsentDuration)
		}
		knownbug.ExpectFailure(t, "create-mix-cost", violation)
	})
}

func TestKnownBugDecodedRequestsOfSeveralStudiosHaveNoCommonLimit(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		// A message of empty entries decodes to about 48 times its size, so these requests could take 600 MB.
		const studioCount, requestCount, requestBytes = 32, 64, 200_000
		cluster := startCluster(t, 1)
		studios := cluster.startStudios(studioCount)
		var proposalCount atomic.Int32
		isReleased, results := make(chan struct{}), make(chan error, requestCount)
		cluster.nodes[0].rejectProposal.Store(new(func(command []byte) error {
			if len(command) >= requestBytes {
				proposalCount.Add(1)
				<-isReleased
			}
			return nil
		}))
		profile := &apiv1.StudioProfile{Description: strings.Repeat("d", requestBytes)}
		for index := range requestCount {
			service := studios[index%studioCount].newRawClient(cluster.nodes[0])
			// A small request opens the connection, because a node limits its concurrent handshakes.
			_, err := service.SetProfile(cluster.ctx, connect.NewRequest(&apiv1.SetProfileRequest{Profile: &apiv1.StudioProfile{Description: "d"}}))
			require.NoError(t, err)
			go func() {
				_, err := service.SetProfile(cluster.ctx, connect.NewRequest(&apiv1.SetProfileRequest{Profile: profile}))
				results <- err
			}()
		}
		time.Sleep(time.Second)
		var violation error
		if proposalCount.Load() == requestCount {
			violation = fmt.Errorf("the node holds all %d requests of %d bytes decoded at once", requestCount, requestBytes)
		}
		close(isReleased)
		for range requestCount {
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, <-results)
		}
		knownbug.ExpectFailure(t, "decoded-requests", violation)
	})
}
