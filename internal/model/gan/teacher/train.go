package teacher

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/groups"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// Options configures Train. The zero value trains from public weights alone.
type Options struct {
	Seed uint64
	// HasLayout is the argument of New. It also selects the losses for bent hatches and sparse marks, which the -v2 models lack.
	HasLayout bool
	// Previous is the style's teacher before a few pairs were added. If it takes the same inputs, training starts from it, keeps
	// its tile and is much shorter. It then learns no new marks or patterns.
	Previous *Teacher
	// Checkpoint resumes a run with the same pairs and options. Any other checkpoint is ignored.
	Checkpoint []byte
	// Report, if not nil, receives the completed fraction. encodeCheckpoint is valid during the call. An error ends the run.
	Report func(fraction float64, encodeCheckpoint func() []byte) error
	// StepCount replaces the default number of steps if it is not 0.
	StepCount int
}

// Result is a trained teacher.
type Result struct {
	*Teacher
	// TestPairs are from the hand that the teacher learned. As many as the style could spare were held out from the training.
	TestPairs *dataset.Pairs
	// HasGroups is set if the sketches of the style form several groups.
	HasGroups bool
	// Proportions is how the sketches differ in shape from the photos, whose shapes the teacher draws.
	Proportions proportion.Parameters
}

// reportInterval is the number of steps between calls of Options.Report.
const reportInterval = 25

// run is the state of one call of Train.
type run struct {
	options   Options
	plan      plan
	pairs     selection
	testPairs *dataset.Pairs
	// startDigest identifies the weights from which the run started.
	startDigest [sha256.Size]byte
	pairsDigest []byte

	// These fields are in a checkpoint. warps is empty if the pairs are aligned.
	stepIndex     int
	live, average *Teacher
	critic        *critic
	optimizer     *nn.Optimizer
	warps         []registration.Warp
	// inkMeans holds the running means of the ink inside the garments, in the targets and in the teacher's sketches.
	inkMeans [2]float32
	// typicalLineInk is the state of limitRewards.
	typicalLineInk [1]float32
	// lossHistories is the state of maskRareResiduals. It is empty without options.HasLayout.
	lossHistories []lossHistory
	// meanErrors is the state of amplifyMeanErrors. It is empty without options.HasLayout.
	meanErrors []float32
	// cropErrors is the state of selectCrop.
	cropErrors layout.ErrorGrid

	// prepared holds each pair's prepared photo, and registered its sketch in the frame of the photo.
	prepared   []compactPhoto
	registered [][]uint8
	// regions is the state of decodeRegion.
	regions [][]uint8
	// waves are the periodic patterns of the sketches, and hasHatch is set if one is distinct.
	waves    []wave
	hasHatch bool
	// toneTaps blurs the tone loss. fineTaps minus ridgeTaps is a band-pass filter for lines, and coarseTaps blurs the mask.
	toneTaps, fineTaps, ridgeTaps, coarseTaps []float32
	toneWeight, edgeWeight                    float32
	// tracing and sparseShare are the results of measureTracing and measureSparseShare.
	tracing     tracing
	sparseShare float32
	isTileFixed bool
	shards      []*shard
}

// Train returns the teacher of a style with color photos. The result depends only on pairs and options, and not on the
// checkpoint from which it resumes.
func Train(ctx context.Context, pairs *dataset.Pairs, options Options) (*Result, error) {
	if !pairs.IsColor || pairs.GetCount() == 0 {
		return nil, fmt.Errorf("teacher needs color pairs; got %d pairs with %d channels",
			pairs.GetCount(), pairs.GetChannelCount())
	}
	oneHand := groups.SelectOneHand(pairs)
	candidates := listCandidates(pairs, oneHand)
	var runs []*run
	isResumed := false
	// The checkpoint of a run means that the teachers before it have been rejected.
	for index := len(candidates) - 1; index >= 0 && !isResumed; index-- {
		r, err := newRun(candidates[index], options.scaleProgress(float64(index)/float64(len(candidates)), float64(index+1)/float64(len(candidates))))
		if err != nil {
			return nil, err
		}
		runs, isResumed = append(runs, r), r.restoreCheckpoint(options.Checkpoint)
	}
	for ; ; runs, isResumed = slices.Delete(runs, len(runs)-1, len(runs)), false {
		trained, err := runs[len(runs)-1].trainTeacher(ctx, isResumed)
		if err != nil {
			return nil, err
		}
		drawSketch := func(photo []uint8, seed uint64) []uint8 { return trained.Draw(trained.Prepare(photo), seed) }
		if len(runs) == 1 || groups.ReproducesGroups(candidates[len(candidates)-len(runs)], drawSketch) {
			trained.HasGroups = oneHand != pairs
			return trained, nil
		}
	}
}

// listCandidates returns the sets of pairs on which teachers are trained, until one reproduces its groups from the photos. The groups
// may be one hand's rule, such as a fill for dark garments, which only a teacher of them all can show.
func listCandidates(pairs, oneHand *dataset.Pairs) []*dataset.Pairs {
	if oneHand.GetCount() == pairs.GetCount() {
		return []*dataset.Pairs{oneHand}
	}
	if rule := groups.SelectRuleGroups(pairs); rule != nil {
		return []*dataset.Pairs{pairs, rule, oneHand}
	}
	return []*dataset.Pairs{pairs, oneHand}
}

// scaleProgress returns options that report the fractions from start to end.
func (o Options) scaleProgress(start, end float64) Options {
	if report := o.Report; report != nil {
		o.Report = func(fraction float64, encodeCheckpoint func() []byte) error {
			return report(start+fraction*(end-start), encodeCheckpoint)
		}
	}
	return o
}

// trainTeacher runs the remaining steps. isResumed is the result of restoreCheckpoint.
func (r *run) trainTeacher(ctx context.Context, isResumed bool) (_ *Result, err error) {
	if isResumed {
		err = r.preparePairs(ctx)
	} else {
		err = r.analyzePairs(ctx)
	}
	if err == nil {
		err = r.measureTracing(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.scaleToneLoss()
	r.scaleEdgeReward()
	r.sharpenEdgeReward()
	r.sparseShare = r.measureSparseShare()
	r.isTileFixed = r.hasFixedTile()
	nn.Parameters{r.live.tile}.SetTrainable(!r.isTileFixed)
	for range shardCount {
		r.shards = append(r.shards, r.newShard())
	}
	interval := r.plan.stepCount/r.plan.refinementDivisor + 1
	for refinement := 1; refinement <= r.plan.refinementCount; refinement++ {
		// A checkpoint of the step at which a refinement is due follows that refinement.
		if end := refinement * interval; r.stepIndex < end && end < r.plan.stepCount {
			if err = r.trainSteps(ctx, end); err == nil {
				err = r.refineWarps(ctx)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	if err := r.trainSteps(ctx, r.plan.stepCount); err != nil {
		return nil, err
	}
	trained, err := Decode(r.average.Encode()) // Decode refuses weights that are not finite.
	if err != nil {
		return nil, err
	}
	proportions, err := r.measureProportions(ctx)
	if err != nil {
		return nil, err
	}
	return &Result{Teacher: trained, TestPairs: r.testPairs, Proportions: proportions}, nil
}

// trainSteps runs the steps before end.
func (r *run) trainSteps(ctx context.Context, end int) (err error) {
	team := training.StartTeam(ctx, training.MaxTeamSize)
	defer func() { err = cmp.Or(err, team.Stop()) }()
	for r.stepIndex < end {
		if r.options.Report != nil && r.stepIndex%reportInterval == 0 {
			err = r.options.Report(float64(r.stepIndex)/float64(r.plan.stepCount), r.encodeCheckpoint)
		}
		if err = cmp.Or(err, training.Yield(ctx)); err != nil {
			return err
		}
		r.trainStep(team)
	}
	return nil
}

func newRun(pairs *dataset.Pairs, options Options) (*run, error) {
	r := &run{options: options, plan: selectPlan(options.HasLayout, false)}
	start, err := New(pairs.Size, options.HasLayout)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	if start.hasInputsOf(options.Previous) {
		start, r.plan = options.Previous, selectPlan(options.HasLayout, true)
	} else {
		start.network.Initialize(random)
		if start.hasLayout {
			nn.FillNormal(start.position.Kernel.Values, 0.3, random)
		}
		if start.Finder, err = finder.LoadPublic(); err != nil {
			return nil, err
		}
	}
	r.pairs, r.testPairs = splitPairs(pairs, r.plan.maxPairCount)
	r.startDigest = sha256.Sum256(start.Encode())
	for _, clone := range []**Teacher{&r.live, &r.average} {
		if *clone, err = Decode(start.Encode()); err != nil {
			return nil, err
		}
	}
	if r.waves, r.hasHatch = r.findWaves(); start != options.Previous {
		r.initializeTile(random)
	}
	r.adaptPlan()
	r.optimizer = nn.NewOptimizer(r.plan.momentum, 0.99)
	r.live.network.AddToOptimizer(r.optimizer, r.plan.generatorRate, r.plan.generatorRate/5)
	r.optimizer.AddAdam(r.plan.tileRate, r.live.tile)
	if options.HasLayout {
		gridSize := getErrorGridSize(pairs.Size)
		r.lossHistories, r.meanErrors = make([]lossHistory, lossHistoryCount), make([]float32, gridSize*gridSize)
		r.optimizer.AddMuon(r.plan.positionRate, r.live.position.Kernel)
	}
	r.critic = newCritic()
	r.critic.startTraining(random, r.optimizer, r.plan.criticRate)
	return r, nil
}

func (t *Teacher) hasInputsOf(other *Teacher) bool {
	return other != nil && other.size == t.size && other.hasLayout == t.hasLayout
}

// scaleToneLoss scales the tone loss so that blank paper has a loss of 1, whatever the pen.
func (r *run) scaleToneLoss() {
	indices, meanSquare := spreadIndices(r.pairs.GetCount(), alignmentSampleCount), float32(1e-4)
	for _, index := range indices {
		blurred := r.decodeSketch(index).Blur(toneSigma * math.Sqrt(r.getScale()))
		meanSquare += blurred.MultiplyValues(blurred).ComputeMean() / float32(len(indices))
	}
	r.toneTaps, r.toneWeight = nn.NewGaussianTaps(toneSigma*math.Sqrt(r.getScale())), 1/meanSquare
	r.coarseTaps = nn.NewGaussianTaps(edgeCoarseSigma * r.getScale())
}

// getScale returns the number of the pairs' pixels per pixel at size 128, for which the lengths of the losses were tuned.
func (r *run) getScale() float64 { return max(1, float64(r.pairs.Size)/128) }

func (r *run) decodeSketch(index int) plane.Plane {
	return plane.DecodeBytes(r.pairs.GetSketch(index), r.pairs.Size)[0]
}
