package credit

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// fakeCoordinator stores the counts of one style and day.
type fakeCoordinator struct {
	// receivedParts sums the sketches of all reports.
	receivedParts, storedParts, storedExportCount, storedMixCount, generation atomic.Uint64
	// losesResponses makes each report fail after it has taken effect.
	losesResponses atomic.Bool
}

func (c *fakeCoordinator) ReportUse(_ context.Context, uses []*apiv1.DailyUse) error {
	for _, use := range uses {
		c.receivedParts.Add(use.GetSketchSharePpm())
		c.storedParts.Store(max(c.storedParts.Load(), use.GetSketchSharePpm()))
		c.storedExportCount.Store(max(c.storedExportCount.Load(), use.GetExportCount()))
		c.storedMixCount.Store(max(c.storedMixCount.Load(), use.GetMixCount()))
	}
	if c.losesResponses.Load() {
		return io.EOF
	}
	return nil
}

func (c *fakeCoordinator) GetReportedUse(_ context.Context, uses []*apiv1.DailyUse) (reported []*apiv1.DailyUse, _ error) {
	for _, use := range uses {
		stored := use.CloneVT()
		stored.SketchSharePpm, stored.ExportCount = c.storedParts.Load(), c.storedExportCount.Load()
		reported = append(reported, stored)
	}
	return reported, nil
}

// runReporter calls use while a reporter of studio "a" runs in home.
func runReporter(t *testing.T, home string, coordinator *fakeCoordinator, use func(*Reporter)) {
	store, err := records.Open(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	reporter := NewReporter("a", store, coordinator)
	ctx, cancel := context.WithCancel(t.Context())
	defer synctest.Wait()
	defer cancel()
	go func() { assert.NoError(t, reporter.RunSaveLoop(ctx)) }()
	go func() { assert.NoError(t, reporter.RunReportLoop(ctx, coordinator.generation.Load)) }()
	use(reporter)
}

func TestTotalsAreReportedOncePerGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinator := new(fakeCoordinator)
		requireReported := func(expected uint64) {
			time.Sleep(time.Minute)
			require.Equal(t, expected, coordinator.receivedParts.Swap(0))
		}
		runReporter(t, t.TempDir(), coordinator, func(reporter *Reporter) {
			reporter.AddSketches(7, map[string]float64{"a": 0.75, "b/flats": 0.25}, 2)
			requireReported(500_000)
			reporter.AddSketches(7, map[string]float64{"b/flats": 1}, 1)
			requireReported(1_500_000)
			requireReported(0)
			coordinator.generation.Add(1)
			requireReported(1_500_000)
		})
	})
}

func TestUsesCountOnceAfterARollbackOfTheHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinator, first, second := new(fakeCoordinator), t.TempDir(), t.TempDir()
		for index, home := range []string{first, first, second, second, first} {
			coordinator.losesResponses.Store(index%2 == 0)
			runReporter(t, home, coordinator, func(reporter *Reporter) {
				reporter.AddSketches(7, map[string]float64{"b/flats": 0.5}, 2)
				require.NoError(t, reporter.AddExport(7, []*apiv1.GeneratorStyle{{Studio: "b", Style: "flats"}}))
				time.Sleep(5 * time.Minute)
			})
			require.EqualValues(t, (index+1)*apiv1.PartsPerSketch, coordinator.storedParts.Load())
			require.EqualValues(t, index+1, coordinator.storedExportCount.Load())
		}
	})
}

func TestMixThatEndsDuringAReportCountsBesideTheLostOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinator, recordCount := new(fakeCoordinator), 3
		record := &storepb.MixRecord{Mix: &apiv1.Mix{
			Spec: &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}},
			Status: &apiv1.MixStatus{
				State: apiv1.MixState_MIX_STATE_COMPLETE, EndedUnixMs: time.Now().UnixMilli(), Members: []*apiv1.MemberStatus{{}, {}},
			},
		}}
		visitMixes := func(visit func(*storepb.MixRecord) error) error {
			for range recordCount {
				assert.NoError(t, visit(record))
			}
			if recordCount == 3 {
				recordCount++
				coordinator.storedMixCount.Add(1)
			}
			return nil
		}
		coordinator.generation.Add(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, ReportMixCounts(ctx, "a", visitMixes, coordinator, coordinator.generation.Load))
		require.EqualValues(t, 4, coordinator.storedMixCount.Load())
	})
}

func TestPageSketchCountsOnceAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinator, home := new(fakeCoordinator), t.TempDir()
		for range 2 {
			runReporter(t, home, coordinator, func(reporter *Reporter) {
				for _, photo := range []string{"coat", "shirt", "coat"} {
					reporter.AddPageSketch(7, map[string]float64{"a": 0.5, "b/flats": 0.5}, 0, []byte(photo))
				}
				time.Sleep(time.Minute)
				require.EqualValues(t, apiv1.PartsPerSketch, coordinator.storedParts.Load())
			})
		}
	})
}
