package external

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

func newTestLayout(t *testing.T) *model.Layout {
	newTensor := func(name string, kind apiv1.TensorKind, shape ...uint32) *apiv1.Tensor {
		return &apiv1.Tensor{
			Name: name, Shape: shape, Kind: kind, FractionBits: 16, MaxDeltaNorm: 1 << 24, QuantizerStepPermille: 10,
		}
	}
	definition, err := model.NewModel(&apiv1.Manifest{
		Name: "test", RoundTimeoutMs: 1000,
		Tensors: []*apiv1.Tensor{
			newTensor("head", kindPerMember, 2), newTensor("frozen", kindAveraged),
			newTensor("bias", kindPerMember), newTensor("trunk", kindAveraged, 1, 2),
		},
		Phases: []*apiv1.Phase{{RoundCount: 1, Tensors: []string{"trunk"}}, {RoundCount: 1, Tensors: []string{"head", "bias"}}},
	}, make([]float32, 3), make([]float32, 3))
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	return layout
}

func newTensor(name string, shape []int, values ...float32) model.NamedTensor {
	return model.NamedTensor{Name: name, Shape: shape, Values: values}
}

func TestGeneratorTaskHasOneRowPerMember(t *testing.T) {
	task := &apiv1.GeneratorTask{
		Shared: []float32{1, 2, 3}, Members: []*apiv1.MemberStyle{{Row: []float32{4, 5, 6}}, {Row: []float32{7, 8, 9}}},
	}
	encoded, err := encodeTask(newTestLayout(t).GetManifest(), &apiv1.TrainingTask{Generator: task})
	require.NoError(t, err)
	tensors, err := safetensors.DecodeTensors(encoded.GetTensors())
	require.NoError(t, err)
	require.Equal(t, []model.NamedTensor{
		newTensor("frozen", []int{}, 1), newTensor("trunk", []int{1, 2}, 2, 3),
		newTensor("head", []int{2, 2}, 4, 5, 7, 8), newTensor("bias", []int{2}, 6, 9),
	}, tensors)
	require.Equal(t, []float32{4, 5, 6}, task.GetMembers()[0].GetRow())
}

func TestRoundResultIsCheckedAgainstTheManifest(t *testing.T) {
	layout, trunk := newTestLayout(t), newTensor("trunk", []int{1, 2}, 20, 30)
	decodeTensors := func(phase uint32, tensors ...model.NamedTensor) ([]float32, error) {
		encoded, err := safetensors.EncodeTensors(tensors, nil)
		require.NoError(t, err)
		// Weights that bypass the tensors are ignored.
		report := &apiv1.CompleteTaskRequest{
			Tensors: encoded, Result: &apiv1.TrainingResult{Round: &apiv1.RoundResult{Weights: []float32{9, 9, 9}}},
		}
		err = decodeRoundResult(layout, &apiv1.RoundTask{Phase: phase, Shared: []float32{1, 2, 3}, Row: []float32{4, 5, 6}},
			report)
		return report.GetResult().GetRound().GetWeights(), err
	}
	weights, err := decodeTensors(0, newTensor("head", []int{2}, 4, 5), trunk)
	require.NoError(t, err)
	require.Equal(t, []float32{1, 20, 30}, weights)
	weights, err = decodeTensors(1, newTensor("bias", nil, 60), newTensor("head", []int{2}, 40, 50))
	require.NoError(t, err)
	require.Equal(t, []float32{40, 50, 60}, weights)

	for expected, tensors := range map[string][]model.NamedTensor{
		`"generator.weight" is not in the manifest`: {trunk, newTensor("generator.weight", nil, 1)},
		`"trunk" has shape [2 1], expected [1 2]`:   {newTensor("trunk", []int{2, 1}, 20, 30)},
		`"frozen" changed`:                          {trunk, newTensor("frozen", nil, 0)},
		`"bias" changed`:                            {trunk, newTensor("bias", nil, 0)},
		`lacks tensor "trunk"`:                      {newTensor("frozen", nil, 1)},
		`"trunk" is not finite at index 1`:          {newTensor("trunk", []int{1, 2}, 20, float32(math.NaN()))},
	} {
		_, err := decodeTensors(0, tensors...)
		require.ErrorContains(t, err, expected)
	}
}
