package ablation

import (
	"context"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/blendscore"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// result is one variant's outcome on one mix.
type result struct {
	score blendscore.TestBedScore
	// These errors are means over the partners' pure styles.
	styleError, detailError, patchDistance float64
	isConverged                            bool
	cpuSeconds, uploadBytesPerMember       float64
}

// trial runs the variants on one mix.
type trial struct {
	config    *gan.Config
	cohort    synthetic.Mix
	seed      uint64
	evaluator *blendscore.TestBedEvaluator
	// usualStudios serve every variant that changes neither the pairs nor the configuration.
	usualStudios []*Studio
	sheet        []dataset.SheetRow
}

// drawing holds a variant's sketches of the evaluation photos: the requested blend, and each member's pure style.
type drawing struct {
	blend  []uint8
	styles [][]uint8
}

func runTrial(
	ctx context.Context, config *gan.Config, cohort synthetic.Mix, seed uint64, selected []variant,
) (results []result, sheet []dataset.SheetRow, err error) {
	t := &trial{config: config, cohort: cohort, seed: seed}
	if t.evaluator, err = blendscore.NewTestBedEvaluator(cohort, config.ImageSize); err != nil {
		return nil, nil, err
	}
	if t.usualStudios, err = t.createStudios(ctx, config, variant{}); err != nil {
		return nil, nil, err
	}
	for _, variant := range selected {
		outcome, err := t.runVariant(ctx, variant)
		if err != nil {
			return nil, nil, fmt.Errorf("variant %s: %w", variant.name, err)
		}
		results = append(results, outcome)
	}
	return results, t.sheet, nil
}

func (t *trial) createStudios(ctx context.Context, config *gan.Config, v variant) (studios []*Studio, err error) {
	for member, source := range t.cohort.Studios {
		var pairs *dataset.Pairs
		if v.renderPairs != nil {
			pairs = v.renderPairs(source, member, t.seed, config.ImageSize)
		} else {
			pairs = source.RenderPairs(usualPairCount, config.ImageSize)
		}
		studio, err := NewStudio(ctx, config, pairs, &apiv1.PretrainTask{Seed: source.Seed})
		if err != nil {
			return nil, err
		}
		studios = append(studios, studio)
	}
	return studios, nil
}

func (t *trial) runVariant(ctx context.Context, v variant) (outcome result, err error) {
	var drawn drawing
	if v.isRenderer {
		drawn.blend = t.evaluator.RenderInterpolated()
		for _, style := range t.cohort.ListStyles() {
			drawn.styles = append(drawn.styles, t.evaluator.RenderStyle(style))
		}
	} else if drawn, err = t.trainVariant(ctx, v, &outcome); err != nil {
		return outcome, err
	}
	if len(t.sheet) == 0 {
		t.sheet = append(t.sheet, dataset.NewPhotoRow(fmt.Sprintf("mix %d", t.seed), t.evaluator.GetPhotos()))
		for member, sketches := range drawn.styles {
			label := fmt.Sprintf("%.2f %s", t.cohort.Weights[member], t.cohort.FamilyNames[member])
			expected := dataset.NewSketchRow(label, t.evaluator.RenderMemberReference(member))
			t.sheet = append(t.sheet, expected, dataset.NewSketchRow("learned", sketches))
		}
	}
	t.sheet = append(t.sheet, dataset.NewSketchRow(v.name, drawn.blend))
	err = t.scoreDrawing(&outcome, drawn)
	return outcome, err
}

func (t *trial) trainVariant(ctx context.Context, v variant, outcome *result) (drawn drawing, err error) {
	mix := &Mix{Config: new(*t.config), Seed: t.seed, Studios: t.usualStudios, Weights: t.cohort.Weights, Conditions: v.conditions}
	mix.Config.HasNoFakes = v.hasNoFakes
	if v.hasNoFakes || v.renderPairs != nil {
		if mix.Studios, err = t.createStudios(ctx, mix.Config, v); err != nil {
			return drawn, err
		}
	}
	generator, styles, err := mix.Run(ctx)
	if err != nil {
		return drawn, err
	}
	outcome.isConverged, outcome.cpuSeconds = true, (mix.MemberTime + mix.RequesterTime).Seconds()
	outcome.uploadBytesPerMember = float64(mix.UploadBytes) / float64(len(mix.Studios))
	for member, style := range styles {
		outcome.isConverged = outcome.isConverged && style.GetQualityProblem() == ""
		sketches, err := generator.Draw(t.evaluator.GetPhotos(), map[string]float64{GetStudioName(member): 1}, t.seed)
		if err != nil {
			return drawn, err
		}
		drawn.styles = append(drawn.styles, sketches)
	}
	drawn.blend, err = generator.Draw(t.evaluator.GetPhotos(), nil, t.seed)
	return drawn, err
}

func (t *trial) scoreDrawing(outcome *result, drawn drawing) (err error) {
	partnerCount, size := float64(len(drawn.styles)-1), t.config.ImageSize
	for member := 1; member < len(drawn.styles); member++ {
		sketches, expected := drawn.styles[member], t.evaluator.RenderMemberReference(member)
		_, spectralError, err := t.evaluator.MeasureStyleError(sketches, member)
		if err != nil {
			return err
		}
		outcome.styleError += spectralError / partnerCount
		outcome.detailError += blendscore.MeasureDetailError(sketches, expected, size) / partnerCount
		outcome.patchDistance += blendscore.MeasurePatchDistance(sketches, expected, size) / partnerCount
	}
	outcome.score, err = t.evaluator.ScoreSketches(drawn.blend)
	return err
}
