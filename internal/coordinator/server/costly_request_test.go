package server_test

import (
	"context"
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
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

// runForEachProtocol runs test on a simulated clock. entryBytes is the encoded size of an empty entry of a list.
func runForEachProtocol(t *testing.T, test func(t *testing.T, option connect.ClientOption, entryBytes int)) {
	for name, protocol := range map[string]struct {
		option     connect.ClientOption
		entryBytes int
	}{"binary": {connect.WithClientOptions(), 2}, "JSON": {connect.WithProtoJSON(), 4}, "gRPC": {connect.WithGRPC(), 2}} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) { test(t, protocol.option, protocol.entryBytes) })
		})
	}
}

func TestStudioHasAtMostTwoLargeSessionMessagesDecoded(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, option connect.ClientOption, entryBytes int) {
		cluster := startCluster(t, 1)
		studios := cluster.startStudios(3)
		mix := cluster.createMix(cluster.registerModel(largeDeltaBytes), 0, studios[1:]...)
		batch := &apiv1.SessionRequest{
			Hello:   &apiv1.Hello{ProtocolVersion: apiv1.ProtocolVersion},
			Uploads: slices.Repeat([]*apiv1.Upload{{}}, (apiv1.MaxRequestBytes-100)/entryBytes),
		}
		ctx, endSessions := context.WithCancel(cluster.ctx)
		var readers sync.WaitGroup
		var answeredCount atomic.Int32
		for range 6 {
			session := studios[0].newRawClient(cluster.nodes[0], option).OpenSession(ctx)
			require.NoError(t, session.Send(batch))
			readers.Go(func() {
				countAnswer := sync.OnceFunc(func() { answeredCount.Add(1) })
				for response, err := session.Receive(); err == nil; response, err = session.Receive() {
					if len(response.GetReplies()) > 0 {
						countAnswer()
					}
				}
			})
			context.AfterFunc(ctx, func() { _ = session.CloseRequest() })
		}
		time.Sleep(3 * time.Second)
		require.EqualValues(t, 2, answeredCount.Load())
		mix.runRounds(1, 1)
		endSessions()
		readers.Wait()

		// The ended sessions have returned their reservations.
		large := &apiv1.StudioProfile{Models: []string{strings.Repeat("m", 60_000)}}
		require.NoError(t, studios[0].SetProfile(cluster.ctx, large))
	})
}

func TestStudioHasAtMostTwoLargeRequestsDecoded(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, option connect.ClientOption, _ int) {
		cluster := startCluster(t, 1)
		service := cluster.startStudios(1)[0].newRawClient(cluster.nodes[0], option)
		const requestCount, requestBytes = 4, 200_000
		var proposalCount atomic.Int32
		isReleased := make(chan struct{})
		cluster.nodes[0].rejectProposal.Store(new(func(command []byte) error {
			if len(command) >= requestBytes {
				proposalCount.Add(1)
				<-isReleased
			}
			return nil
		}))
		results := make(chan error, requestCount)
		for range requestCount {
			go func() {
				profile := &apiv1.StudioProfile{Description: strings.Repeat("d", requestBytes)}
				_, err := service.SetProfile(cluster.ctx, connect.NewRequest(&apiv1.SetProfileRequest{Profile: profile}))
				results <- err
			}()
		}
		time.Sleep(time.Second)
		concurrentCount := proposalCount.Load()
		close(isReleased)
		for range requestCount {
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, <-results)
		}
		require.EqualValues(t, 2, concurrentCount)
	})
}

func TestSmallChangeOfALargeConsentIsChargedForThatConsent(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		service := cluster.startStudios(1)[0].newRawClient(cluster.nodes[0])
		sharing := new(apiv1.Sharing)
		for index := 0; sharing.SizeVT() < 100_000; index++ {
			sharing.Styles = append(sharing.Styles,
				&apiv1.StyleSharing{Style: fmt.Sprintf("%060d", index), Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
		}
		_, err := service.SetSharing(cluster.ctx, connect.NewRequest(&apiv1.SetSharingRequest{Sharing: sharing}))
		require.NoError(t, err)
		startTime := time.Now()
		for range 30 {
			_, err := service.CommitDecisions(cluster.ctx, connect.NewRequest(new(apiv1.CommitDecisionsRequest)))
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED, err)
		}
		require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second, "3 MB of consent, at 1 MB per second after a burst of 1 MB")
	})
}

func TestCommandThatVisitsLiveMixesIsChargedForThem(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studios, layout := cluster.startStudios(2), cluster.registerModel(smallDeltaBytes)
		for range 500 {
			cluster.createMix(layout, 0, studios...)
		}
		startTime := time.Now()
		for range 300 {
			require.NoError(t, studios[1].SetProfile(cluster.ctx, &apiv1.StudioProfile{Description: "d"}))
		}
		require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second, "3 MB for the visits, at 1 MB per second after a burst of 1 MB")

		var proposedBytes atomic.Int64
		cluster.nodes[0].rejectProposal.Store(new(func(command []byte) error {
			proposedBytes.Add(int64(len(command)))
			return nil
		}))
		repeated := &apiv1.PauseMixesRequest{Mixes: slices.Repeat([]uint64{1, 2}, 100_000), Reason: "r"}
		_, err := studios[1].newRawClient(cluster.nodes[0]).PauseMixes(cluster.ctx, connect.NewRequest(repeated))
		require.NoError(t, err)
		require.Less(t, proposedBytes.Load(), int64(100))
	})
}

func TestCommandThatDecodesDepositsIsChargedForTheirList(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studio, ctx := cluster.startStudios(1)[0], cluster.ctx
		layout := cluster.registerModel(smallDeltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1 })
		sharing, styles := new(apiv1.Sharing), []string{}
		for index := range 64 {
			styles = append(styles, fmt.Sprintf("%063d", index))
			sharing.Styles = append(sharing.Styles, &apiv1.StyleSharing{Style: styles[index], Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
		}
		point, err := studio.GetCommitPoint(ctx, nil)
		require.NoError(t, err)
		for _, request := range []*apiv1.CommitDecisionsRequest{{}, {Sharing: sharing, IsWidening: true}} {
			point, err = studio.CommitDecisions(ctx, point, request)
			require.NoError(t, err)
		}
		delta := loadmodel.GenerateDelta(layout, 0, 0)
		var payload []byte
		for _, style := range styles {
			payload = slices.Concat(delta, []byte(style))
			header := &apiv1.DepositHeader{Model: layout.GetManifest().GetName(), Style: style, DeltaBytes: uint32(len(delta)), ParentStyles: styles}
			require.NoError(t, studio.UploadDelta(ctx, &apiv1.DeltaHeader{CommitPoint: point.GetToken(), Deposit: header}, payload))
		}
		startTime := time.Now()
		for range 200 {
			require.NoError(t, studio.AddDepositKeys(ctx, point.GetToken(), model.Digest(payload), nil))
		}
		require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second, "3 MB for a list of 270 KB, at 1 MB per second after a burst of 1 MB")
	})
}

func TestLargestHelloArrivesOverTheSlowestUplink(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studio := cluster.startStudios(1)[0]
		studio.mutex.Lock()
		for number := range uint64(apiv1.MaxKnownMixCount) {
			studio.mixes[1<<20+number] = new(mixView)
		}
		studio.mutex.Unlock()
		studio.link.uplinkBytesPerSecond.Store(client.MinUplinkBytesPerSecond)
		startTime := time.Now()
		studio.moveToNode(cluster.nodes[0])
		require.Greater(t, time.Since(startTime), 30*time.Second)
	})
}

func TestStandingDepositIsChargedForTheLiveMixes(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studios, layout := cluster.startStudios(2), cluster.registerModel(smallDeltaBytes)
		for range 500 {
			cluster.createMix(layout, 0, studios...)
		}
		layout = cluster.registerModel(smallDeltaBytes, func(manifest *apiv1.Manifest) { manifest.Name, manifest.Phases[0].RoundCount = "deposits", 1 })
		base, err := studios[1].GetCommitPoint(cluster.ctx, nil)
		require.NoError(t, err)
		point, err := studios[1].CommitDecisions(cluster.ctx, base, &apiv1.CommitDecisionsRequest{})
		require.NoError(t, err)
		delta := loadmodel.GenerateDelta(layout, 0, 1)
		header := &apiv1.DeltaHeader{CommitPoint: point.GetToken(), Deposit: &apiv1.DepositHeader{Model: "deposits", DeltaBytes: uint32(len(delta))}}
		startTime := time.Now()
		for index := range 300 {
			require.NoError(t, studios[1].UploadDelta(cluster.ctx, header, fmt.Append(slices.Clone(delta), index)))
		}
		require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second, "3 MB for the visits, at 1 MB per second after a burst of 1 MB")
	})
}
