package mirror

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// BenchmarkReconnection changes one record in a home with ten ledger entries per mix, and then connects. The stores are in memory.
func BenchmarkReconnection(b *testing.B) {
	for _, mixCount := range []uint64{100, 10_000, 100_000} {
		b.Run(fmt.Sprint(mixCount), func(b *testing.B) {
			agent, standby := newTestHome(b, true), newTestHome(b, false)
			for index := range mixCount {
				require.NoError(b, agent.store.PutMix(newMixRecord(fmt.Sprint(index), store.FirstLocalMix+index)))
			}
			for id := range 10 * mixCount {
				require.NoError(b, agent.store.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: time.Now().UnixMilli(), Digest: make([]byte, 32)}, id))
			}
			require.NoError(b, agent.store.Sync())
			startTime := time.Now()
			synchronizeHomes(agent, standby)
			copyDuration, sizeBytes := time.Since(startTime), synchronizeHomes(agent, standby)
			for b.Loop() {
				agent.putSetting("key", "value")
				sizeBytes = synchronizeHomes(agent, standby)
			}
			b.ReportMetric(float64(sizeBytes), "bytes")
			b.ReportMetric(copyDuration.Seconds(), "first-copy-s")
		})
	}
}
