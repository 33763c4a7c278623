package ablation

import (
	"context"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/blendscore"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/retired"
)

// result is one variant's outcome on one mix.
type result struct {
	score blendscore.TestBedScore
	// styleError is the mean spectral error of the other members' pure styles, if hasStyles is set.
	styleError                       float64
	hasStyles, isConverged           bool
	cpuSeconds, uploadBytesPerMember float64
}

// trial runs the variants on one mix.
type trial struct {
	config    *retired.Config
	cohort    synthetic.Mix
	seed      uint64
	evaluator *blendscore.TestBedEvaluator
	// usualStudios serve every variant that changes neither the pairs nor the configuration.
	usualStudios []*Studio
	sheet        []dataset.SheetRow
}

func runTrial(ctx context.Context, config *retired.Config, cohort synthetic.Mix, seed uint64, selected []variant) (results []result, sheet []dataset.SheetRow, err error) {
	t := &trial{config: config, cohort: cohort, seed: seed}
	if t.evaluator, err = blendscore.NewTestBedEvaluator(cohort, config.ImageSize); err != nil {
		return nil, nil, err
	}
	if t.usualStudios, err = t.createStudios(ctx, config, variant{}); err != nil {
		return nil, nil, err
	}
	t.sheet = append(t.sheet, dataset.NewPhotoRow(fmt.Sprintf("mix %d", seed), t.evaluator.GetPhotos()))
	for _, variant := range selected {
		outcome, err := t.runVariant(ctx, variant)
		if err != nil {
			return nil, nil, fmt.Errorf("variant %s: %w", variant.name, err)
		}
		results = append(results, outcome)
	}
	return results, t.sheet, nil
}

func (t *trial) createStudios(ctx context.Context, config *retired.Config, v variant) (studios []*Studio, err error) {
	for member, source := range t.cohort.Studios {
		var pairs *dataset.Pairs
		switch {
		case v.renderPairs != nil:
			pairs = v.renderPairs(source, member, t.seed, config.ImageSize)
		case t.usualStudios != nil:
			pairs = t.usualStudios[member].pairs
		default:
			pairs = source.RenderPairs(usualPairCount, config.ImageSize)
		}
		studio, err := NewStudio(ctx, config, pairs, t.seed)
		if err != nil {
			return nil, err
		}
		studios = append(studios, studio)
	}
	return studios, nil
}

func (t *trial) runVariant(ctx context.Context, v variant) (outcome result, err error) {
	if v.isRenderer {
		sketches := t.evaluator.RenderInterpolated()
		t.sheet = append(t.sheet, dataset.NewSketchRow("blend: renderer", sketches))
		outcome.score, err = t.evaluator.ScoreSketches(sketches)
		return outcome, err
	}
	mix := &Mix{Config: new(*t.config), Seed: t.seed, Studios: t.usualStudios, Weights: t.cohort.Weights, IsAbsent: v.isAbsent}
	if v.hasFrozenTrunk {
		mix.Config.TrunkStepCount, mix.Config.HasRandomTrunk = 0, v.hasRandomTrunk
	}
	if v.hasFrozenTrunk || v.renderPairs != nil {
		if mix.Studios, err = t.createStudios(ctx, mix.Config, v); err != nil {
			return outcome, err
		}
	}
	task, err := mix.RunRounds(ctx)
	if err != nil {
		return outcome, err
	}
	if v.combineHeads != nil {
		head, err := v.combineHeads(ctx, mix, task)
		if err != nil {
			return outcome, err
		}
		task.Members[0].Weight = 0
		task.Members = append(task.Members[:1], &apiv1.MemberStyle{Studio: "combined", Weight: 1, Row: head})
	}
	generator, trained, err := mix.TrainGenerator(ctx, task)
	if err != nil {
		return outcome, err
	}
	outcome = result{
		hasStyles: v.combineHeads == nil, isConverged: trained.GetIsConverged(),
		cpuSeconds: mix.CPUTime.Seconds(), uploadBytesPerMember: float64(mix.UploadBytes) / float64(len(mix.Studios)),
	}
	return outcome, t.scoreGenerator(&outcome, generator, v.name == variants[0].name)
}

func (t *trial) scoreGenerator(outcome *result, generator *retired.Generator, isOnSheet bool) error {
	for member := 0; outcome.hasStyles && member < len(t.cohort.Studios); member++ {
		sketches, err := generator.Draw(t.evaluator.GetPhotos(), map[string]float64{GetStudioName(member): 1}, t.seed)
		if err != nil {
			return err
		}
		if isOnSheet {
			label := fmt.Sprintf("%.2f %s", t.cohort.Weights[member], t.cohort.FamilyNames[member])
			t.sheet = append(t.sheet, dataset.NewSketchRow(label, t.evaluator.RenderStyle(t.cohort.Studios[member].Style)), dataset.NewSketchRow("learned", sketches))
		}
		if member > 0 {
			_, spectralError, err := t.evaluator.MeasureStyleError(sketches, member)
			if err != nil {
				return err
			}
			outcome.styleError += spectralError / float64(len(t.cohort.Studios)-1)
		}
	}
	sketches, err := generator.Draw(t.evaluator.GetPhotos(), nil, t.seed)
	if err != nil {
		return err
	}
	if isOnSheet {
		t.sheet = append(t.sheet, dataset.NewSketchRow("blend: learned", sketches))
	}
	outcome.score, err = t.evaluator.ScoreSketches(sketches)
	return err
}
