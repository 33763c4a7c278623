package model

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// simulatedMix passes deltas through the encoder, the averager and the weights of a sealed mix.
type simulatedMix struct {
	t                       require.TestingT
	layout                  *Layout
	averager                *Averager
	weights                 *Weights
	residuals               [apiv1.MaxCohortSize][]float32
	deltaBytes, updateBytes int
}

var sealedSpec = &apiv1.MixSpec{
	GenesisHash: Digest(nil), Request: &apiv1.MixRequest{HeadKey: []byte{1}, Cohort: make([]*apiv1.Share, apiv1.MaxCohortSize)},
}

func newTrunkManifest(size int, stepPermille, roundCount uint32) *apiv1.Manifest {
	return &apiv1.Manifest{
		Name: "trunk", RoundTimeoutMs: 1000,
		Tensors: []*apiv1.Tensor{
			newTestTensor("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED, stepPermille, uint32(size)),
			newTestTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, stepPermille, uint32(size)),
		},
		Phases: []*apiv1.Phase{{RoundCount: roundCount, Tensors: []string{"trunk"}}, {RoundCount: 3, Tensors: []string{"head"}}},
	}
}

func newSimulatedMix(t require.TestingT, manifest *apiv1.Manifest) *simulatedMix {
	layout := newZeroLayout(t, manifest).ResolvePlan(sealedSpec)
	return &simulatedMix{
		t: t, layout: layout, averager: layout.NewAverager(apiv1.MaxBudgetBytes), weights: layout.NewWeights(sealedSpec),
	}
}

func (m *simulatedMix) commitRound(deltas ...[]float32) *apiv1.Version {
	var payloads [][]byte
	for i, values := range deltas {
		delta, err := m.layout.EncodeDeltaWithFeedback(0, make([]float32, len(values)), values, m.residuals[i], apiv1.MaxBudgetBytes)
		require.NoError(m.t, err)
		payloads, m.residuals[i] = append(payloads, delta.Payload), delta.Residual
	}
	update, normLimit, err := m.averager.AverageRound(payloads)
	require.NoError(m.t, err)
	m.deltaBytes, m.updateBytes = m.deltaBytes+len(payloads[0]), m.updateBytes+len(update)
	receipt := &apiv1.Receipt{Version: m.weights.GetVersion() + 1, UpdateDigest: Digest(update), NormLimit: normLimit}
	receipt.Hash = HashReceipt(m.weights.GetHash(), receipt)
	version := &apiv1.Version{Receipt: receipt, Update: update}
	require.NoError(m.t, m.weights.ApplyVersion(version))
	return version
}

func measureRMSError(expected, actual []float32) float64 {
	var squareSum float64
	for i := range expected {
		difference := float64(expected[i]) - float64(actual[i])
		squareSum += difference * difference
	}
	return math.Sqrt(squareSum / float64(len(expected)))
}

func TestEqualMagnitudesArriveUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := generateNormalValues(rapid.IntRange(1, 300).Draw(t, "size"), 1, 1)
		magnitude := math.Pow(10, rapid.Float64Range(-3, 0.5).Draw(t, "exponent"))
		for i, value := range values {
			values[i] = float32(math.Copysign(magnitude*(1+float64(value)/1000), float64(value)))
		}
		mix := newSimulatedMix(t, newTrunkManifest(len(values), rapid.Uint32Range(1000, 8000).Draw(t, "stepPermille"), 5))
		mix.commitRound(values, values)
		require.InEpsilonSlice(t, values, mix.weights.GetShared(), 0.07, "each of the two steps is one of 16 per octave")
	})
}

// Without feedback the error would grow to 7 times the scale for independent deltas, and to 120 times for constant ones.
func TestErrorOfTheCommittedSumStaysBounded(t *testing.T) {
	const size, roundCount = 200, 300
	for _, scale := range []float64{0.001, 0.03, 1} {
		for _, stepPermille := range []uint32{100, 1000, 2000} {
			for _, seedIncrement := range []uint64{0, 2} {
				mix, expected := newSimulatedMix(t, newTrunkManifest(size, stepPermille, roundCount)), make([]float32, size)
				for round := range uint64(roundCount) {
					seed := round * seedIncrement
					first, second := generateNormalValues(size, scale, seed), generateNormalValues(size, scale, seed+1)
					mix.commitRound(first, second)
					for i := range expected {
						expected[i] += (first[i] + second[i]) / 2
					}
					require.Less(t, measureRMSError(expected, mix.weights.GetShared()), 1.5*scale, "step %d", stepPermille)
				}
			}
		}
	}
}

func TestUpdateIsAboutAsLargeAsADelta(t *testing.T) {
	const size, roundCount = 10_000, 12
	mix := newSimulatedMix(t, newTrunkManifest(size, 2000, roundCount))
	for round := range uint64(roundCount) {
		var deltas [][]float32
		for member := range uint64(4) {
			deltas = append(deltas, generateNormalValues(size, 0.01, 4*round+member))
		}
		require.Zero(t, mix.commitRound(deltas...).Receipt.NormLimit)
	}
	t.Logf("deltas: %d bytes, updates: %d bytes", mix.deltaBytes, mix.updateBytes)
	require.Less(t, mix.updateBytes, mix.deltaBytes*110/100)
}

func TestLargeDeltaIsClippedToTwiceTheMedian(t *testing.T) {
	mix := newSimulatedMix(t, newTrunkManifest(1, 10, 5))
	require.NotZero(t, mix.commitRound([]float32{0.1}, []float32{0.1}, []float32{0.1}, []float32{-10}).Receipt.NormLimit)
	require.InDelta(t, (0.3-0.2)/4, mix.weights.GetShared()[0], 0.002)
	require.Zero(t, mix.commitRound([]float32{1}, []float32{1}, []float32{1}).Receipt.NormLimit, "all norms have grown")
	require.Zero(t, mix.commitRound([]float32{0.1}, []float32{0.01}).Receipt.NormLimit, "the running median admits the larger")
	limit, _ := ComputeNormLimit(nil, []uint64{0, 100})
	require.Zero(t, limit)
}

func TestLargestDeltasUnderTheSmallestBudgetGiveValidUpdates(t *testing.T) {
	const size = 5000
	mix := newSimulatedMix(t, newTrunkManifest(size, 100, 100))
	mix.averager = mix.layout.NewAverager(mix.layout.phases[0].getMinBudgetBytes())
	for range 100 {
		mix.commitRound(slices.Repeat([]float32{1e30}, size), slices.Repeat([]float32{1e30}, size))
	}
}

func TestExcessOverTheNormBoundArrivesLater(t *testing.T) {
	manifest := newTrunkManifest(1, 10, 5)
	manifest.Tensors[0].MaxDeltaNorm = 1 << manifest.Tensors[0].FractionBits
	mix := newSimulatedMix(t, manifest)
	delta, err := mix.layout.EncodeDeltaWithFeedback(0, []float32{0}, []float32{2}, nil, 100)
	require.NoError(t, err)
	require.Equal(t, []string{"trunk"}, delta.ClippedTensors)
	mix.commitRound([]float32{2})
	mix.commitRound([]float32{0})
	mix.commitRound([]float32{0})
	require.InDelta(t, 2, mix.weights.GetShared()[0], 0.01)
}

func TestMomentumSurvivesACheckpoint(t *testing.T) {
	manifest := newTrunkManifest(1, 1000, 5)
	manifest.MomentumPermille = 500
	mix := newSimulatedMix(t, manifest)
	mix.commitRound([]float32{1})
	restored := mix.layout.NewWeights(sealedSpec)
	require.NoError(t, restored.LoadCheckpoint(mix.weights.EncodeCheckpoint()))
	require.NoError(t, restored.ApplyVersion(mix.commitRound([]float32{1})))
	require.Equal(t, []float32{2.5}, mix.weights.GetShared())
	require.Equal(t, []float32{2.5}, restored.GetShared())
}

func TestHeadArrivesAtAnyScale(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, scale := rapid.IntRange(1, 500).Draw(t, "size"), math.Pow(10, rapid.Float64Range(-20, 20).Draw(t, "exponent"))
		layout, values := newZeroLayout(t, newTrunkManifest(size, 2000, 1)), generateNormalValues(size, scale, 1)
		head := Head{Weights: values, IsTeacherPoor: rapid.Bool().Draw(t, "is_teacher_poor")}
		plaintext, err := layout.EncodeHead(head, apiv1.MaxBudgetBytes)
		require.NoError(t, err)
		decoded, err := layout.DecodeHead(plaintext)
		require.NoError(t, err)
		require.Equal(t, head.IsTeacherPoor, decoded.IsTeacherPoor)
		require.Less(t, measureRMSError(values, decoded.Weights), 0.011*measureRMSError(values, make([]float32, size)))
	})
}

func TestInvalidHeadIsAnError(t *testing.T) {
	layout, values := newZeroLayout(t, newTrunkManifest(1000, 20, 1)), generateNormalValues(1000, 1, 1)
	_, err := layout.EncodeHead(Head{Weights: values}, 100)
	require.ErrorContains(t, err, "the budget is 100")
	plaintext, err := layout.EncodeHead(Head{Weights: values}, 400)
	require.NoError(t, err)
	_, err = layout.DecodeHead(append([]byte{2}, plaintext[1:]...))
	require.ErrorContains(t, err, "status byte")
	copy(plaintext[1:], []byte{0xff, 0xff, 0xff, 0x7f})
	_, err = layout.DecodeHead(plaintext)
	require.ErrorContains(t, err, "not finite")
}

func TestRequestedRoundsAreDistributedOverThePhases(t *testing.T) {
	manifest := newTestManifest()
	manifest.Phases[0].RoundCount, manifest.Phases[1].RoundCount, manifest.Phases[2].RoundCount = 31, 11, 5
	for requested, expected := range map[uint32][]uint32{0: {31, 11, 1}, 2: {1, 1, 1}, 10: {7, 3, 1}, 42: {31, 11, 1}} {
		spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{HeadKey: []byte{1}, RoundCount: requested}}
		require.Equal(t, expected, newZeroLayout(t, manifest).ResolvePlan(spec).roundCounts)
	}
}

func TestGeneratorTensorNamesAreRefused(t *testing.T) {
	for name, isRefused := range map[string]bool{
		"generator.conv1.weight": true, "netG.model.0.bias": true, "G.fc.weight": true, "module.gen.up1": true, "G_ema.w": true,
		"attention.g.weight": false, "conv.weight_g": false, "gender.weight": false, "discriminator.conv1.weight": false,
	} {
		require.Equal(t, isRefused, CheckTensorNames(&apiv1.Manifest{Tensors: []*apiv1.Tensor{{Name: name}}}) != nil, name)
	}
}
