package server_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
)

func TestBodyIsSentOnceAlthoughARestrictionOutdatesItsOffer(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 1, 2, resumedDeltaBytes)
		studio := mix.cohort[0]
		point, err := studio.GetCommitPoint(cluster.ctx, nil)
		require.NoError(t, err)
		point, err = studio.CommitDecisions(cluster.ctx, point, &apiv1.CommitDecisionsRequest{})
		require.NoError(t, err)
		var sentBytes atomic.Int64
		isHalfSent, isCommitted := make(chan struct{}), make(chan struct{})
		uploader := cluster.newClient(client.Config{TLS: studio.tls, Dial: new(faultyLink).dialAddress, OnUploadProgress: func(_ *apiv1.DeltaHeader, sizeBytes int) {
			if total := sentBytes.Add(int64(sizeBytes)); total > resumedDeltaBytes/2 && total-int64(sizeBytes) <= resumedDeltaBytes/2 {
				close(isHalfSent)
				<-isCommitted
			}
		}})
		header, payload := mix.newDelta(1, 0)
		header.CommitPoint = point.GetToken()
		firstResult := make(chan error)
		go func() { firstResult <- uploader.UploadDelta(cluster.ctx, header.CloneVT(), payload) }()
		<-isHalfSent
		point, err = studio.CommitDecisions(cluster.ctx, point, &apiv1.CommitDecisionsRequest{WithdrawnStyles: []string{"other"}})
		require.NoError(t, err)
		time.Sleep(state.ClaimDuration / 2) // The node renews the claim.
		close(isCommitted)
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED, <-firstResult)
		header.CommitPoint = point.GetToken()
		require.NoError(t, uploader.UploadDelta(cluster.ctx, header, payload))
		require.EqualValues(t, len(payload), sentBytes.Load())
	})
}

func TestNodeDiscardsTheInterruptedBodyOfAWithdrawnDeposit(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studio := cluster.startStudios(1)[0]
		layout := cluster.registerModel(resumedDeltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1 })
		point, err := studio.GetCommitPoint(cluster.ctx, nil)
		require.NoError(t, err)
		point, err = studio.CommitDecisions(cluster.ctx, point, &apiv1.CommitDecisionsRequest{})
		require.NoError(t, err)
		delta := loadmodel.GenerateDelta(layout, 0, 0)
		payload := slices.Concat(delta, []byte("head"))
		header := &apiv1.DeltaHeader{
			CommitPoint: point.GetToken(), Deposit: &apiv1.DepositHeader{Model: layout.GetManifest().GetName(), DeltaBytes: uint32(len(delta))},
		}
		ctx, cancel := context.WithCancel(cluster.ctx)
		defer cancel()
		var sentBytes atomic.Int64
		link := new(faultyLink)
		link.uplinkBytesPerSecond.Store(100_000)
		uploader := cluster.newClient(client.Config{TLS: studio.tls, Dial: link.dialAddress, OnUploadProgress: func(_ *apiv1.DeltaHeader, sizeBytes int) {
			if sentBytes.Add(int64(sizeBytes)) > resumedDeltaBytes/2 {
				cancel()
			}
		}})
		require.ErrorIs(t, uploader.UploadDelta(ctx, header.CloneVT(), payload), context.Canceled)
		point, err = studio.CommitDecisions(cluster.ctx, point, &apiv1.CommitDecisionsRequest{WithdrawnStyles: []string{""}})
		require.NoError(t, err)
		time.Sleep(time.Minute)

		// Only a repeated offer shows what the node has kept.
		sentBytes.Store(0)
		header.CommitPoint = point.GetToken()
		require.NoError(t, uploader.UploadDelta(cluster.ctx, header, payload))
		var violation error
		if keptBytes := len(payload) - int(sentBytes.Load()); keptBytes > 0 {
			violation = fmt.Errorf("the node has %d bytes of the deposit a minute after the withdrawal, expected 0", keptBytes)
		}
		knownbug.ExpectFailure(t, "withdrawn-partial-body", violation)
	})
}
