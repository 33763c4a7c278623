package leakage

import (
	"context"
	"fmt"
	"math/rand/v2"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/ablation"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// observedRoundCount is the number of a mix's last rounds whose deltas are observed.
const observedRoundCount = 8

// observer replays a studio's rounds on bases of its choice. It knows more than a node or a partner does: the studio's head,
// optimizer and live generator before each round. It does not know which samples the round draws.
type observer struct {
	config *gan.Config
	layout *model.Layout
	rounds []*apiv1.RoundTask
}

// newObserver records the rounds of a mix whose trunk is trained on base alone.
func newObserver(ctx context.Context, config *gan.Config, base gan.BaseView) (*observer, error) {
	layout, err := ablation.NewLayout(config)
	if err != nil {
		return nil, err
	}
	o := &observer{config: config, layout: layout}
	result := &apiv1.RoundResult{Weights: o.layout.NewWeights(&apiv1.MixSpec{Request: &apiv1.MixRequest{}}).GetShared()}
	for round := range config.RoundCount {
		task := &apiv1.RoundTask{
			Model: config.Name, Version: uint32(round), Seed: uint64(round),
			Shared: result.GetWeights(), LocalState: result.GetLocalState(),
		}
		if result, err = base.TrainRound(ctx, task); err != nil {
			return nil, err
		}
		o.rounds = append(o.rounds, task)
	}
	o.rounds = o.rounds[max(0, len(o.rounds)-observedRoundCount):]
	return o, nil
}

// computeDelta returns the change of the trunk in a round. An upload goes through the codec. Otherwise the delta is exact,
// and the round is cut to a fraction of its steps, which is enough for a signature.
func (o *observer) computeDelta(
	ctx context.Context, base gan.BaseView, round int, seed uint64, isUpload bool,
) ([]float64, error) {
	const signatureDivisor = 16
	task := proto.CloneOf(o.rounds[round])
	if task.Seed = seed; !isUpload {
		divisor := uint32(max(1, min(signatureDivisor, o.config.RoundStepCount/o.config.RoundCount/4)))
		task.Version, task.RoundCount = task.GetVersion()*divisor, uint32(o.config.RoundCount)*divisor
	}
	result, err := base.TrainRound(ctx, task)
	if err != nil {
		return nil, err
	}
	delta := make([]float64, len(task.GetShared()))
	for index, weight := range result.GetWeights() {
		delta[index] = float64(weight - task.GetShared()[index])
	}
	if isUpload {
		encoded, err := o.layout.EncodeDeltaWithFeedback(0, task.GetShared(), result.GetWeights(), nil, apiv1.MaxBudgetBytes)
		if err != nil {
			return nil, err
		}
		for index, residual := range encoded.Residual {
			delta[index] -= float64(residual)
		}
	}
	return delta, nil
}

// background is the distribution of a round's uploads when the logo is unknown.
type background struct {
	mean []float64
	// deviations has one centered upload per row. gram factors their Gram matrix plus a ridge.
	deviations *mat.Dense
	gram       mat.Cholesky
	variance   float64
}

func (o *observer) measureBackground(
	ctx context.Context, getBase func() gan.BaseView, round, runCount int, random *rand.Rand,
) (*background, error) {
	weightCount := len(o.rounds[round].GetShared())
	b := &background{mean: make([]float64, weightCount), deviations: mat.NewDense(runCount, weightCount, nil)}
	for run := range runCount {
		upload, err := o.computeDelta(ctx, getBase(), round, random.Uint64(), true)
		if err != nil {
			return nil, err
		}
		b.deviations.SetRow(run, upload)
		floats.AddScaled(b.mean, 1/float64(runCount), upload)
	}
	for run := range runCount {
		floats.Sub(b.deviations.RawRowView(run), b.mean)
	}
	var gram mat.SymDense
	gram.SymOuterK(1, b.deviations)
	b.variance = gram.Trace() / float64(runCount)
	for run := range runCount {
		gram.SetSym(run, run, gram.At(run, run)+0.1*b.variance)
	}
	if !b.gram.Factorize(&gram) {
		return nil, fmt.Errorf("the %d uploads of observed round %d do not vary", runCount, round)
	}
	return b, nil
}

// whitenUpload returns the deviation of upload from the mean, times the inverse of the estimated covariance.
func (b *background) whitenUpload(upload []float64) ([]float64, error) {
	floats.Sub(upload, b.mean)
	deviation := mat.NewVecDense(len(upload), upload)
	var products, coefficients, explained mat.VecDense
	products.MulVec(b.deviations, deviation)
	if err := b.gram.SolveVecTo(&coefficients, &products); err != nil {
		return nil, err
	}
	explained.MulVec(b.deviations.T(), &coefficients)
	deviation.SubVec(deviation, &explained)
	deviation.ScaleVec(1/b.variance, deviation)
	return upload, nil
}

// observeMixes returns the whitened uploads of mixCount mixes, by mix and round. getShadow and getActual return the base that
// the observer assumes and the studio's own.
func (o *observer) observeMixes(
	ctx context.Context, getShadow, getActual func() gan.BaseView, mixCount, runCount int, random *rand.Rand,
) ([][][]float64, error) {
	uploads := make([][][]float64, mixCount)
	for round := range o.rounds {
		background, err := o.measureBackground(ctx, getShadow, round, runCount, random)
		if err != nil {
			return nil, err
		}
		for mix := range uploads {
			upload, err := o.computeDelta(ctx, getActual(), round, random.Uint64(), true)
			if err == nil {
				upload, err = background.whitenUpload(upload)
			}
			if err != nil {
				return nil, err
			}
			uploads[mix] = append(uploads[mix], upload)
		}
	}
	return uploads, nil
}
