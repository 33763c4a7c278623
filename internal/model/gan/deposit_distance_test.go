package gan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

func TestColorDepositsStartFromThePublicFeaturesWithTheirOwnCritic(t *testing.T) {
	for _, config := range listDepositConfigs() {
		first, second := config.newWorkspace(1, 0).initializeDeposit(), config.newWorkspace(2, 0).initializeDeposit()
		require.Equal(t, exportDeposit(first).Trunk, exportDeposit(second).Trunk)
		require.NotEqual(t, first.Critic.ListParameters().AppendValues(nil), second.Critic.ListParameters().AppendValues(nil))
		require.Equal(t, config.isColor(), first.ListTrunk()[0].Values[0] != config.newDeposit().ListTrunk()[0].Values[0], config.Name)
	}
}

func TestCachedLayerSamplesBelongToOneDeposit(t *testing.T) {
	t.Parallel()
	config, _ := GetConfig("sketch128-v3")
	config.GeneratorStepCount, config.CropSize = 3, 16
	samples, random := config.newSampleSet(minPairCount, 24), rand.New(rand.NewPCG(1, 0))
	for index := range samples.photos {
		samples.photos[index] = uint8(random.Uint32())
	}
	deposit := config.newWorkspace(1, 0).initializeDeposit()
	network.InitializeKernels(deposit.ListPhotoHead(), random)
	task := training.PartnerTask{Deposit: exportDeposit(deposit), Average: exportDeposit(deposit).Trunk}
	cached := &trainer{config: config, base: &base{samples: samples}}
	for _, changed := range [][]float32{nil, task.Average[:64], task.Deposit.Trunk[:64], task.Deposit.Head[:64]} {
		nn.FillNormal(changed, 1, random)
		expected, err := copyWithEmptyCache(cached).LearnPartner(t.Context(), task)
		require.NoError(t, err)
		actual, err := cached.LearnPartner(t.Context(), task)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Len(t, cached.layerSamples.entries, 3, "another average uses the same samples")
}
