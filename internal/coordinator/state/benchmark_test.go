package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// BenchmarkApplyUploads applies one round of 7,500 mixes in random order. The deltas are tiny, so it measures the fixed cost
// of an upload. It reports the median batch, which other load on the machine disturbs least.
func BenchmarkApplyUploads(b *testing.B) {
	const mixCount, batchSize = 7500, 100
	f, random := newFixture(b, 1000, 0), rand.New(rand.NewPCG(1, 1))
	f.requireApplied(newRaiseLevel(4))
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: mixCount}))
	var mixes []uint64
	for range mixCount {
		mixes = append(mixes, f.createMix(studioIDs[:4]...))
	}
	var durations []time.Duration
	for b.Loop() {
		var uploads []*statepb.Command
		for _, index := range random.Perm(4 * mixCount) {
			uploads = append(uploads, f.newUpload(studioIDs[index%4], mixes[index/4], 1))
		}
		for batch := range slices.Chunk(uploads, batchSize) {
			startTime := time.Now()
			results, _, err := f.machine.Apply(f.store, batch)
			durations = append(durations, time.Since(startTime))
			require.NoError(b, err)
			require.Nil(b, results[0].Refusal)
		}
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2])/batchSize, "ns/upload")
}
