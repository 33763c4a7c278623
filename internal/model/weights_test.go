package model

import (
	"encoding/hex"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newTestWeights(layout *Layout) *Weights {
	request := &apiv1.MixRequest{
		Id: "mix", Model: "test",
		Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 1}, {Studio: "b", WeightPpm: 2}}, BudgetBytes: 1000, Designer: "designer",
	}
	return layout.NewWeights(&apiv1.MixSpec{Number: 3, Request: request, GenesisHash: HashGenesis(3, request, layout.GetDigest())})
}

// buildNextVersion returns the version that payloads, by member index, create on top of weights.
func buildNextVersion(t testing.TB, weights *Weights, payloads ...[]byte) *apiv1.Version {
	phase := weights.layout.FindPhase(weights.GetVersion())
	version := &apiv1.Version{Receipt: &apiv1.Receipt{
		Round: weights.GetVersion() + 2, Version: weights.GetVersion() + 1, Phase: phase, Quorum: 2,
	}}
	for i, payload := range payloads {
		version.Receipt.Contributions = append(version.Receipt.Contributions,
			&apiv1.Contribution{MemberIndex: uint32(i), Digest: Digest(payload)})
		version.Rows = append(version.Rows, &apiv1.Row{MemberIndex: uint32(i), Payload: payload})
	}
	if !weights.layout.IsPerMember(phase) {
		update, err := weights.layout.AverageDeltas(phase, payloads, apiv1.MaxBudgetBytes)
		require.NoError(t, err)
		version.Update, version.Receipt.UpdateDigest, version.Rows = update, Digest(update), nil
	}
	version.Receipt.Hash = HashReceipt(weights.GetHash(), version.GetReceipt())
	return version
}

// generateIntegerDelta uses no floating point, so its bytes are equal on every architecture.
func generateIntegerDelta(set *tensorSet, stepCode int, seed uint64) []byte {
	random := rand.NewPCG(seed, 0)
	vector := make([]int32, set.vectorSize)
	for i := range vector {
		vector[i] = int32(bits.OnesCount64(random.Uint64())-32)*64 + int32(random.Uint64()%64) - 32
	}
	vector[set.tensors[0].start] = 30_000
	stepCodes := make([]int, len(set.tensors))
	for i := range stepCodes {
		stepCodes[i] = stepCode + i
	}
	return set.encodePayload(vector, roundToNearest, stepCodes)
}

func applyRandomRound(t *testing.T, weights *Weights) *apiv1.Version {
	set, seed := &weights.layout.phases[weights.layout.FindPhase(weights.GetVersion())], uint64(weights.GetVersion())
	version := buildNextVersion(t, weights, generateIntegerDelta(set, 90, seed), generateIntegerDelta(set, 45, seed+100))
	require.NoError(t, weights.ApplyVersion(version))
	return version
}

// Replicas hash these bytes, so a change here splits a cluster that is being upgraded. It needs a new format version.
func TestEncodingMatchesGoldenValues(t *testing.T) {
	small := newFlatLayout(t, 12, 1000)
	require.Equal(t, "010c2400665a22f9019408", hex.EncodeToString(small.shared.encodePayload([]int32{
		0, 40, -40, 0, 0, 80, 0, 20, 60, 0, -1000, 0,
	}, roundToNearest, []int{36})))

	weights := newTestWeights(newZeroLayout(t, newTestManifest()))
	for range 5 {
		applyRandomRound(t, weights)
	}
	require.Equal(t, "ba92a350b6304b0c1625f1e529bd4d93ac6ba57d55514d44e0ea7a4a5f30d029", hex.EncodeToString(weights.GetHash()))
	require.Equal(t, "805c1bc9b1a0e2aaeec4f7450824dd4724f60b1c6bb66ba0b25a36f37100c83c",
		hex.EncodeToString(Digest(weights.EncodeCheckpoint().GetShared())))

	large := newFlatLayout(t, 70_001, 1000)
	payloads := [][]byte{
		generateIntegerDelta(&large.shared, 80, 1), generateIntegerDelta(&large.shared, 97, 2),
		generateIntegerDelta(&large.shared, 110, 3),
	}
	var updates []byte
	for _, budgetBytes := range []int{1500, 9000, 20_000, apiv1.MaxBudgetBytes} {
		update, err := large.AverageDeltas(0, payloads, budgetBytes)
		require.NoError(t, err)
		updates = append(updates, update...)
	}
	require.Equal(t, "e651af525376598847a0e8ee807eed218941f6fd81a1e87b1959b81af08f3242", hex.EncodeToString(Digest(updates)))
}

func TestCheckpointReplacesTheChain(t *testing.T) {
	layout := newZeroLayout(t, newTestManifest())
	weights := newTestWeights(layout)
	for range 6 {
		restored := newTestWeights(layout)
		require.NoError(t, restored.LoadCheckpoint(weights.EncodeCheckpoint()))
		require.NoError(t, restored.ApplyVersion(applyRandomRound(t, weights)))
		require.True(t, proto.Equal(weights.EncodeCheckpoint(), restored.EncodeCheckpoint()))
	}
	require.NotEqual(t, weights.GetRow(0), weights.GetRow(1))
	require.Equal(t, make([]float32, 2480), newTestWeights(layout).GetShared(), "mixes share the initial weights")
	require.ErrorContains(t, weights.LoadCheckpoint(newTestWeights(layout).EncodeCheckpoint()), "version 0 is older than version 6")

	checkpoint := weights.EncodeCheckpoint()
	checkpoint.Rows[0].MemberIndex = 2
	require.ErrorContains(t, weights.LoadCheckpoint(checkpoint), "member 2 in a cohort of 2")
	checkpoint.Receipt.Hash[0]++
	require.ErrorContains(t, weights.LoadCheckpoint(checkpoint), "has hash")
}

func TestInvalidVersionLeavesWeightsUnchanged(t *testing.T) {
	layout := newZeroLayout(t, newTestManifest())
	weights := newTestWeights(layout)
	requireRefusal := func(expected string, alter func(*apiv1.Version)) {
		set, before := &layout.phases[layout.FindPhase(weights.GetVersion())], weights.EncodeCheckpoint()
		version := buildNextVersion(t, weights, generateIntegerDelta(set, 80, 1), generateIntegerDelta(set, 80, 2))
		alter(version)
		require.ErrorContains(t, weights.ApplyVersion(version), expected)
		require.True(t, proto.Equal(before, weights.EncodeCheckpoint()))
	}
	requireRefusal("expected version 1", func(version *apiv1.Version) { version.Receipt.Version = 2 })
	requireRefusal("has hash", func(version *apiv1.Version) { version.Receipt.Contributions[1].MemberIndex = 0 })
	requireRefusal("the update of version 1 has digest", func(version *apiv1.Version) { version.Update = nil })
	requireRefusal("trailing bytes", func(version *apiv1.Version) {
		version.Update = append(version.Update, 0)
		version.Receipt.UpdateDigest = Digest(version.GetUpdate())
		version.Receipt.Hash = HashReceipt(weights.GetHash(), version.GetReceipt())
	})
	requireRefusal("could overflow a weight", func(version *apiv1.Version) {
		copy(version.Update, layout.phases[0].appendHeader(nil, []int{maxStepCode, 1, 1, 1}))
		version.Receipt.UpdateDigest = Digest(version.GetUpdate())
		version.Receipt.Hash = HashReceipt(weights.GetHash(), version.GetReceipt())
	})
	for range 3 {
		applyRandomRound(t, weights)
	}
	requireRefusal("repeated or not in its receipt", func(version *apiv1.Version) { version.Rows[1] = version.Rows[0] })
	requireRefusal("repeated or not in its receipt", func(version *apiv1.Version) {
		version.Rows[1].Payload = version.Rows[0].GetPayload()
	})
}

func TestWeightsSaturate(t *testing.T) {
	layout := newFlatLayout(t, 2, 1)
	weights, payload := newTestWeights(layout), encodeValues(t, layout, 0, []float32{1e9, -1e9}, 100)
	for range 30 {
		require.NoError(t, weights.ApplyVersion(buildNextVersion(t, weights, payload, payload)))
	}
	restored := newTestWeights(layout)
	require.NoError(t, restored.LoadCheckpoint(weights.EncodeCheckpoint()))
	require.Equal(t, []float32{1024, -1024}, restored.GetShared())
}

func TestRowWithNeedlessLowBitsApplies(t *testing.T) {
	manifest := newTestManifest()
	manifest.Phases, manifest.Tensors[2].Shape = manifest.GetPhases()[2:], []uint32{1}
	layout := newZeroLayout(t, manifest)
	writer := bitWriter{data: layout.phases[0].appendHeader(nil, []int{16})}
	writer.writeBits(1|30<<1, 1+lowBitCountBits+1+30+1) // level 1, with 30 low bits
	writer.writePadding()
	require.Nil(t, layout.ValidateDelta(0, writer.data))
	weights := newTestWeights(layout)
	require.NoError(t, weights.ApplyVersion(buildNextVersion(t, weights, writer.data)))
	require.Equal(t, []float32{16.0 / (1 << testFractionBits)}, weights.GetRow(0))
}
