package sim_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	largeDeltaBytes  = 390_000
	workstationCount = 15
)

var shapedLink = shaper.Link{UplinkKbps: 1000, DownlinkKbps: 8000, RoundTrip: 80 * time.Millisecond}

// TestLoadWorkstationsUploadAtOnce uploads from 600 connections at once. With 1 mix per studio, its 15 workstations
// send 3 different deltas for one round. With 15, every connection sends a body, and versions accumulate.
func TestLoadWorkstationsUploadAtOnce(t *testing.T) {
	for _, test := range []struct {
		name                       string
		link                       shaper.Link
		mixesPerStudio, roundCount int
	}{
		{"conflicts-unshaped", shaper.Link{}, 1, 5},
		{"conflicts-shaped", shapedLink, 1, 5},
		{"bodies-unshaped", shaper.Link{}, workstationCount, 12},
		{"bodies-shaped", shapedLink, workstationCount, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := startLoadCluster(t, largeDeltaBytes, 100)
			cluster.connectStudios(workstationCount, test.link)
			mixes := cluster.createMixes(test.mixesPerStudio * loadStudioCount / loadCohortSize)
			for round := 1; round <= test.roundCount; round++ {
				overheads := cluster.uploadFromEveryWorkstation(mixes, round)
				slices.Sort(overheads)
				median, largest := overheads[len(overheads)/2]/test.mixesPerStudio, slices.Max(overheads)/test.mixesPerStudio
				t.Logf("round %d: uplink bytes beyond the delta, per studio and mix: median %d, largest %d", round, median, largest)
				assert.Less(t, largeDeltaBytes+largest, apiv1.MaxBudgetBytes)
			}
			cluster.requireBoundedMemory()
		})
	}
}

// uploadFromEveryWorkstation requires an acknowledgement for exactly the deltas in the receipts, and a conflict for
// all others. It returns, by studio, the bytes that the uplink carried beyond the accepted deltas.
func (c *loadCluster) uploadFromEveryWorkstation(mixes []uint64, round int) []int {
	const cohortCount, variantCount = loadStudioCount / loadCohortSize, 3
	type upload struct {
		header  *apiv1.DeltaHeader
		payload []byte
		err     error
	}
	uploads, overheads := make([]upload, loadStudioCount*workstationCount), make([]int, loadStudioCount)
	for i := range uploads {
		studioIndex, workstationIndex := i/workstationCount, i%workstationCount
		mix := mixes[(workstationIndex*cohortCount+studioIndex/loadCohortSize)%len(mixes)]
		uploads[i].header, uploads[i].payload = c.newDelta(mix, uint32(round), studioIndex*variantCount+workstationIndex%variantCount)
	}
	for i, studio := range c.studios {
		overheads[i] -= int(studio.host.Uplink.GetByteCount())
	}
	c.runConcurrently(len(uploads), func(ctx context.Context, i int) error {
		uploads[i].err = c.studios[i/workstationCount].workstations[i%workstationCount].UploadDelta(ctx, uploads[i].header, uploads[i].payload)
		return nil
	})
	for i, studio := range c.studios {
		overheads[i] += int(studio.host.Uplink.GetByteCount())
	}
	receipts, isCounted := map[uint64]*apiv1.Receipt{}, map[string]bool{}
	for _, mix := range mixes {
		receipts[mix] = c.listFullReceipts(mix, round)[round-1]
	}
	for i, sent := range uploads {
		digest := receipts[sent.header.GetMix()].GetContributions()[i/workstationCount%loadCohortSize].GetDigest()
		if !bytes.Equal(digest, model.Digest(sent.payload)) {
			require.Equal(c.t, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, apiv1.FindRefusal(sent.err).GetCode(), "error: %v", sent.err)
			continue
		}
		require.NoError(c.t, sent.err)
		if !isCounted[string(digest)] {
			isCounted[string(digest)] = true
			overheads[i/workstationCount] -= len(sent.payload)
		}
	}
	require.Len(c.t, isCounted, len(mixes)*loadCohortSize)
	return overheads
}

// TestLoadAgentStaysUnderTheBudgetOnItsLink counts everything that real agents send, from the TLS handshake on.
func TestLoadAgentStaysUnderTheBudgetOnItsLink(t *testing.T) {
	if !*isFullScale {
		t.Skip("needs -full-scale")
	}
	report, output, err := runSimulation(t, t.TempDir(), "", "--synthetic-delta-bytes", fmt.Sprint(largeDeltaBytes))
	require.NoError(t, err, output)
	for _, studio := range report.Studios {
		// A studio may skip rounds, so they are counted from its accepted bytes.
		roundCount := (uint64(studio.AcceptedDeltaBytes) + largeDeltaBytes/2) / largeDeltaBytes
		overhead := (studio.UplinkBytes - uint64(studio.AcceptedDeltaBytes)) / roundCount
		t.Logf("%s: %d uplink bytes beyond the delta, per round", studio.ID, overhead)
		require.Less(t, largeDeltaBytes+overhead, uint64(apiv1.MaxBudgetBytes))
	}
}

// TestLoadDiskAndMemoryAreFlat commits 100,000 rounds over 100 live mixes. Compaction and garbage collection make
// both measures oscillate, so it compares the peaks of the second and the last quarter of the run.
func TestLoadDiskAndMemoryAreFlat(t *testing.T) {
	const deltaBytes, mixCount, roundCount, sampleCount, maxGrowth = 16_000, 100, 1000, 200, 1.25
	cluster := startLoadCluster(t, deltaBytes, roundCount+1)
	cluster.connectStudios(1, shaper.Link{})
	mixes := cluster.createMixes(mixCount)
	samples := map[string][]float64{}
	for round := uint32(1); round <= roundCount; round++ {
		cluster.runConcurrently(mixCount*loadCohortSize, func(ctx context.Context, i int) error {
			header, payload := cluster.newDelta(mixes[i/loadCohortSize], round, i%loadCohortSize)
			return cluster.getCohort(i / loadCohortSize)[i%loadCohortSize].workstations[0].UploadDelta(ctx, header, payload)
		})
		if round%(roundCount/sampleCount) == 0 {
			metrics := cluster.Admin.ReadNodeMetrics(t.Context())
			for _, node := range cluster.Nodes {
				samples[node.Name+" disk"] = append(samples[node.Name+" disk"], float64(node.MeasureDiskBytes()))
				samples[node.Name+" RSS"] = append(samples[node.Name+" RSS"], metrics[node.Name]["process_resident_memory_bytes"])
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		var peaksMiB []float64
		for quarter := range slices.Chunk(samples[name], sampleCount/4) {
			peaksMiB = append(peaksMiB, slices.Max(quarter)/(1<<20))
		}
		t.Logf("%s: peak MiB by quarter %.0f", name, peaksMiB)
		assert.Less(t, peaksMiB[3], maxGrowth*peaksMiB[1], name)
	}
	for _, mix := range mixes {
		cluster.listFullReceipts(mix, roundCount)
	}
	t.Logf("a receipt has %d bytes", proto.Size(cluster.listFullReceipts(mixes[0], roundCount)[roundCount-1]))
	cluster.requireBoundedMemory()
}
