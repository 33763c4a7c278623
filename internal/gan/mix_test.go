package gan

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/blendscore"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/training"
)

var (
	mixCountFlag = flag.Int("mix-count", 3, "number of mixes in TestMixesBlendStyles")
	sheetFlag    = flag.String("sheet", "", "path of a PNG sheet of the mixes in TestMixesBlendStyles")
)

var getDefaultLayout = sync.OnceValues(func() (*model.Layout, error) { return model.NewLayout(GetModels()[0]) })

// testMix is a cohort of synthetic studios. The first is the requester.
type testMix struct {
	seed     uint64
	styles   []synthetic.Style
	weights  []float64
	trainers []training.Trainer
}

func getStudioName(index int) string { return fmt.Sprintf("studio-%d", index) }

func newTestMix(t testing.TB, seed uint64, memberCount int) *testMix {
	mix := &testMix{seed: seed}
	for index := range memberCount {
		studio := synthetic.NewStudio(seed, index)
		trainer, err := NewTrainer(DefaultModelName, studio.RenderPairs(400, 16))
		require.NoError(t, err)
		mix.styles, mix.weights, mix.trainers = append(mix.styles, studio.Style), append(mix.weights, float64(2+index%2)), append(mix.trainers, trainer)
	}
	return mix
}

// runRounds runs the whole plan through the delta codec and returns the requester's task without a base.
func (m *testMix) runRounds(t testing.TB) *apiv1.GeneratorTask {
	const budgetBytes = 400_000
	layout, err := getDefaultLayout()
	require.NoError(t, err)
	weights := layout.NewWeights(&apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: make([]*apiv1.Share, len(m.trainers))}})
	localStates := make([][]byte, len(m.trainers))
	for base := range layout.GetRoundCount() {
		phase := layout.FindPhase(base)
		version := &apiv1.Version{Receipt: &apiv1.Receipt{Version: base + 1, Phase: phase}}
		var deltas [][]byte
		for index, trainer := range m.trainers {
			task := &apiv1.RoundTask{
				Model: DefaultModelName, MixSeed: m.seed, Seed: m.seed<<16 + uint64(base)<<8 + uint64(index), Phase: phase, Version: base,
				RowCount: base - min(base, uint32(builtInConfigs[0].TrunkRoundCount)),
				Shared:   weights.GetShared(), Row: weights.GetRow(index), LocalState: localStates[index],
			}
			result, err := trainer.TrainRound(t.Context(), task)
			require.NoError(t, err)
			delta, err := layout.EncodeDelta(phase, [][]float32{task.Shared, task.Row}[phase], result.GetWeights(), budgetBytes)
			require.NoError(t, err)
			deltas, localStates[index] = append(deltas, delta), result.GetLocalState()
			version.Receipt.Contributions = append(version.Receipt.Contributions, &apiv1.Contribution{MemberIndex: uint32(index), Digest: model.Digest(delta)})
			version.Rows = append(version.Rows, &apiv1.Row{MemberIndex: uint32(index), Payload: delta})
		}
		if phase == trunkPhase {
			version.Update, err = layout.AverageDeltas(phase, deltas, budgetBytes)
			require.NoError(t, err)
			version.Rows, version.Receipt.UpdateDigest = nil, model.Digest(version.Update)
		}
		version.Receipt.Hash = model.HashReceipt(weights.GetHash(), version.Receipt)
		require.NoError(t, weights.ApplyVersion(version))
	}
	task := &apiv1.GeneratorTask{Model: DefaultModelName, MixSeed: m.seed, Seed: m.seed, Shared: weights.GetShared()}
	for index, weight := range m.weights {
		task.Members = append(task.Members, &apiv1.MemberStyle{Studio: getStudioName(index), Weight: weight, Row: weights.GetRow(index)})
	}
	return task
}

func (m *testMix) trainGenerator(t testing.TB) (*Generator, *apiv1.GeneratorResult) {
	task := m.runRounds(t)
	var err error
	task.Base, err = m.trainers[0].Pretrain(t.Context(), m.seed)
	require.NoError(t, err)
	var fractions []float64
	result, err := m.trainers[0].TrainGenerator(t.Context(), task, func(progress *apiv1.GeneratorResult) {
		fractions = append(fractions, progress.GetCompletedFraction())
	})
	require.NoError(t, err)
	require.IsIncreasing(t, append(fractions, result.GetCompletedFraction()))
	generator, err := LoadGenerator(result.GetGenerator())
	require.NoError(t, err)
	return generator, result
}

func TestMixesBlendStyles(t *testing.T) {
	var blendErrors []float64
	var rows []dataset.SheetRow
	for index := range *mixCountFlag {
		mix := newTestMix(t, uint64(index+1), 2+index%5)
		generator, result := mix.trainGenerator(t)
		evaluator, err := blendscore.NewEvaluator(mix.styles, mix.weights, 16)
		require.NoError(t, err)
		drawAndScore := func(label string, weights map[string]float64) blendscore.Score {
			sketches, err := generator.Draw(evaluator.GetPhotos(), weights, 1)
			require.NoError(t, err)
			score, err := evaluator.ScoreSketches(sketches)
			require.NoError(t, err)
			rows = append(rows, dataset.NewSketchRow(label, sketches))
			return score
		}
		rows = append(rows, dataset.NewPhotoRow("photo", evaluator.GetPhotos()))
		for member, studio := range generator.GetMembers() {
			rows = append(rows, dataset.NewSketchRow("real", evaluator.RenderStyle(mix.styles[member])))
			shares := drawAndScore(studio, map[string]float64{studio: 1}).Shares
			require.Equal(t, slices.Max(shares), shares[member], "mix %d: shares of the pure style of %s: %v", index, studio, shares)
		}
		score := drawAndScore("blend", nil)
		t.Logf("mix %d: %.2v, converged %t, %v", index, score, result.GetIsConverged(), result.GetStyles())
		blendErrors = append(blendErrors, score.BlendError)
	}
	if *sheetFlag != "" {
		file, err := os.Create(*sheetFlag)
		require.NoError(t, err)
		require.NoError(t, dataset.WriteContactSheet(file, rows, 16, 10))
		require.NoError(t, file.Close())
	}
	slices.Sort(blendErrors)
	t.Logf("blend errors: %.2f", blendErrors)
	require.LessOrEqual(t, blendErrors[len(blendErrors)/2], 0.35)
}
