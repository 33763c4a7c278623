package gan

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// getModerateConfig returns the shortest training that still learns a plain style.
func getModerateConfig() *Config {
	config := getShortConfig("sketch16-v2")
	config.MaxPairCount, config.SampleCount, config.TeacherStepCount = 128, 128, 240
	config.RoundStepCount, config.HeadStepCount, config.GeneratorStepCount = 160, 120, 120
	return config
}

func TestVerdictSeparatesATrainedHeadFromBrokenOnes(t *testing.T) {
	config := getModerateConfig()
	requester := createTrainer(t, config, renderPairs(config, 0, 128))
	task := trainPartner(t, config, createTrainer(t, config, renderPairs(config, 2, 128)))
	_, result := trainGenerator(t, requester, task)
	require.True(t, result.GetIsConverged(), result.GetStyles()[1].GetQualityProblem())

	for _, deviation := range []float32{0, 0.1, 1, 10, 1e30} {
		broken := proto.CloneOf(task)
		nn.FillNormal(broken.GetMembers()[1].GetRow(), deviation, rand.New(rand.NewPCG(1, 1)))
		broken.Members[1].WarmStart = result.GetStyles()[1].GetWarmStart()
		_, poor := trainGenerator(t, requester, broken)
		require.False(t, poor.GetIsConverged(), deviation)
		require.Empty(t, poor.GetStyles()[0].GetQualityProblem())
		require.NotEmpty(t, poor.GetStyles()[1].GetQualityProblem())
	}

	task.Members[1].WarmStart = result.GetStyles()[1].GetWarmStart()
	stepCount := 0
	warm, err := requester.TrainGenerator(countSteps(t.Context(), &stepCount), task, nil)
	require.NoError(t, err)
	require.Equal(t, config.GeneratorStepCount/shortTrainingDivisor, stepCount)
	require.Less(t, warm.GetStyles()[1].GetHeldOutError(), result.GetStyles()[1].GetHeldOutError()+0.02)
}

func TestOwnStyleIsPoorIfItsSketchesAreBlank(t *testing.T) {
	config := getShortConfig("sketch16-v2")
	pairs := renderPairs(config, 0, 32)
	clear(pairs.Sketches)
	require.Contains(t, pretrainBase(t, config, pairs, nil).GetWarnings()[0], "blank")
}

// countSteps counts the calls of training.Yield, of which a task makes one per step.
func countSteps(ctx context.Context, count *int) context.Context {
	return training.WithYield(ctx, func() error {
		*count++
		return nil
	})
}

func TestHeadTakesTheStepsThatItMissed(t *testing.T) {
	config := getShortConfig("sketch16-v2")
	config.RoundStepCount, config.HeadStepCount = 7*config.RoundCount, 50
	trainer := createTrainer(t, config, renderPairs(config, 0, 32))
	trunk := config.newInitialDiscriminator().ListTrunk().AppendValues(nil)
	trainHead := func(task *apiv1.HeadTask) (head []float32, stepCount int) {
		task.Model, task.Shared = config.Name, trunk
		result, err := trainer.TrainHead(countSteps(t.Context(), &stepCount), task)
		require.NoError(t, err)
		require.Equal(t, stepCount > 0, result.GetLosses()["critic"] > 0, "a final head has met a live generator")
		return result.GetWeights(), stepCount
	}
	round, err := trainer.TrainRound(t.Context(), &apiv1.RoundTask{Model: config.Name, Shared: trunk, Version: 3})
	require.NoError(t, err)
	_, stepCount := trainHead(&apiv1.HeadTask{LocalState: round.GetLocalState()})
	require.Equal(t, 50-7, stepCount)
	_, stepCount = trainHead(&apiv1.HeadTask{})
	require.Equal(t, 50, stepCount)

	first, stepCount := trainHead(&apiv1.HeadTask{IsPreview: true, HeadSeed: 1})
	second, _ := trainHead(&apiv1.HeadTask{IsPreview: true, HeadSeed: 2})
	require.Zero(t, stepCount)
	require.NotEqual(t, first, second)
	own, _ := trainHead(&apiv1.HeadTask{IsRequester: true})
	require.Empty(t, own)
}

func TestLocalStateSurvivesARestart(t *testing.T) {
	config := getShortConfig("sketch16-v2")
	member := createTrainer(t, config, renderPairs(config, 0, 32)).(*trainer)
	round := &apiv1.RoundResult{Weights: config.newInitialDiscriminator().ListTrunk().AppendValues(nil)}
	w := config.acquireWorkspace(0, 0)
	defer w.releaseTape()
	for version := range uint32(2) {
		var err error
		round, err = member.TrainRound(t.Context(), &apiv1.RoundTask{
			Model: config.Name, Shared: round.GetWeights(), LocalState: round.GetLocalState(), Version: version, RoundCount: 2,
		})
		require.NoError(t, err)
		state := round.GetLocalState()
		restored, err := w.loadMemberState(member.base, round.GetWeights(), state, 99)
		require.NoError(t, err)
		require.Equal(t, state, restored.encodeState())
		require.Equal(t, int(version)*config.LiveStepCount, restored.live.optimizer.adam.StepCount)
		_, err = w.loadMemberState(member.base, round.GetWeights(), state[:len(state)-2], 0)
		require.ErrorContains(t, err, "local state")
	}
}

func TestResultsDoNotDependOnTheThreadCount(t *testing.T) {
	config, threads := getShortConfig("sketch16-v2"), training.WithThreadCount(t.Context(), 3)
	pairs := renderPairs(config, 0, 32)
	parallel, err := config.Pretrain(threads, pairs, nil, func(*apiv1.PretrainProgress) {})
	require.NoError(t, err)
	require.Equal(t, pretrainBase(t, config, pairs, nil).GetBase(), parallel.GetBase())

	trainer := createTrainer(t, config, pairs)
	task := trainPartner(t, config, trainer)
	task.Members = append(task.Members,
		&apiv1.MemberStyle{Studio: "c", Weight: 1, Row: task.GetMembers()[1].GetRow()},
		&apiv1.MemberStyle{Studio: "a", Style: "flats", Weight: 1, Base: parallel.GetBase()})
	generator, expected := trainGenerator(t, trainer, task)
	require.Equal(t, []string{"a", "b", "c", "a/flats"}, generator.GetMembers())
	actual, err := trainer.TrainGenerator(threads, task, nil)
	require.NoError(t, err)
	require.Equal(t, expected.GetGenerator(), actual.GetGenerator())
}

func TestOneTimeTrainingContinuesFromAnotherBase(t *testing.T) {
	config := getModerateConfig()
	config.TeacherStepCount, config.CriticRunCount, config.GeneratorStepCount = 480, 3, 30
	pretrain := func(studioIndex int, task *apiv1.PretrainTask) (base []byte, stepCount int) {
		pairs := renderPairs(config, studioIndex, 48)
		result, err := config.Pretrain(countSteps(t.Context(), &stepCount), pairs, task, func(*apiv1.PretrainProgress) {})
		require.NoError(t, err)
		require.Empty(t, result.GetWarnings())
		return result.GetBase(), stepCount
	}
	first, fullCount := pretrain(0, &apiv1.PretrainTask{PreviousBase: []byte("unreadable")})
	_, updateCount := pretrain(0, &apiv1.PretrainTask{PreviousBase: first})
	_, childCount := pretrain(2, &apiv1.PretrainTask{ParentBase: first})
	require.Less(t, max(updateCount, childCount), fullCount/2)
}

func TestInvalidInputIsRefused(t *testing.T) {
	config := getShortConfig("sketch16-v2")
	pairs := renderPairs(config, 0, 32)
	_, err := config.Pretrain(t.Context(), pairs.SelectPairs([]int{0}), nil, nil)
	require.ErrorContains(t, err, "has 1 pairs")
	_, err = getShortConfig("sketch32-v2").Pretrain(t.Context(), pairs, nil, nil)
	require.ErrorContains(t, err, "needs size 32")

	base := pretrainBase(t, config, pairs, nil).GetBase()
	for _, offset := range []int{0, 3, 20, len(base) / 2, len(base) - 1} {
		corrupt := slices.Clone(base)
		corrupt[offset] ^= 0x40
		for _, encoded := range [][]byte{corrupt, base[:offset]} {
			_, err = config.NewTrainer(encoded)
			require.Error(t, err, offset)
		}
	}

	trainer := createTrainer(t, config, pairs)
	valid := trainPartner(t, config, trainer)
	for expected, modifyTask := range map[string]func(*apiv1.GeneratorTask){
		`model "other"`: func(task *apiv1.GeneratorTask) { task.Model = "other" },
		"0 members":     func(task *apiv1.GeneratorTask) { task.Members = nil },
		"got 0 values":  func(task *apiv1.GeneratorTask) { task.Members[1].Row = nil },
		"is NaN":        func(task *apiv1.GeneratorTask) { task.Shared[5] = float32(math.NaN()) },
	} {
		task := proto.CloneOf(valid)
		modifyTask(task)
		_, err = trainer.TrainGenerator(t.Context(), task, nil)
		require.ErrorContains(t, err, expected)
	}

	generator, result := trainGenerator(t, trainer, valid)
	for _, weights := range []map[string]float64{{}, {"c": 1}, {"a": -1, "b": 2}, {"a": math.NaN()}, {"a": math.Inf(1)}} {
		_, err = generator.Draw(pairs.GetPhoto(0), weights, 0)
		require.ErrorContains(t, err, "weight")
	}
	_, err = generator.Draw(pairs.GetPhoto(0)[1:], nil, 0)
	require.ErrorContains(t, err, "255 bytes")
	_, err = LoadGeneratorFromTensors(generator.GetTensors()[1:], generator.GetMetadata())
	require.ErrorContains(t, err, generator.GetTensors()[0].Name)
	result.Generator[100] ^= 1
	_, err = LoadGenerator(result.GetGenerator())
	require.ErrorContains(t, err, "corrupt")
	result.Generator[4] = 2
	_, err = LoadGenerator(result.GetGenerator())
	require.ErrorContains(t, err, "newer sketchmix")
}
