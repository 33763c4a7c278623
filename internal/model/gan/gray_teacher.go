package gan

import (
	"context"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/groups"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/outline"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/gan/teacher"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	teacherBatchSize = 4
	// maxTeacherStepsPerPair shows the teacher each drawing at most 64 times. With more, it memorizes a small data set.
	maxTeacherStepsPerPair = 64 / teacherBatchSize
)

// samplePairs returns at most maxCount pairs with distinct sketches, in random order.
func (p *pretraining) samplePairs(maxCount int) *dataset.Pairs {
	var indexes []int
	isSelected := map[string]bool{}
	for _, index := range p.random.Perm(p.pairs.GetCount()) {
		if sketch := p.pairs.GetSketch(index); len(indexes) < minPairCount || !isSelected[string(sketch)] {
			isSelected[string(sketch)], indexes = true, append(indexes, index)
		}
		if len(indexes) == maxCount {
			break
		}
	}
	return p.pairs.SelectPairs(indexes)
}

// prepareRealPairs returns pairs with the photos prepared.
func (p *pretraining) prepareRealPairs(ctx context.Context, pairs *dataset.Pairs) (*sampleSet, error) {
	reals, source, seed := p.newSampleSet(pairs.GetCount(), p.ImageSize), newPhotoSource(pairs, p.preparer), p.random.Uint64()
	return reals, training.RunParallel(ctx, pairs.GetCount(), func(ctx context.Context, index int) error {
		copy(reals.getPhoto(index), source.preparePhoto(pairs.GetPhoto(index), rand.New(rand.NewPCG(seed, uint64(index)))))
		copy(reals.getSketch(index), pairs.GetSketch(index))
		return training.Yield(ctx)
	})
}

// exteriorLoss compares the pixels outside the garment. The embeddings tolerate a line that spreads by a fraction of a pixel,
// which is most of the error of a blend near the own style.
type exteriorLoss struct {
	meanError float32
	// clipper may be nil.
	clipper *outlierClipper
}

func computeExteriorResiduals(tape *nn.Tape, sketches *nn.Tensor, reals batch) *nn.Tensor {
	exterior := tape.Clamp(tape.ApplyAffine(tape.SliceChannels(reals.photos, outline.DepthChannel, 1), -6, 0.5), 0, 1)
	return tape.Multiply(tape.Combine(sketches, 1, reals.sketches, -1), exterior)
}

func (l *exteriorLoss) addLoss(tape *nn.Tape, sketches *nn.Tensor, reals batch) {
	// A larger error than maxExactError comes from random strokes, such as wobble or dashes, which this loss would blur.
	const maxWeight, maxExactError, meanRate = 25, 0.001, 0.02
	exactness := maxExactError / max(l.meanError, maxExactError)
	residuals := computeExteriorResiduals(tape, sketches, reals)
	if l.clipper != nil {
		residuals = l.clipper.clipResiduals(tape, residuals)
	}
	l.meanError += meanRate * (tape.AddSquaredError(residuals, nil, maxWeight*exactness*exactness) - l.meanError)
}

// trainGrayTeacher trains the teacher on the style's largest group of sketches, or on all groups if the photos determine them.
func (p *pretraining) trainGrayTeacher(ctx context.Context) error {
	// A teacher that continues from another one already has the features of the photos.
	const updateDivisor, childDivisor = 6, 12
	stepCount := p.TeacherStepCount
	if p.isUpdate {
		stepCount /= updateDivisor
	} else if p.start != nil {
		stepCount /= childDivisor
	}
	sampled := p.samplePairs(min(p.MaxPairCount, max(stepCount, minPairCount)))
	oneHand, progress := groups.SelectOneHand(sampled), [2]float64{0, teacherShare}
	if p.HasDeposits && oneHand.GetCount() < sampled.GetCount() { // The groups may be one hand's rule, such as a fill for dark garments.
		err := p.fitGrayTeacher(ctx, sampled, stepCount, [2]float64{0, teacherShare / 2})
		if err != nil || groups.ReproducesGroups(sampled, p.drawWithTeacher) {
			return err
		}
		progress[0] = teacherShare / 2
	}
	if err := p.fitGrayTeacher(ctx, oneHand, stepCount, progress); err != nil {
		return err
	}
	p.Fit.OtherHandShare = groups.MeasureOtherHandShare(sampled, p.drawWithTeacher)
	return nil
}

// fitGrayTeacher trains a generator on real pairs, against a critic that is then discarded. It reports the fractions of progress
// from the first to the second.
func (p *pretraining) fitGrayTeacher(ctx context.Context, selected *dataset.Pairs, stepCount int, progress [2]float64) error {
	const criticRate, reportInterval = 0.008, 512
	generator, teacherRate := network.NewGenerator(p.Teacher, p.PlaneSize), float32(0.012)
	generator.Initialize(p.random)
	if p.start != nil {
		copyParameters(generator.ListParameters(), p.start.teacher.ListParameters())
		if !p.isUpdate {
			generator.ResetStyle(p.random)
			teacherRate = generatorRate
		}
	}
	p.preparer, p.teacher = grayPreparer{}, generator
	aligned := teacher.AlignPairs(selected)
	reals, err := p.prepareRealPairs(ctx, aligned)
	if err != nil {
		return err
	}
	stepCount = min(stepCount, maxTeacherStepsPerPair*reals.getCount())
	if p.HasDeposits && !p.isUpdate {
		p.initializeHatches(generator, reals)
	}
	critic := network.NewCritic(reals.channelCount)
	network.InitializeKernels(critic.ListParameters(), p.random)
	trainer := newGeneratorTrainer(generator, teacherRate, liveCriticTuning)
	var exterior exteriorLoss
	adversary := newCriticTrainer(critic, critic.ListParameters(), criticRate)
	if p.HasDeposits {
		// The exterior's error varies more between ordinary pairs.
		trainer.clipper, exterior.clipper = &outlierClipper{maxRelativeDistance: 1.3}, &outlierClipper{maxRelativeDistance: 3}
	}
	err = p.runSteps(ctx, 0, stepCount, func(step int) {
		if step%reportInterval == 0 {
			p.reportProgress(&apiv1.PretrainProgress{CompletedFraction: progress[0] + (progress[1]-progress[0])*float64(step)/float64(stepCount)})
		}
		pairs, rateFactor := reals.sampleBatch(p.tape, teacherBatchSize, p.CropSize, p.random), computeRateFactor(step, stepCount)
		targets := p.filters.EmbedSketches(p.tape, pairs.sketches)
		goal := objective{photos: pairs.photos, targets: targets, variance: trainer.meanDistance, critic: critic, criticWeightFactor: 1}
		trainer.addLoss = func(sketches *nn.Tensor) { exterior.addLoss(p.tape, sketches, pairs) }
		fakes, _ := p.runGeneratorStep(trainer, goal, rateFactor)
		p.runCriticStep(adversary, pairs, fakes, rateFactor)
	})
	if err != nil {
		return err
	}
	if p.Fit = p.measureTeacherFit(generator, reals, reals.countHeldOut()); aligned != selected {
		p.Fit.Error = max(p.Fit.Error, p.measureUnregisteredError(selected))
	}
	if !p.HasDeposits {
		return nil
	}
	typical, err := p.listTypicalSamples(ctx, generator, reals)
	p.pairs = selected.SelectPairs(typical) // They supply the photos of the samples.
	return err
}

// measureUnregisteredError judges the teacher on photos of pairs as they were taken. A photo that is warped onto its
// sketch shows where that sketch has its ink, even if the sketch is unrelated to the garment.
func (p *pretraining) measureUnregisteredError(pairs *dataset.Pairs) float64 {
	const maxCount = 32 // The teacher has seen none of them unwarped, so they need not be held out.
	count := min(maxCount, pairs.GetCount())
	samples := p.newSampleSet(count, p.ImageSize)
	for index := range count {
		copy(samples.getPhoto(index), p.preparer.Prepare(pairs.GetPhoto(index)))
		mask := plane.DecodeBytes(samples.getPhoto(index), p.ImageSize)[outline.DepthChannel].SelectAbove(0.5)
		ink := plane.DecodeBytes(pairs.GetSketch(index), p.ImageSize)[0]
		warp := registration.MatchMoments(registration.FindRegion(ink), mask)
		copy(samples.getSketch(index), plane.EncodeBytes(warp.Apply(ink)...))
	}
	return p.measureTeacherFit(p.teacher, samples, count).Error
}

// initializeHatches starts a noise plane as straight lines for each hatch of the real sketches. From noise, a plane forms patches
// of different phases, and some sketches then lack the hatch.
func (p *pretraining) initializeHatches(generator *network.Generator, reals *sampleSet) {
	const batchCount, planeRMS = 32, 0.5
	meter, spectrum, taps := network.NewSpectrumMeter(p.PlaneSize), network.NewSpectrum(p.PlaneSize), nn.NewGaussianTaps(1)
	sampleStrokes := func() *nn.Tensor {
		pairs := reals.sampleBatch(p.tape, teacherBatchSize, p.CropSize, p.random)
		// A thick outline would hide the hatch of a narrow garment.
		interior := p.tape.Clamp(p.tape.ApplyAffine(p.tape.SliceChannels(pairs.photos, outline.DepthChannel, 1), 4, -1.6), 0, 1)
		strokes := p.tape.Multiply(p.tape.Combine(pairs.sketches, 1, p.tape.Blur(pairs.sketches, taps), -1), interior)
		return p.tape.ApplyAffine(strokes, 1, 0.1) // The meter divides by the mean.
	}
	for range batchCount {
		p.tape.ResetForInference()
		meter.AddSketches(sampleStrokes(), sampleStrokes(), 1)
	}
	spectrum.Train(meter)
	planes := nn.NewParameter("planes", generator.Planes.Shape)
	hatchCount, length := len(spectrum.SamplePlanes(planes, p.random)), p.PlaneSize*p.PlaneSize
	for index := range hatchCount {
		if values := planes.Values[index*length:][:length]; slices.Max(values) > 0 {
			nn.CombineValues(generator.Planes.Values[index*length:][:length], values, planeRMS/computeRMS(values), values, 0)
		}
	}
}
