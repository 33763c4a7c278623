package server_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

// The test is not parallel, because it counts the allocations of the process.
func TestResumedDownloadDoesNotEncodeTheModelForEachChunk(t *testing.T) {
	const deltaBytes = 384_000
	cluster, mix := startMix(t, 1, 2, deltaBytes)
	manifest, values := mix.layout.GetManifest().CloneVT(), make([]float32, 4*deltaBytes)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range values {
		values[i] = random.Float32()
	}
	manifest.Name = "large"
	registered, err := model.NewModel(manifest, values, values)
	require.NoError(t, err)
	cluster.proposeCommand(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}})

	service, held := mix.cohort[0].newRawClient(cluster.nodes[0]), new(apiv1.ChunkPosition)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for isLast := false; !isLast; {
		response, err := service.GetModel(cluster.ctx, connect.NewRequest(&apiv1.GetModelRequest{Name: "large", Resume: held}))
		require.NoError(t, err)
		chunk := response.Msg.GetChunk()
		require.Equal(t, held.GetOffsetBytes(), chunk.GetPosition().GetOffsetBytes())
		held, isLast = chunk.GetPosition(), chunk.GetIsLast()
		held.OffsetBytes += uint32(len(chunk.GetData()))
	}
	runtime.ReadMemStats(&after)
	require.EqualValues(t, registered.SizeVT(), held.GetOffsetBytes())
	copyCount := int(after.TotalAlloc-before.TotalAlloc) / registered.SizeVT()
	t.Logf("allocated %d times the model's %d bytes", copyCount, registered.SizeVT())
	require.Less(t, copyCount, 100)
}
