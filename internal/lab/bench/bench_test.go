package bench

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestRunChecksItsUploadsAndRemovesItsStudios(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.EnrollStudio("real")
	dial, err := client.NewDialer("")
	require.NoError(t, err)
	config := Config{
		Admin: cluster.Admin, Dial: dial, Logger: slog.New(slog.DiscardHandler),
		StudioCount: 3, WorkstationCount: 2, MixCount: 2, DeltaBytes: 200, RoundCount: 3, InflightCount: 4, Duration: time.Second,
	}
	ctx := coordinatortest.NewContext(t)
	_, err = Run(ctx, config)
	require.ErrorContains(t, err, `the cluster has studio "real"`)

	config.AllowRealStudios = true
	for _, config.UploadsPerSecond = range []float64{0, 200} {
		report, err := Run(ctx, config)
		require.NoError(t, err)
		require.Positive(t, report.Checks.AcknowledgedCount)
		require.GreaterOrEqual(t, float64(report.Checks.AcknowledgedCount), report.UploadsPerSecond)
	}
	overview, err := cluster.Admin.GetOverview(ctx)
	require.NoError(t, err)
	require.Empty(t, overview.GetLiveMixes())
	for _, studio := range overview.GetStudios() {
		require.Equal(t, studio.GetId() != "real", studio.GetIsRemoved(), studio.GetId())
	}
}

func TestEachFloodReachesTheNode(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	dial, err := client.NewDialer("")
	require.NoError(t, err)
	for _, kind := range FloodKinds {
		t.Run(kind, func(t *testing.T) {
			r := &run{Config: Config{Admin: cluster.Admin, Dial: dial, Logger: slog.New(slog.DiscardHandler), DeltaBytes: 200, RoundCount: 3,
				StudioCount: 1, FloodKind: kind}, studioPrefix: namePrefix + kind}
			ctx, cancel := context.WithCancel(coordinatortest.NewContext(t))
			require.NoError(t, r.prepareCluster(ctx, 0))
			_, err := r.enrollStudio(ctx, r.getStudioID(0))
			require.NoError(t, errors.Join(err, r.prepareFlood(ctx, 0)))
			var senders sync.WaitGroup
			senders.Go(func() { r.flood.sendRequests(ctx, time.Now()) })
			defer senders.Wait()
			defer cancel()
			coordinatortest.WaitUntil(t, "the node has served a request", func() bool { return r.flood.servedCount.Load() > 0 })
		})
	}
}

func TestEachCheckDetectsItsFault(t *testing.T) {
	synthetic, err := loadmodel.NewModel(200)
	require.NoError(t, err)
	layout, err := model.NewLayout(synthetic)
	require.NoError(t, err)
	for expected, addFault := range map[string]func(*mix, *apiv1.Receipt){
		"":                          func(*mix, *apiv1.Receipt) {},
		"is missing from":           func(ended *mix, _ *apiv1.Receipt) { ended.acknowledged[slotKey{2, 0}] = []byte{1} },
		"expected the acknowledged": func(_ *mix, receipt *apiv1.Receipt) { receipt.Contributions[1].Digest = []byte{1} },
		"the mean of its deltas":    func(_ *mix, receipt *apiv1.Receipt) { receipt.UpdateDigest = []byte{1} },
		"two hashes":                func(_ *mix, receipt *apiv1.Receipt) { receipt.Hash = []byte{1} },
	} {
		ended := &mix{isRecomputed: true, acknowledged: map[slotKey][]byte{}}
		receipt := &apiv1.Receipt{Round: 1, Version: 1}
		var deltas [][]byte
		for index := range uint32(2) {
			deltas = append(deltas, ended.generateDelta(nil, layout, 0, slotKey{1, index}))
			ended.recordAcknowledgement(slotKey{1, index}, model.Digest(deltas[index]))
			receipt.Contributions = append(receipt.Contributions,
				&apiv1.Contribution{MemberIndex: index, Digest: model.Digest(deltas[index])})
		}
		update, _, err := layout.NewAverager(apiv1.MaxBudgetBytes).AverageRound(deltas)
		require.NoError(t, err)
		receipt.UpdateDigest = model.Digest(update)
		addFault(ended, receipt)
		err = (&run{layout: layout}).checkReceipts(ended, []*apiv1.Receipt{{Version: 1}}, []*apiv1.Receipt{receipt})
		if expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestLatencyCountsFromTheScheduledTime(t *testing.T) {
	var window recorder
	startTime := time.Now().Add(-time.Minute)
	window.setWindow(startTime, time.Second)
	window.recordAcknowledgement(startTime, 1)
	report := window.buildReport(Config{}, nil, nil)
	require.Zero(t, report.UploadsPerSecond)
	require.GreaterOrEqual(t, report.Latency.P99Ms, 60_000.0)
}

func TestReportCountsTheConnectedStudios(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window recorder
		window.recordSession(1)
		window.setWindow(time.Now(), 3*time.Second)
		time.Sleep(time.Second)
		window.recordSession(-1)
		time.Sleep(time.Second)
		window.recordSession(1)
		expected := []Second{{ConnectedCount: 1}, {DisconnectCount: 1}, {ConnectedCount: 1}}
		require.Equal(t, expected, window.buildReport(Config{}, nil, nil).Seconds)
	})
}
