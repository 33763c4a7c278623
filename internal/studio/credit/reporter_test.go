package credit

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestTotalsAreReportedOncePerGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := records.Open(t.TempDir(), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		var generation, reportedParts atomic.Uint64
		reporter := NewReporter("a", store, func(_ context.Context, uses []*apiv1.DailyUse) error {
			for _, use := range uses {
				reportedParts.Add(use.GetSketchSharePpm())
			}
			return nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go func() { assert.NoError(t, reporter.RunSaveLoop(ctx)) }()
		go func() { assert.NoError(t, reporter.RunReportLoop(ctx, generation.Load)) }()
		requireReported := func(expected uint64) {
			time.Sleep(time.Minute)
			require.Equal(t, expected, reportedParts.Swap(0))
		}
		reporter.AddSketches(map[string]float64{"a": 0.75, "b/flats": 0.25}, 2)
		requireReported(500_000)
		reporter.AddSketches(map[string]float64{"b/flats": 1}, 1)
		requireReported(1_500_000)
		requireReported(0)
		generation.Add(1)
		requireReported(1_500_000)
	})
}
