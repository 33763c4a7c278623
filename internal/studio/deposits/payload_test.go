package deposits

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

func TestDepositFitsEveryBudgetThatAMixMayHave(t *testing.T) {
	t.Parallel()
	const weightCount = 4000
	manifest, random := &apiv1.Manifest{Name: "model", RoundTimeoutMs: 1000}, rand.New(rand.NewPCG(1, 2))
	var weights [2][]float32
	for index, kind := range []apiv1.TensorKind{apiv1.TensorKind_TENSOR_KIND_AVERAGED, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER} {
		name := []string{"trunk", "head"}[index]
		manifest.Tensors = append(manifest.Tensors, &apiv1.Tensor{
			Name: name, Shape: []uint32{weightCount}, Kind: kind, FractionBits: 16, MaxDeltaNorm: 1 << 24, QuantizerStepPermille: 10,
		})
		manifest.Phases = append(manifest.Phases, &apiv1.Phase{RoundCount: 1, Tensors: []string{name}})
		for range weightCount {
			weights[index] = append(weights[index], float32(random.NormFloat64()))
		}
	}
	definition, err := model.NewModel(manifest, make([]float32, weightCount), make([]float32, weightCount))
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	for _, budgetBytes := range []int{apiv1.MaxBudgetBytes, 8000, 4000, 2000, 1400, layout.GetMinDepositBytes()} {
		delta, head, err := encodeDeposit(layout, training.Deposit{Trunk: weights[0], Head: weights[1]}, budgetBytes)
		require.NoError(t, err, budgetBytes)
		require.Less(t, len(delta)+len(head)+sealing.OverheadBytes, budgetBytes)
		_, err = layout.DecodeDeposit(delta)
		require.NoError(t, err)
		_, err = layout.DecodeHead(head)
		require.NoError(t, err)
	}
}
