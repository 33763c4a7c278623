package server_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
)

// slowestLink is the worst link of the peak scenario.
var slowestLink = shaper.Link{UplinkKbps: 1000, DownlinkKbps: 4000, RoundTrip: 200 * time.Millisecond}

// shapedStudio is a subscribed client behind slowestLink and a CONNECT proxy.
type shapedStudio struct {
	*testStudio
	nodeHosts map[*testNode]*shaper.Host
}

// connectShaped replaces the studio's client with one that has connected to node.
func (s *testStudio) connectShaped(node *testNode) shapedStudio {
	cluster, network, nodeHosts := s.cluster, shaper.NewNetwork(), map[*testNode]*shaper.Host{}
	for _, node := range cluster.nodes {
		nodeHosts[node] = shaper.NewHost(shaper.Link{})
		network.Destinations[node.peer.ClientAddress] = nodeHosts[node]
	}
	proxyURL, err := network.StartProxy(cluster.ctx, shaper.NewHost(slowestLink))
	require.NoError(cluster.t, err)
	dial, err := client.NewDialer(proxyURL)
	require.NoError(cluster.t, err)
	count := s.getSynchronizationCount()
	s.startClient(client.Config{Addresses: []string{node.peer.ClientAddress}, Dial: dial})
	cluster.waitUntil(func() bool { return s.getSynchronizationCount() > count })
	return shapedStudio{s, nodeHosts}
}

// BenchmarkFailover reports the longest time from a fault of the studio's node to the acknowledgement of an upload.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"crash", "silence", "peer-partition"} {
		for _, role := range []string{"leader", "follower"} {
			b.Run(fault+"/"+role, func(b *testing.B) {
				var durations []time.Duration
				for b.Loop() {
					durations = append(durations, measureFailover(b, fault, role == "leader"))
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(slices.Min(durations).Seconds(), "min-s")
				b.ReportMetric(slices.Max(durations).Seconds(), "max-s")
			})
		}
	}
}

func measureFailover(b *testing.B, fault string, isLeader bool) time.Duration {
	cluster := startCluster(b, 3)
	studios, node := cluster.startStudios(2), cluster.findNode(isLeader)
	mix := cluster.createMix(cluster.registerModel(smallDeltaBytes), 0, studios...)
	host := studios[0].connectShaped(node).nodeHosts[node]
	time.Sleep(rand.N(time.Second))
	startTime := time.Now()
	switch fault {
	case "crash":
		go node.stop()
	case "silence":
		host.Uplink.Block()
		host.Downlink.Block()
		fallthrough
	default:
		node.peerLink.setPartition(true)
	}
	require.NoError(b, mix.uploadDelta(0, 1))
	return time.Since(startTime)
}

// BenchmarkShapedUplink reports how much of a 1 Mbps uplink's capacity and of its bytes are accepted deltas.
func BenchmarkShapedUplink(b *testing.B) {
	const mixCount = 8
	for _, deltaBytes := range []int{40_000, 390_000} {
		b.Run(fmt.Sprint(deltaBytes), func(b *testing.B) {
			cluster := startCluster(b, 3)
			studios, layout := cluster.startStudios(2), cluster.registerModel(deltaBytes)
			var mixes []*testMix
			for range mixCount {
				mixes = append(mixes, cluster.createMix(layout, 0, studios...))
			}
			studio := studios[0].connectShaped(cluster.findNode(false))
			initialBytes, round := studio.getSentBytes(), uint32(0)
			for b.Loop() {
				round++
				runConcurrently(mixes, func(mix *testMix) { mix.runRounds(round, round) })
			}
			acceptedBytes := float64(cluster.getStudioRecord(studio.id).GetAcceptedDeltaBytes())
			b.ReportMetric(100*acceptedBytes/float64(studio.getSentBytes()-initialBytes), "%-of-bytes")
			b.ReportMetric(100*acceptedBytes/b.Elapsed().Seconds()/(slowestLink.UplinkKbps*125), "%-of-capacity")
		})
	}
}

// BenchmarkUplinkOverhead reports the bytes on the wire beyond the payload.
func BenchmarkUplinkOverhead(b *testing.B) {
	cluster := startCluster(b, 1)
	studios, layout := cluster.startStudios(2), cluster.registerModel(smallDeltaBytes)
	connectionBytes, overheadBytes := studios[1].getSentBytes(), 0
	for b.Loop() {
		mix := cluster.createMix(layout, 0, studios...)
		overheadBytes -= studios[1].getSentBytes()
		mix.runRounds(1, 12)
		overheadBytes += studios[1].getSentBytes()
	}
	overheadBytes -= int(cluster.getStudioRecord(studios[1].id).GetAcceptedDeltaBytes())
	idleBytes := studios[1].getSentBytes()
	time.Sleep(10 * time.Second)
	b.ReportMetric(float64(connectionBytes), "B/connection")
	b.ReportMetric(float64(overheadBytes)/float64(12*b.N), "B/upload")
	b.ReportMetric(float64(studios[1].getSentBytes()-idleBytes)/10, "idle-B/s")
}

func runConcurrently[Item any](items []Item, run func(Item)) {
	var goroutines sync.WaitGroup
	for _, item := range items {
		goroutines.Go(func() { run(item) })
	}
	goroutines.Wait()
}

// BenchmarkSmallUploads runs three nodes and 40 subscribed studios with 2,000 mixes in one process.
func BenchmarkSmallUploads(b *testing.B) {
	const studioCount, mixCount, cohortSize = 40, 2000, 4
	cluster := startCluster(b, 3)
	studios := cluster.startStudios(studioCount)
	layout := cluster.registerModel(1000, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1000 })
	for _, studio := range studios {
		studio.startClient(client.Config{})
	}
	mixes := make([]*testMix, mixCount)
	for i := range mixes {
		var cohort []*testStudio
		for j := range cohortSize {
			cohort = append(cohort, studios[(i+j*(1+i%7))%studioCount])
		}
		mixes[i] = cluster.createMix(layout, 0, cohort...)
	}
	const roundCount = 10
	round := uint32(0)
	for b.Loop() {
		runConcurrently(mixes, func(mix *testMix) { mix.runRounds(round+1, round+roundCount) })
		round += roundCount
	}
	b.ReportMetric(float64(int(round)*mixCount*cohortSize)/b.Elapsed().Seconds(), "uploads/s")
}

// BenchmarkIdleConnections reports the cost of a connection, at both of its ends together.
func BenchmarkIdleConnections(b *testing.B) {
	const studioCount, workstationCount = 20, 100
	cluster := startCluster(b, 1)
	studios := cluster.startStudios(studioCount)
	getUsage := func() (heapBytes, goroutineCount float64) {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapInuse + stats.StackInuse), float64(runtime.NumGoroutine())
	}
	initialBytes, initialCount := getUsage()
	runConcurrently(studios, func(studio *testStudio) { studio.connectWorkstations(workstationCount) })
	for b.Loop() {
		time.Sleep(time.Second)
	}
	finalBytes, finalCount := getUsage()
	b.ReportMetric((finalBytes-initialBytes)/(studioCount*workstationCount), "B/connection")
	b.ReportMetric((finalCount-initialCount)/(studioCount*workstationCount), "goroutines/connection")
}

// BenchmarkLargeUploads has 600 connections send 600 bodies of 390,000 bytes at once, each for a slot of its own.
func BenchmarkLargeUploads(b *testing.B) {
	const studioCount, workstationCount, cohortSize = 40, 15, 4
	cluster := startCluster(b, 3)
	studios, layout := cluster.startStudios(studioCount), cluster.registerModel(390_000)
	payload := loadmodel.GenerateDelta(layout, 0, 1)
	var uploads []func(round uint32) error
	for cohort := range slices.Chunk(studios, cohortSize) {
		for range workstationCount {
			mix := cluster.createMix(layout, 0, cohort...)
			for _, studio := range cohort {
				workstation := studio.connectWorkstations(1)[0]
				uploads = append(uploads, func(round uint32) error {
					return workstation.UploadDelta(cluster.ctx, &apiv1.DeltaHeader{Mix: mix.number, Round: round, BaseVersion: round - 1},
						payload)
				})
			}
		}
	}
	for _, studio := range studios {
		studio.Close()
	}
	b.SetBytes(int64(len(uploads) * len(payload)))
	for round := uint32(1); b.Loop(); round++ {
		runConcurrently(uploads, func(upload func(uint32) error) { assert.NoError(b, upload(round)) })
	}
}
