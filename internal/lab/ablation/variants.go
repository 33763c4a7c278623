package ablation

import (
	"context"
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/retired"
)

// variant is one row of the table. Its zero value is the default method under default conditions.
type variant struct {
	name string
	// isRenderer replaces training with the renderer of the interpolated style parameters.
	isRenderer bool
	// hasFrozenTrunk leaves out the training in the averaged rounds, and hasRandomTrunk is retired.Config.HasRandomTrunk.
	hasFrozenTrunk, hasRandomTrunk bool
	// renderPairs, if not nil, replaces a member's usual pairs.
	renderPairs func(studio synthetic.Studio, member int, seed uint64, imageSize int) *dataset.Pairs
	isAbsent    func(member int, round uint32) bool
	// combineHeads, if not nil, returns the one head to which the requester fits a style, in place of a style per member.
	combineHeads func(ctx context.Context, mix *Mix, task *apiv1.GeneratorTask) ([]float32, error)
}

// usualPairCount is the smallest data set of the brief. Training samples fewer pairs, so a larger one changes nothing.
const usualPairCount = 2000

var variants = []variant{
	{name: "default"},
	{name: "interpolated-renderer", isRenderer: true},
	{name: "plain-averaging", combineHeads: averageRealFakeHeads},
	{name: "mean-head", combineHeads: averageStyleHeads},
	{name: "frozen-random-trunk", hasFrozenTrunk: true, hasRandomTrunk: true},
	{name: "frozen-initial-trunk", hasFrozenTrunk: true},
	{name: "data-imbalance", renderPairs: func(studio synthetic.Studio, member int, _ uint64, imageSize int) *dataset.Pairs {
		return studio.RenderPairs([]int{usualPairCount, usualPairCount / 10}[member%2], imageSize)
	}},
	{name: "one-category", renderPairs: func(studio synthetic.Studio, member int, seed uint64, imageSize int) *dataset.Pairs {
		studio.CategoryWeights = [synthetic.CategoryCount]float64{}
		studio.CategoryWeights[(seed+uint64(member))%synthetic.CategoryCount] = 1
		return studio.RenderPairs(usualPairCount, imageSize)
	}},
	{name: "quarter-of-rounds", isAbsent: func(member int, round uint32) bool { return member == 1 && round%4 != 0 }},
	{name: "catch-up-only", isAbsent: func(member int, _ uint32) bool { return member == 1 }},
}

// ListVariantNames returns the name of each variant, the default one first.
func ListVariantNames() (names []string) {
	for _, variant := range variants {
		names = append(names, variant.name)
	}
	return names
}

func selectVariants(names []string) ([]variant, error) {
	for _, name := range names {
		if !slices.Contains(ListVariantNames(), name) {
			return nil, fmt.Errorf("variant %q does not exist; the variants are %s", name, strings.Join(ListVariantNames(), ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(variants), func(candidate variant) bool {
		return len(names) > 0 && candidate.name != variants[0].name && !slices.Contains(names, candidate.name)
	}), nil
}

func addScaled(sums, values []float32, scale float64) {
	for i, value := range values {
		sums[i] += value * float32(scale)
	}
}

// averageStyleHeads returns the weighted mean of the heads.
func averageStyleHeads(_ context.Context, _ *Mix, task *apiv1.GeneratorTask) ([]float32, error) {
	mean := make([]float32, len(task.GetMembers()[0].GetRow()))
	for _, member := range task.GetMembers() {
		addScaled(mean, member.GetRow(), member.GetWeight())
	}
	return mean, nil
}

// averageRealFakeHeads is federated GAN training with one averaged discriminator. Each member's linear real-or-fake head
// is the gap between the statistics of its sketches and those of its own generator. The requester's generator moves
// along the mean of these heads.
func averageRealFakeHeads(ctx context.Context, mix *Mix, task *apiv1.GeneratorTask) ([]float32, error) {
	target := make([]float32, len(task.GetMembers()[0].GetRow()))
	for member, studio := range mix.Studios {
		fakeHead, err := computeFakeHead(ctx, mix, studio, task.GetShared())
		if err != nil {
			return nil, err
		}
		if member == 0 {
			addScaled(target, fakeHead, 1)
		}
		addScaled(target, task.GetMembers()[member].GetRow(), 1/float64(len(mix.Studios)))
		addScaled(target, fakeHead, -1/float64(len(mix.Studios)))
	}
	return target, nil
}

// computeFakeHead returns the head of the sketches that a studio's pretrained generator draws of its photos.
func computeFakeHead(ctx context.Context, mix *Mix, studio *Studio, shared []float32) ([]float32, error) {
	generator, err := retired.LoadGenerator(studio.base)
	if err != nil {
		return nil, err
	}
	drawn := *studio.pairs
	if drawn.Sketches, err = generator.Draw(drawn.Photos, nil, mix.Seed); err != nil {
		return nil, err
	}
	trainer, err := mix.Config.NewTrainer(&drawn)
	if err != nil {
		return nil, err
	}
	const headPhase = 1
	result, err := trainer.TrainRound(ctx, &apiv1.RoundTask{Model: mix.Config.Name, MixSeed: mix.Seed, Phase: headPhase, Shared: shared})
	return result.GetWeights(), err
}
