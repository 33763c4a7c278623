package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

type observedPage struct {
	afterMix, receiptRetentionMs uint64
	mixes                        []uint64
}

type pageObserver struct {
	client.NopObserver
	pages []observedPage
}

func (o *pageObserver) ObserveMixList(afterMix uint64, mixes []uint64, _ time.Time, receiptRetentionMs uint64) {
	o.pages = append(o.pages, observedPage{afterMix, receiptRetentionMs, mixes})
}

func TestEachPageOfMixesIsObservedWithTheShortestRetentionSoFar(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
		for _, retentionMs := range []uint64{2000, 90_000} {
			cluster.proposeCommand(&statepb.Command{
				Operation: &statepb.Command_UpdateSettings{UpdateSettings: &apiv1.Settings{ReceiptRetentionMs: retentionMs}},
			})
		}
		studio, observer := mix.cohort[0], new(pageObserver)
		studio.Close()
		studio.startClient(client.Config{Dial: studio.link.dialAddress, Observer: observer})
		for _, afterMix := range []uint64{0, mix.number} {
			_, err := studio.ListMixes(cluster.ctx, afterMix)
			require.NoError(t, err)
		}
		require.Equal(t, []observedPage{{0, 2000, []uint64{mix.number}}, {mix.number, 2000, []uint64{}}}, observer.pages)
	})
}
