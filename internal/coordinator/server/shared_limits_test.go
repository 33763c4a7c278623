package server_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

func TestCreateMixIsChargedForThePartnersConsent(t *testing.T) {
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
		require.GreaterOrEqual(t, measureRequests(), smallConsentDuration+time.Second, "the requests search 20 MB of consent")
	})
}

func TestFloodOfCommandsDoesNotDelayARestriction(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		service := cluster.startStudios(1)[0].newRawClient(cluster.nodes[0])
		_, err := service.GetSharing(cluster.ctx, connect.NewRequest(new(apiv1.GetSharingRequest)))
		require.NoError(t, err)
		profile := &apiv1.StudioProfile{Models: []string{strings.Repeat("m", 20_000)}}
		var senders sync.WaitGroup
		for range 70 { // They use the burst, and all that the rate adds within the longest wait.
			senders.Go(func() {
				_, _ = service.SetProfile(cluster.ctx, connect.NewRequest(&apiv1.SetProfileRequest{Profile: profile}))
			})
		}
		time.Sleep(20 * time.Millisecond)
		sharing := new(apiv1.Sharing)
		for index := range 900 {
			sharing.Studios = append(sharing.Studios, fmt.Sprintf("%060d", index))
		}
		_, err = service.SetSharing(cluster.ctx, connect.NewRequest(&apiv1.SetSharingRequest{Sharing: sharing}))
		senders.Wait()
		require.NoError(t, err)
	})
}

func TestDecodedRequestsOfSeveralStudiosHaveACommonLimit(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		// The node cannot estimate the decoded size of a gRPC request, so each counts as a list of empty entries, of about 13 MB.
		const studioCount, requestBytes = 20, 200_000
		cluster := startCluster(t, 1)
		studios := cluster.startStudios(studioCount + 1)
		var proposalCount atomic.Int32
		isReleased, results := make(chan struct{}), make(chan error, studioCount)
		cluster.nodes[0].rejectProposal.Store(new(func(command []byte) error {
			if len(command) >= requestBytes {
				proposalCount.Add(1)
				<-isReleased
			}
			return nil
		}))
		sendProfile := func(service apiv1connect.CoordinatorServiceClient, sizeBytes int) error {
			profile := &apiv1.StudioProfile{Description: strings.Repeat("d", sizeBytes)}
			_, err := service.SetProfile(cluster.ctx, connect.NewRequest(&apiv1.SetProfileRequest{Profile: profile}))
			return err
		}
		var service apiv1connect.CoordinatorServiceClient
		for _, studio := range studios[:studioCount] {
			service = studio.newRawClient(cluster.nodes[0], connect.WithGRPC())
			require.NoError(t, sendProfile(service, 1)) // It opens the connection, because a node limits its concurrent handshakes.
			go func(service apiv1connect.CoordinatorServiceClient) { results <- sendProfile(service, requestBytes) }(service)
		}
		time.Sleep(time.Second)
		admittedCount := int(proposalCount.Load())
		sharing := &apiv1.Sharing{Studios: slices.Repeat([]string{strings.Repeat("s", 60)}, apiv1.MaxSharingLength)}
		_, sharingErr := studios[studioCount].newRawClient(cluster.nodes[0]).SetSharing(cluster.ctx, connect.NewRequest(&apiv1.SetSharingRequest{Sharing: sharing}))
		close(isReleased)
		countsByCode := map[apiv1.RefusalCode]int{}
		for range studioCount {
			countsByCode[rpc.DecodeRefusal(<-results).GetCode()]++
		}
		require.Equal(t, 14, admittedCount, "128 MiB, and 4 MiB for each studio")
		require.Equal(t, studioCount-admittedCount, countsByCode[apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED])
		require.NoError(t, sharingErr, "another studio depends on no shared memory")
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, sendProfile(service, requestBytes))
	})
}
