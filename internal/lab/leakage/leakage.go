// Package leakage measures what a built-in model's uploads reveal about one pair. It plants random logos in a few sketches and
// photos, runs the real training, and estimates the logos from the deltas or deposits and from a requester's generator.
// docs/leakage.md has the results.
package leakage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/ablation"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// Options configures Measure.
type Options struct {
	// PairCount is the size of the studio's data set, which is drawn from the given pairs.
	PairCount int
	// LogoCount sketches get a logo each, and so do as many photos of other pairs.
	LogoCount int
	// MixCount is the number of mixes that are observed, each by itself.
	MixCount int
	// SimulationCount is the number of runs from which the observer learns each background, and of logos that it tries first.
	SimulationCount int
	Seed            uint64
}

// Source is what an estimate is made from.
type Source string

// The values of Source. The control has no teacher and no other pairs: it trains on one planted pair.
const (
	OneDelta           Source = "1 delta"
	EightDeltas        Source = "8 deltas"
	RequesterGenerator Source = "requester's generator"
	PrivateTeacher     Source = "private teacher"
	ControlOneDelta    Source = "control, 1 delta"
	ControlEightDeltas Source = "control, 8 deltas"
	OneDeposit         Source = "1 deposit"
	EightDeposits      Source = "8 deposits"
	ControlDeposit     Source = "control, 1 deposit"
)

// ListSources returns the values of Source in the order of a report.
func ListSources() []Source {
	return []Source{
		OneDelta, EightDeltas, OneDeposit, EightDeposits, RequesterGenerator, PrivateTeacher,
		ControlOneDelta, ControlEightDeltas, ControlDeposit,
	}
}

// Case identifies a row of Results.
type Case struct {
	Medium Medium
	Source Source
}

// Results accumulates the outcomes of calls of Measure.
type Results map[Case]Outcome

// target is the logo of the pair with the same index.
type target struct {
	medium Medium
	logo   logo
}

type experiment struct {
	Options
	config  *gan.Config
	targets []target
	// clean and planted differ only in the logos. So do the studios shadow and actual, which were trained on them with one seed.
	clean, planted *dataset.Pairs
	shadow, actual *ablation.Studio

	mutex   sync.Mutex // guards results
	results Results
}

// Measure adds the outcomes for one random data set to results.
func Measure(ctx context.Context, config *gan.Config, pairs *dataset.Pairs, options Options, results Results) error {
	if options.LogoCount < 1 || options.PairCount < 2*options.LogoCount || options.PairCount > pairs.GetCount() {
		return fmt.Errorf("pair count is %d; expected from %d, twice the logo count, to %d, the size of the data set",
			options.PairCount, 2*options.LogoCount, pairs.GetCount())
	}
	config = new(*config)
	config.KeptSampleCount = 0 // The observed deposits train on all samples, as a real one does.
	e := &experiment{Options: options, config: config, results: results}
	random := e.newRandom(0)
	indices := random.Perm(pairs.GetCount())[:options.PairCount]
	e.clean, e.planted = pairs.SelectPairs(indices), pairs.SelectPairs(indices)
	for index := range 2 * options.LogoCount {
		t := target{[]Medium{Sketch, Photo}[index%2], sampleLogo(random)}
		t.logo.plantIn(t.medium, e.planted.GetPhoto(index), e.planted.GetSketch(index), pairs.Size)
		e.targets = append(e.targets, t)
	}
	var bases [2]gan.BaseView
	var studios [2]*ablation.Studio
	err := training.RunParallel(ctx, len(studios), func(ctx context.Context, index int) (err error) {
		task := &apiv1.PretrainTask{Seed: options.Seed}
		studios[index], err = ablation.NewStudio(ctx, config, []*dataset.Pairs{e.clean, e.planted}[index], task)
		if err == nil {
			bases[index], err = config.InspectBase(studios[index].Base)
		}
		return err
	})
	if err != nil {
		return err
	}
	e.shadow, e.actual = studios[0], studios[1]
	if err := e.measureGenerators(ctx); err != nil || options.MixCount == 0 {
		return err
	}
	if config.HasDeposits {
		return e.measureDeposits(ctx, bases[0], bases[1])
	}
	return e.measureDeltas(ctx, bases[0], bases[1])
}

func (e *experiment) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(e.Seed, uint64(stream)))
}

func (e *experiment) recordEstimate(t target, source Source, estimate logo, rank float64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	outcome := e.results[Case{t.medium, source}]
	outcome.addTrial(estimate, t.logo, rank)
	e.results[Case{t.medium, source}] = outcome
}

// measureGenerators draws the photos of the planted sketches in the studio's style, and subtracts the shadow's sketches.
func (e *experiment) measureGenerators(ctx context.Context) error {
	const drawingCount = 8 // Their random strokes average out.
	for _, source := range []Source{RequesterGenerator, PrivateTeacher} {
		mix := ablation.Mix{
			Config: e.config, Seed: e.Seed, Studios: []*ablation.Studio{e.shadow, e.actual}, Weights: []float64{1, 1},
			Conditions: ablation.Conditions{IsSupervised: source == PrivateTeacher},
		}
		generator, _, err := mix.Run(ctx)
		if err != nil {
			return err
		}
		for index, t := range e.targets {
			if t.medium != Sketch {
				continue
			}
			var estimate logo
			for drawing := range 2 * drawingCount {
				share := float64(drawing % 2)
				weights := map[string]float64{ablation.GetStudioName(0): 1 - share, ablation.GetStudioName(1): share}
				sketch, err := generator.Draw(e.clean.GetPhoto(index), weights, uint64(drawing))
				if err != nil {
					return err
				}
				estimate.addInk(sketch, e.clean.Size, 2*share-1)
			}
			e.recordEstimate(t, source, estimate.selectDarkCells(), 0)
		}
	}
	return nil
}

func (e *experiment) measureDeltas(ctx context.Context, shadow, actual gan.BaseView) error {
	o, err := newObserver(ctx, e.config, shadow)
	if err != nil {
		return err
	}
	uploads, err := o.observeMixes(ctx, func() gan.BaseView { return shadow }, func() gan.BaseView { return actual },
		e.MixCount, e.SimulationCount, e.newRandom(1))
	if err != nil {
		return err
	}
	return training.RunParallel(ctx, len(e.targets), func(ctx context.Context, index int) error {
		return e.measureTarget(ctx, o, shadow, index, uploads)
	})
}

// createOneSampleBase returns a view whose only sample is pair index with the given logo.
func (e *experiment) createOneSampleBase(view gan.BaseView, index int, planted logo) gan.BaseView {
	photo, sketch, medium := slices.Clone(e.clean.GetPhoto(index)), slices.Clone(e.clean.GetSketch(index)), e.targets[index].medium
	planted.plantIn(medium, photo, sketch, e.clean.Size)
	prepared := view.Prepare(photo)
	// A delta shows a photo with the teacher's sketch. A deposit shows most clearly that the teacher learned to omit the photo's logo.
	if medium == Photo && !e.config.HasDeposits {
		sketch = view.Draw(prepared, 0)
	}
	return view.WithOneSample(prepared, sketch)
}

// measureTarget estimates the logo of pair index from uploads, and from those of its control.
func (e *experiment) measureTarget(ctx context.Context, o *observer, shadow gan.BaseView, index int, uploads [][][]float64) error {
	t, random := e.targets[index], e.newRandom(2+index)
	createBase := func(planted logo) gan.BaseView { return e.createOneSampleBase(shadow, index, planted) }
	m, err := newMatcher(ctx, o, createBase, e.SimulationCount, random)
	if err != nil {
		return err
	}
	controlUploads, err := o.observeMixes(ctx, func() gan.BaseView { return createBase(sampleLogo(random)) },
		func() gan.BaseView { return createBase(t.logo) }, 1, e.SimulationCount/4, random)
	if err != nil {
		return err
	}
	for source, mixes := range map[Source][][][]float64{
		OneDelta: uploads, EightDeltas: uploads, ControlOneDelta: controlUploads, ControlEightDeltas: controlUploads,
	} {
		for mix, rounds := range mixes {
			observed := observation{uploads: rounds}
			if source == OneDelta || source == ControlOneDelta {
				round := (mix + index/2*e.MixCount + int(e.Seed)) % len(rounds)
				observed = observation{firstRound: round, uploads: rounds[round:][:1]}
			}
			scoreLogo := func(candidate logo) (float64, error) { return m.scoreLogo(ctx, candidate, observed) }
			estimate, rank, err := searchLogo(scoreLogo, m.decoys, t.logo)
			if err != nil {
				return err
			}
			e.recordEstimate(t, source, estimate, rank)
		}
	}
	return nil
}
