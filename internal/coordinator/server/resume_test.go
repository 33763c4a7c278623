package server_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// An upload of resumedDeltaBytes with a fault after faultOffsetBytes stays under the budget only if it resumes.
const resumedDeltaBytes, faultOffsetBytes = 260_000, 240_000

// measureUploadWithFault returns the bytes that uploader sends over link for the first delta of mix. When faultOffsetBytes
// have passed, the connection goes silent and runFault starts on a new goroutine.
func measureUploadWithFault(t *testing.T, mix *testMix, uploader *client.Client, link *faultyLink, runFault func()) uint64 {
	var writtenBytes atomic.Int64
	var hasFaulted atomic.Bool
	link.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, sizeBytes int) {
		if isWrite && writtenBytes.Add(int64(sizeBytes)) > faultOffsetBytes && !hasFaulted.Swap(true) {
			conn.isSilent.Store(true)
			go runFault()
		}
	}))
	header, payload := mix.newDelta(1, 0)
	sentBefore, _ := uploader.GetByteCounts()
	require.NoError(t, uploader.UploadDelta(mix.cluster.ctx, header, payload))
	require.True(t, hasFaulted.Load())
	sent, _ := uploader.GetByteCounts()
	t.Logf("sent %d bytes for a delta of %d", sent-sentBefore, len(payload))
	return sent - sentBefore
}

func TestUploadResumesOnItsNodeAfterAnOutageOfTheLink(t *testing.T) {
	for _, isSubscribed := range []bool{true, false} {
		t.Run(fmt.Sprintf("subscribed %t", isSubscribed), func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				_, mix := startMix(t, 3, 2, resumedDeltaBytes)
				uploader, link := mix.cohort[0].Client, mix.cohort[0].link
				if !isSubscribed {
					uploader, link = startWorkstation(mix, 0)
				}
				sentBytes := measureUploadWithFault(t, mix, uploader, link, func() {
					link.setPartition(true)
					time.Sleep(3 * time.Second)
					link.endPartition()
				})
				require.Less(t, sentBytes, uint64(apiv1.MaxBudgetBytes))
			})
		})
	}
}

func TestUploadResumesOnItsNodeAfterAnEarlySecondFault(t *testing.T) {
	for _, isReset := range []bool{true, false} {
		t.Run(fmt.Sprintf("reset %t", isReset), func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				// secondFaultOffsetBytes is past the ClientHello, and within the rest of the client's handshake or its first requests.
				const secondFaultOffsetBytes = 2000
				_, mix := startMix(t, 3, 2, resumedDeltaBytes)
				studio := mix.cohort[0]
				runFault := func() {
					if isReset {
						studio.link.cutConnections()
						return
					}
					studio.link.setPartition(true)
					time.Sleep(3 * time.Second)
					studio.link.endPartition()
				}
				var hasSecondFault atomic.Bool
				sentBytes := measureUploadWithFault(t, mix, studio.Client, studio.link, func() {
					var byteCounts sync.Map
					studio.link.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, sizeBytes int) {
						if !isWrite || conn.isSilent.Load() {
							return
						}
						count, _ := byteCounts.LoadOrStore(conn, new(atomic.Int64))
						if count.(*atomic.Int64).Add(int64(sizeBytes)) > secondFaultOffsetBytes && !hasSecondFault.Swap(true) {
							conn.isSilent.Store(true)
							go runFault()
						}
					}))
					runFault()
				})
				require.True(t, hasSecondFault.Load())
				require.Less(t, sentBytes, uint64(apiv1.MaxBudgetBytes))
			})
		})
	}
}

// The agent cancels its uploads at a disconnect, and repeats them once it has compared its consent in a later session.
func TestCancelledUploadResumesOnItsNodeAfterASecondFault(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		_, mix := startMix(t, 3, 2, resumedDeltaBytes)
		studio := mix.cohort[0]
		ctx, cancel := context.WithCancel(mix.cluster.ctx)
		defer cancel()
		var writtenBytes atomic.Int64
		var hasFaulted atomic.Bool
		studio.link.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, sizeBytes int) {
			if isWrite && writtenBytes.Add(int64(sizeBytes)) > faultOffsetBytes && !hasFaulted.Swap(true) {
				conn.isSilent.Store(true)
				time.AfterFunc(100*time.Millisecond, func() {
					cancel()
					studio.link.cutConnections()
				})
			}
		}))
		header, payload := mix.newDelta(1, 0)
		sentBefore := studio.getSentBytes()
		require.ErrorIs(t, studio.UploadDelta(ctx, header, payload), context.Canceled)
		// The client reconnects within each simulated second.
		time.Sleep(time.Second)
		studio.link.cutConnections()
		time.Sleep(time.Second)
		require.NoError(t, studio.UploadDelta(mix.cluster.ctx, header, payload))
		require.Less(t, studio.getSentBytes()-sentBefore, apiv1.MaxBudgetBytes)
	})
}

func TestUploadStaysUnderTheBudgetWhenItsNodeIsLost(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 3, 2, resumedDeltaBytes)
		lost, studio := cluster.findNode(false), mix.cohort[0]
		studio.moveToNode(lost)
		var violation error
		if sentBytes := measureUploadWithFault(t, mix, studio.Client, studio.link, lost.stop); sentBytes >= apiv1.MaxBudgetBytes {
			violation = fmt.Errorf("the round's upload took %d bytes, expected fewer than %d", sentBytes, apiv1.MaxBudgetBytes)
		}
		knownbug.ExpectFailure(t, "K6", violation)
	})
}

func TestCompleteBodyIsSentOnceIfTheLogIsOverloaded(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 1, 2, resumedDeltaBytes)
		var refusalCount atomic.Int64
		cluster.nodes[0].rejectProposal.Store(new(func(encoded []byte) error {
			command := new(statepb.Command)
			if proto.Unmarshal(encoded, command) == nil && command.GetUpload() != nil && refusalCount.Add(1) <= 2 {
				return replica.ErrOverloaded
			}
			return nil
		}))
		sentBytes := mix.cohort[0].getSentBytes()
		mix.runRounds(1, 1)
		mix.requireFullRounds(1)
		require.EqualValues(t, 4, refusalCount.Load(), "2 refused and 2 accepted proposals")
		require.Less(t, mix.cohort[0].getSentBytes()-sentBytes, apiv1.MaxBudgetBytes)
		require.Less(t, mix.cohort[1].getSentBytes(), apiv1.MaxBudgetBytes)
		cluster.checkHistory()
	})
}

func TestEveryInterruptedBodyOfAStudioResumes(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		const mixCount, partBytes = 15, 50_000
		cluster, first := startMix(t, 1, 2, largeDeltaBytes)
		service := first.cohort[0].newRawClient(cluster.nodes[0])
		offerDelta := func(mix *testMix) (stream *rawUpload, rest []byte) {
			header, payload := mix.newDelta(1, 0)
			stream = service.UploadDelta(cluster.ctx)
			require.NoError(t, stream.Send(&apiv1.UploadDeltaRequest{Offer: newOffer(header, payload, 1), CanResume: true}))
			response, err := stream.Receive()
			require.NoError(t, err)
			require.True(t, response.GetIsBodyRequested(), "response: %v", response)
			return stream, payload[response.GetOffsetBytes():]
		}
		mixes, streams := []*testMix{first}, []*rawUpload{}
		for len(mixes) < mixCount {
			mixes = append(mixes, cluster.createMix(first.layout, 0, first.cohort...))
		}
		for _, mix := range mixes {
			stream, rest := offerDelta(mix)
			require.NoError(t, stream.Send(&apiv1.UploadDeltaRequest{Chunk: rest[:partBytes]}))
			streams = append(streams, stream)
		}
		for _, stream := range streams {
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_BODY_TIMEOUT, receiveResult(t, stream))
			_ = stream.CloseRequest()
		}
		for _, mix := range mixes {
			stream, rest := offerDelta(mix)
			_, payload := mix.newDelta(1, 0)
			require.Equal(t, partBytes, len(payload)-len(rest), "offset_bytes")
			sendBody(stream, rest)
			require.NoError(t, receiveResult(t, stream))
		}
	})
}

// The state machine refuses the same deltas, but only after they have entered the log.
func TestPromise4DeltaOverTheBudgetIsNeverProposed(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, valid := startMix(t, 1, 2, deltaBytes)
		_, payload := valid.newDelta(1, 0)
		header, _ := cluster.createMix(valid.layout, len(payload), valid.cohort...).newDelta(1, 0)
		cluster.nodes[0].interceptProposal.Store(new(func(encoded []byte) error {
			command := new(statepb.Command)
			if proto.Unmarshal(encoded, command) == nil && (command.GetUpload() != nil || command.GetClaim() != nil) {
				t.Errorf("the node proposed a command for a delta of %d bytes, which is the mix's budget", len(payload))
			}
			return nil
		}))
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET, valid.cohort[0].UploadDelta(cluster.ctx, header, payload))
	})
}

// An outage that ends as the client gives up its connection looks like a silent node, because another node answers promptly.
func TestUploadResumesAfterAnOutageThatEndsAtTheSilenceTimeout(t *testing.T) {
	for _, isSubscribed := range []bool{true, false} {
		t.Run(fmt.Sprintf("subscribed %t", isSubscribed), func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				_, mix := startMix(t, 3, 2, resumedDeltaBytes)
				uploader, link := mix.cohort[0].Client, mix.cohort[0].link
				if !isSubscribed {
					uploader, link = startWorkstation(mix, 0)
				}
				sentBytes := measureUploadWithFault(t, mix, uploader, link, func() {
					link.setPartition(true)
					time.Sleep(time.Second)
					link.endPartition()
				})
				require.Less(t, sentBytes, uint64(apiv1.MaxBudgetBytes))
			})
		})
	}
}

func TestUploadLeavesASilentNode(t *testing.T) {
	// A handshake has fewer than maxHandshakeBytes, and a chunk of the body has more.
	const maxHandshakeBytes = 8000
	// maxFailoverDuration covers the silence timeout of 1.5 s and the commits, but not the timeout of a dial.
	const maxFailoverDuration = 2500 * time.Millisecond
	for name, test := range map[string]struct {
		completesHandshakes bool
		stalledBodyCount    int64
	}{
		"that completes no handshake": {false, 1},
		"that stalls every body":      {true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				cluster, mix := startMix(t, 3, 2, largeDeltaBytes)
				silent, studio := cluster.findNode(false), mix.cohort[0]
				studio.moveToNode(silent)
				time.Sleep(3 * time.Second) // A connection of this age makes the client forget the dials that moveToNode refused.
				var stalledBodyCount atomic.Int64
				studio.link.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, sizeBytes int) {
					switch {
					case !isWrite || conn.RemoteAddr().String() != silent.peer.ClientAddress:
					case sizeBytes > maxHandshakeBytes && !conn.isSilent.Swap(true):
						stalledBodyCount.Add(1)
					case !test.completesHandshakes && stalledBodyCount.Load() > 0:
						conn.isSilent.Store(true)
					}
				}))
				startTime := time.Now()
				require.NoError(t, mix.uploadDelta(0, 1))
				t.Logf("the upload took %v", time.Since(startTime))
				require.Equal(t, test.stalledBodyCount, stalledBodyCount.Load())
				require.Less(t, time.Since(startTime), time.Duration(test.stalledBodyCount)*maxFailoverDuration)
			})
		})
	}
}
