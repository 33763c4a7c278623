package model

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const testFractionBits = 20

func newTestTensor(name string, kind apiv1.TensorKind, stepPermille uint32, shape ...uint32) *apiv1.Tensor {
	return &apiv1.Tensor{
		Name: name, Shape: shape, Kind: kind, FractionBits: testFractionBits, MaxDeltaNorm: MaxDeltaNorm,
		QuantizerStepPermille: stepPermille,
	}
}

// newTestManifest returns a manifest with the sizes of the built-in model. Phase 1 trains only a part of the trunk.
func newTestManifest() *apiv1.Manifest {
	const averaged = apiv1.TensorKind_TENSOR_KIND_AVERAGED
	return &apiv1.Manifest{
		Name: "test",
		Tensors: []*apiv1.Tensor{
			newTestTensor("first.weight", averaged, 2000, 16, 1, 3, 3), newTestTensor("first.bias", averaged, 2000, 16),
			newTestTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, 100, 256),
			newTestTensor("second.weight", averaged, 2000, 16, 16, 3, 3), newTestTensor("second.bias", averaged, 2000, 16),
		},
		Phases: []*apiv1.Phase{
			{RoundCount: 2, Tensors: []string{"first.weight", "first.bias", "second.weight", "second.bias"}},
			{RoundCount: 1, Tensors: []string{"second.bias"}},
			{RoundCount: 1, Tensors: []string{"head"}},
		},
		RoundTimeoutMs: 1000,
	}
}

// newZeroLayout returns the layout of manifest with initial weights of 0.
func newZeroLayout(t require.TestingT, manifest *apiv1.Manifest) *Layout {
	indexed, err := indexManifest(manifest)
	require.NoError(t, err)
	model, err := NewModel(manifest, make([]float32, indexed.shared.vectorSize), make([]float32, indexed.row.vectorSize))
	require.NoError(t, err)
	layout, err := NewLayout(model)
	require.NoError(t, err)
	return layout
}

// newFlatLayout returns a layout with one averaged tensor.
func newFlatLayout(t require.TestingT, size int, stepPermille uint32) *Layout {
	return newZeroLayout(t, &apiv1.Manifest{
		Name:    "flat",
		Tensors: []*apiv1.Tensor{newTestTensor("weight", apiv1.TensorKind_TENSOR_KIND_AVERAGED, stepPermille, uint32(size))},
		Phases:  []*apiv1.Phase{{RoundCount: 100, Tensors: []string{"weight"}}}, RoundTimeoutMs: 1000,
	})
}

func generateNormalValues(size int, deviation float64, seed uint64) []float32 {
	random := rand.New(rand.NewPCG(seed, 0))
	values := make([]float32, size)
	for i := range values {
		values[i] = float32(random.NormFloat64() * deviation)
	}
	return values
}

func TestInvalidManifestIsRefusedWithItsCause(t *testing.T) {
	for expected, alter := range map[string]func(*apiv1.Manifest){
		`name "../x" must be`:          func(m *apiv1.Manifest) { m.Name = "../x" },
		"round_timeout_ms is 0":        func(m *apiv1.Manifest) { m.RoundTimeoutMs = 0 },
		"the phase count is 0":         func(m *apiv1.Manifest) { m.Phases = nil },
		"the name must be":             func(m *apiv1.Manifest) { m.Tensors[0] = nil },
		`"first.bias" is listed twice`: func(m *apiv1.Manifest) { m.Tensors[0].Name = "first.bias" },
		"kind TENSOR_KIND_UNSPECIFIED": func(m *apiv1.Manifest) { m.Tensors[0].Kind = 0 },
		"dimension of 0":               func(m *apiv1.Manifest) { m.Tensors[0].Shape[1] = 0 },
		"the rank is 9":                func(m *apiv1.Manifest) { m.Tensors[0].Shape = []uint32{1, 1, 1, 1, 1, 1, 1, 1, 1} },
		"fraction_bits is 29":          func(m *apiv1.Manifest) { m.Tensors[0].FractionBits = 29 },
		"max_delta_norm is 134217729":  func(m *apiv1.Manifest) { m.Tensors[0].MaxDeltaNorm++ },
		"quantizer_step_permille is 0": func(m *apiv1.Manifest) { m.Tensors[0].QuantizerStepPermille = 0 },
		"cannot fit the budget":        func(m *apiv1.Manifest) { m.Tensors[0].Shape = []uint32{1 << 16, 1 << 16, 1 << 16, 1 << 16} },
		"and the budget is 400000":     func(m *apiv1.Manifest) { m.Tensors[0].Shape = []uint32{26_000_000} },
		"phase 1: round_count is 0":    func(m *apiv1.Manifest) { m.Phases[1].RoundCount = 0 },
		"is not in the manifest":       func(m *apiv1.Manifest) { m.Phases[0].Tensors[0] = "other" },
		"phase 0: tensor":              func(m *apiv1.Manifest) { m.Phases[0].Tensors[0] = "second.bias" },
		"differ in kind":               func(m *apiv1.Manifest) { m.Phases[2].Tensors = []string{"head", "first.bias"} },
		"only the last phase":          func(m *apiv1.Manifest) { m.Phases[1].Tensors = []string{"head"} },
	} {
		manifest := newTestManifest()
		alter(manifest)
		_, err := NewLayout(&apiv1.Model{Manifest: manifest})
		require.ErrorContains(t, err, expected)
	}
	_, err := NewLayout(nil)
	require.ErrorContains(t, err, `name "" must be`)
	_, err = NewLayout(&apiv1.Model{Manifest: newTestManifest()})
	require.ErrorContains(t, err, "initial_shared: the payload is truncated")
}

func TestNormalizationBuffersAreRefused(t *testing.T) {
	for _, name := range []string{
		"bn1.running_mean", "model.2.running_var", "bn.num_batches_tracked", "batch_normalization/moving_variance:0", "RunningMean",
		"batch_stats/norm/mean", "bn._variance",
	} {
		manifest := newTestManifest()
		manifest.Tensors[0].Name = name
		require.ErrorContains(t, validateManifest(manifest), "normalization buffer", name)
	}
}

func TestNewModelRefusesUnrepresentableWeights(t *testing.T) {
	_, err := NewModel(newTestManifest(), make([]float32, 3), make([]float32, 256))
	require.ErrorContains(t, err, "got 3 values, expected 2480")
	for _, value := range []float64{math.NaN(), math.Inf(-1), 1025} {
		row := make([]float32, 256)
		row[5] = float32(value)
		_, err = NewModel(newTestManifest(), make([]float32, 2480), row)
		require.ErrorContains(t, err, "at index 5, and fraction_bits 20 allows finite magnitudes up to 1024")
	}
}

func TestLayoutFollowsThePlan(t *testing.T) {
	layout := newZeroLayout(t, newTestManifest())
	require.EqualValues(t, 4, layout.GetRoundCount())
	require.True(t, layout.HasRows())
	require.False(t, newFlatLayout(t, 1, 1).HasRows())
	for baseVersion, phase := range []uint32{0, 0, 1, 2, 2} {
		require.Equal(t, phase, layout.FindPhase(uint32(baseVersion)))
		require.Equal(t, phase == 2, layout.IsPerMember(phase))
	}
	require.NoError(t, layout.CheckBudget(54))
	require.ErrorContains(t, layout.CheckBudget(53), "needs a budget of at least 54 bytes")
}
