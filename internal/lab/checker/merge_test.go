package checker

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestMergedUpdateGivesTheWeightsOfEveryMemberAndOfTheChecker(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		manifest, weightCount := drawManifest(t)
		manifest.MomentumPermille = rapid.SampledFrom([]uint32{0, 700}).Draw(t, "momentum")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		drawValues := func() []float32 {
			values, scale := make([]float32, weightCount), math.Pow(10, 2*random.Float64()-4.5)
			for i := range values {
				values[i] = float32(scale * random.NormFloat64())
			}
			return values
		}
		decodeValues := func(payload []byte) ([]decodedTensor, tensorValues) {
			decoded, err := decodePayload(payload, manifest.GetTensors())
			require.NoError(t, err)
			values := tensorValues{}
			values.addTensors(manifest.GetTensors(), decoded)
			return decoded, values
		}
		definition, err := model.NewModel(manifest, drawValues(), nil)
		require.NoError(t, err)
		layout, err := model.NewLayout(definition)
		require.NoError(t, err)
		spec := &apiv1.MixSpec{GenesisHash: model.Digest(nil)}
		following, skipping, averager := layout.NewWeights(spec), layout.NewWeights(spec), layout.NewAverager(apiv1.MaxBudgetBytes)
		recomputed, checkpoint := &mixWeights{}, &apiv1.Checkpoint{}
		_, recomputed.shared = decodeValues(definition.GetInitialShared())
		var update []decodedTensor
		for number := uint32(1); number <= layout.GetRoundCount(); number++ {
			delta, err := layout.EncodeDelta(0, make([]float32, weightCount), drawValues(), apiv1.MaxBudgetBytes)
			require.NoError(t, err)
			encoded, _, err := averager.AverageRound([][]byte{delta})
			require.NoError(t, err)
			receipt := &apiv1.Receipt{Version: number, Phase: layout.FindPhase(number - 1), UpdateDigest: model.Digest(encoded)}
			if number < layout.GetRoundCount() {
				checkpoint.SkippedReceipts = append(checkpoint.SkippedReceipts, receipt)
			} else {
				checkpoint.MergedUpdate, err = following.ComputeMergedUpdate(encoded)
				require.NoError(t, err)
				checkpoint.Receipt, receipt.MergedUpdateDigest = receipt, model.Digest(checkpoint.MergedUpdate)
			}
			receipt.Hash = model.HashReceipt(following.GetHash(), receipt)
			require.NoError(t, following.ApplyVersion(&apiv1.Version{Receipt: receipt, Update: encoded}))
			if update, _ = decodeValues(encoded); isFirstOfPhase(manifest, number) {
				recomputed.velocity = tensorValues{}
			}
			recomputed.addUpdate(manifest.GetTensors(), update, int64(manifest.GetMomentumPermille()))
		}
		require.NoError(t, model.VerifyMergedCheckpoint(0, spec.GetGenesisHash(), checkpoint))
		require.NoError(t, skipping.LoadCheckpoint(checkpoint))
		require.Equal(t, following.EncodeCheckpoint().GetShared(), skipping.EncodeCheckpoint().GetShared())
		_, initial := decodeValues(definition.GetInitialShared())
		recomputed.roundChanges(manifest.GetTensors(), update, initial)
		_, actual := decodeValues(skipping.EncodeCheckpoint().GetShared())
		require.Equal(t, recomputed.shared, actual)

		forked := checkpoint.CloneVT()
		forked.SkippedReceipts[random.IntN(len(forked.SkippedReceipts))].Round++
		require.ErrorContains(t, model.VerifyMergedCheckpoint(0, spec.GetGenesisHash(), forked), "has hash")
		checkpoint.MergedUpdate[random.IntN(len(checkpoint.MergedUpdate))]++
		require.ErrorContains(t, model.VerifyMergedCheckpoint(0, spec.GetGenesisHash(), checkpoint), "has digest")
		require.ErrorContains(t, layout.NewWeights(spec).LoadCheckpoint(checkpoint), "has digest")
	})
}
