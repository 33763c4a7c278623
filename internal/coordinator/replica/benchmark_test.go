package replica

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// BenchmarkPropose writes through all three nodes, closed loop. As with deltas, a value is deleted soon after it was
// written: one operation is a write plus the deletion of an earlier one.
func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct{ valueBytes, concurrency int }{{1 << 10, 1}, {1 << 10, 1024}, {16 << 10, 256}, {390_000, 48}} {
		b.Run(fmt.Sprintf("bytes=%d/concurrency=%d", load.valueBytes, load.concurrency), func(b *testing.B) {
			cluster := newTestCluster(b, 3)
			cluster.retention = defaultRetention
			cluster.bootstrapNodes()
			latencies := make([]time.Duration, b.N)
			var nextKey atomic.Int64
			var clients sync.WaitGroup
			b.SetBytes(int64(load.valueBytes))
			b.ResetTimer()
			for i := range load.concurrency {
				node := cluster.nodes[i%len(cluster.nodes)]
				clients.Go(func() {
					for key := nextKey.Add(1) - 1; key < int64(b.N); key = nextKey.Add(1) - 1 {
						command, startTime := buildCommand(uint64(key), load.valueBytes), time.Now()
						if _, err := node.Propose(cluster.ctx, command); err != nil {
							b.Error(err)
							return
						}
						latencies[key] = time.Since(startTime)
						_ = node.ProposeAsync(buildCommand(uint64(key), 0), func(any, error) {})
					}
				})
			}
			clients.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkFailover measures the time from the leader's failure until a follower's proposal returns.
func BenchmarkFailover(b *testing.B) {
	b.Run("kill", func(b *testing.B) {
		measureFailover(b, func(cluster *testCluster, leader *testNode) func() {
			cluster.killNode(leader)
			return func() { cluster.startNode(leader) }
		})
	})
	b.Run("pause", func(b *testing.B) {
		measureFailover(b, func(_ *testCluster, leader *testNode) func() {
			paused, resumed := make(chan struct{}), make(chan struct{})
			leader.driver.Load().postInput(func(*protocol.Core) { close(paused); <-resumed })
			<-paused
			return func() { close(resumed) }
		})
	})
}

func measureFailover(b *testing.B, startFault func(*testCluster, *testNode) (endFault func())) {
	cluster := startTestCluster(b, 3)
	var durations []time.Duration
	for b.Loop() {
		time.Sleep(500 * time.Millisecond) // The cluster settles after the previous fault.
		leader, followers := cluster.findRoles()
		startTime := time.Now()
		endFault := startFault(cluster, leader)
		_, err := followers[len(durations)%2].Propose(cluster.ctx, buildCommand(0, 1))
		require.NoError(b, err)
		durations = append(durations, time.Since(startTime))
		endFault()
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
}
