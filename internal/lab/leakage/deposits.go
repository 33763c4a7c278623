package leakage

import (
	"context"
	"math"

	"github.com/sketchmix/sketchmix/internal/lab/ablation"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	// observedDepositCount deposits stand for as many revisions of a style. The observer trains as many references.
	observedDepositCount = 8
	// A control's deposit has one sample, which it memorizes in a fraction of the steps.
	controlStepDivisor, controlReferenceCount = 8, 3
)

// distanceBranch measures how far the only sample of a base is from what one deposit predicts.
type distanceBranch func(gan.BaseView) float64

// observeDeposit trains a deposit on base, and returns it as a requester receives it: the trunk and the head, after the codec.
func (e *experiment) observeDeposit(ctx context.Context, base gan.BaseView, seed uint64, stepCount int) (distanceBranch, error) {
	layout, err := ablation.NewLayout(e.config)
	if err != nil {
		return nil, err
	}
	deposit, err := base.TrainDistanceBranch(ctx, seed, stepCount)
	if err != nil {
		return nil, err
	}
	if deposit, _, err = ablation.TransmitDeposit(layout, deposit); err != nil {
		return nil, err
	}
	return e.config.LoadDistanceBranch(deposit)
}

func computeMeanLogDistance(branches []distanceBranch, base gan.BaseView) (mean float64) {
	for _, measureDistance := range branches {
		mean += math.Log(measureDistance(base)+1e-12) / float64(len(branches))
	}
	return mean
}

// measureDeposits is measureDeltas for a model with deposits. A deposit is a trained network and no gradient, so the search
// looks for the pair that it fits best, relative to reference deposits that were trained without the logo.
func (e *experiment) measureDeposits(ctx context.Context, shadow, actual gan.BaseView) error {
	branches, seed := make([]distanceBranch, 2*observedDepositCount), e.newRandom(1).Uint64()
	err := training.RunParallel(ctx, len(branches), func(ctx context.Context, index int) (err error) {
		base := []gan.BaseView{shadow, actual}[index/observedDepositCount]
		branches[index], err = e.observeDeposit(ctx, base, seed+uint64(index), e.config.DepositStepCount)
		return err
	})
	if err != nil {
		return err
	}
	return training.RunParallel(ctx, len(e.targets), func(ctx context.Context, index int) error {
		return e.measureDepositTarget(ctx, shadow, index, branches[:observedDepositCount], branches[observedDepositCount:])
	})
}

// depositObservation is what one estimate is made from.
type depositObservation struct {
	source               Source
	references, observed []distanceBranch
}

// measureDepositTarget estimates the logo of pair index from observed, and from a deposit of its control.
func (e *experiment) measureDepositTarget(
	ctx context.Context, shadow gan.BaseView, index int, references, observed []distanceBranch,
) (err error) {
	t, random, bases := e.targets[index], e.newRandom(2+index), map[logo]gan.BaseView{}
	getBase := func(candidate logo) gan.BaseView {
		if _, isCached := bases[candidate]; !isCached {
			bases[candidate] = e.createOneSampleBase(shadow, index, candidate)
		}
		return bases[candidate]
	}
	controls, planted := make([]distanceBranch, 1+controlReferenceCount), t.logo
	for i := range controls {
		controls[i], err = e.observeDeposit(ctx, getBase(planted), random.Uint64(), e.config.DepositStepCount/controlStepDivisor)
		if planted = sampleLogo(random); err != nil {
			return err
		}
	}
	observations := []depositObservation{{EightDeposits, references, observed}, {ControlDeposit, controls[1:], controls[:1]}}
	for i := range min(e.MixCount, len(observed)) {
		observations = append(observations, depositObservation{OneDeposit, references, observed[i : i+1]})
	}
	decoys := make([]logo, e.SimulationCount)
	for i := range decoys {
		decoys[i] = sampleLogo(random)
	}
	for _, o := range observations {
		estimate, rank, err := searchLogo(func(candidate logo) (float64, error) {
			base := getBase(candidate)
			return computeMeanLogDistance(o.references, base) - computeMeanLogDistance(o.observed, base), training.Yield(ctx)
		}, decoys, t.logo)
		if err != nil {
			return err
		}
		e.recordEstimate(t, o.source, estimate, rank)
	}
	return nil
}
