package server_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

func newLargeModel(t *testing.T) *apiv1.Model {
	template, err := loadmodel.NewModel(largeDeltaBytes)
	require.NoError(t, err)
	random, values := rand.New(rand.NewPCG(1, 1)), make([]float32, 4*largeDeltaBytes)
	for i := range values {
		values[i] = random.Float32()
	}
	registered, err := model.NewModel(template.GetManifest(), values, values)
	require.NoError(t, err)
	return registered
}

func TestLargeModelIsReplicatedOnceInSmallEntries(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	registered := newLargeModel(t)
	node, entrySizes := cluster.nodes[0], []int{}
	node.interceptProposal.Store(new(func(encoded []byte) error {
		if command, _ := state.DecodeCommand(encoded); command.GetTick() == nil && command.GetPresence() == nil {
			if entrySizes = append(entrySizes, len(encoded)); len(entrySizes) == 2 {
				return context.Canceled
			}
		}
		return nil
	}))
	command := &statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}}
	_, err := node.server.Propose(cluster.ctx, command)
	require.ErrorIs(t, err, context.Canceled)
	cluster.proposeCommand(command)
	cluster.proposeCommand(command)
	totalBytes := 0
	for _, sizeBytes := range entrySizes {
		require.Less(t, sizeBytes, 257<<10)
		totalBytes += sizeBytes
	}
	require.Less(t, totalBytes, registered.SizeVT()+1024)
	stored, err := cluster.startStudios(1)[0].GetModel(cluster.ctx, registered.GetManifest().GetName())
	require.NoError(t, err)
	require.Equal(t, registered.GetInitialRow(), stored.GetInitialRow())

	registered.Manifest.RoundTimeoutMs++
	result, err := node.server.Propose(cluster.ctx, command)
	require.NoError(t, err)
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_MODEL_EXISTS, result.Refusal.GetCode())
}

func TestLargeModelIsRefusedIfTheRevocationsChangedAfterItsCheck(t *testing.T) {
	t.Parallel()
	cluster, registered := startCluster(t, 1), newLargeModel(t)
	result, err := cluster.nodes[0].server.Propose(cluster.ctx, &statepb.Command{
		Administrator: "maria", RevocationSequence: new(uint64(7)), Operation: &statepb.Command_RegisterModel{RegisterModel: registered},
	})
	require.NoError(t, err)
	require.Contains(t, result.Refusal.GetMessage(), "a certificate was revoked")
	_, err = cluster.startStudios(1)[0].GetModel(cluster.ctx, registered.GetManifest().GetName())
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN, err)
}
