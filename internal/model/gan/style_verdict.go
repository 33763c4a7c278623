package gan

import (
	"context"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/fidelity"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/gan/teacher"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// testSet holds the real pairs by which a color style is judged. They never leave the one-time training.
type testSet struct {
	// profiles describe the sketches as they were drawn, and warpedPhotos are the prepared photos in the shapes of those.
	profiles     []fidelity.Profile
	warpedPhotos [][]uint8
	size         int
}

// createFitSamples returns the first count test pairs, with the sketches at the position and in the proportions of their photos.
func (c *Config) createFitSamples(ctx context.Context, trained *teacher.Result, count int) (*sampleSet, error) {
	samples := c.newSampleSet(count, c.ImageSize)
	return samples, training.RunParallel(ctx, count, func(ctx context.Context, index int) error {
		prepared := trained.Prepare(trained.TestPairs.GetPhoto(index))
		copy(samples.getPhoto(index), prepared)
		copy(samples.getSketch(index), trained.MatchProportions(trained.TestPairs.GetSketch(index), prepared))
		return training.Yield(ctx)
	})
}

func (c *Config) newTestSet(ctx context.Context, trained *teacher.Result) (*testSet, error) {
	pairs, count := trained.TestPairs, trained.TestPairs.GetCount()
	tests := &testSet{make([]fidelity.Profile, count), make([][]uint8, count), c.ImageSize}
	return tests, training.RunParallel(ctx, count, func(ctx context.Context, index int) error {
		prepared, drawing := trained.Prepare(pairs.GetPhoto(index)), plane.DecodeBytes(pairs.GetSketch(index), c.ImageSize)[0]
		tests.warpedPhotos[index] = c.warpOntoDrawing(prepared, drawing, trained)
		tests.profiles[index] = tests.computeProfile(index, pairs.GetSketch(index))
		return training.Yield(ctx)
	})
}

// warpOntoDrawing returns a prepared photo in the shape of its drawing. A freehand garment is smaller and more bent than the photo's,
// which would change the statistics of its sketch as much as a lost mark does.
func (c *Config) warpOntoDrawing(prepared []uint8, drawing plane.Plane, style drawer) []uint8 {
	channels := make([]plane.Plane, finder.ChannelCount)
	for index := range channels {
		channels[index] = plane.DecodeChannel(prepared, c.ImageSize, index)
	}
	warp := registration.Register(channels[0], registration.FindRegion(drawing))
	warp.Refine(plane.DecodeBytes(style.Draw(prepared, 0), c.ImageSize)[0], drawing)
	return c.appendLayout(plane.EncodeBytes(warp.Apply(channels...)...))
}

// computeProfile describes a sketch of the photo with the given index.
func (s *testSet) computeProfile(index int, sketch []uint8) fidelity.Profile {
	return fidelity.ComputeProfile(plane.DecodeChannel(sketch, s.size, 0), plane.DecodeChannel(s.warpedPhotos[index], s.size, 0))
}

// profileStyle returns the profiles of the sketches that style draws of the photos.
func (s *testSet) profileStyle(ctx context.Context, style drawer) ([]fidelity.Profile, error) {
	profiles := make([]fidelity.Profile, len(s.profiles))
	return profiles, training.RunParallel(ctx, len(profiles), func(ctx context.Context, index int) error {
		sketch := style.Draw(s.warpedPhotos[index], uint64(index))
		finder.EraseBackdrop(s.warpedPhotos[index], s.size, sketch)
		profiles[index] = s.computeProfile(index, sketch)
		return training.Yield(ctx)
	})
}

// judgeStyle creates the test set only now, because it has four times the bytes of its pairs.
func (p *pretraining) judgeStyle(ctx context.Context) error {
	if p.trained == nil {
		return nil
	}
	tests, err := p.newTestSet(ctx, p.trained)
	if err != nil {
		return err
	}
	return p.compareWithTests(ctx, tests)
}

// compareWithTests compares the real drawings of a color style with its teacher, and with a generator such as a partner will get.
func (p *pretraining) compareWithTests(ctx context.Context, tests *testSet) error {
	teacherProfiles, err := tests.profileStyle(ctx, p.teacher)
	if err != nil {
		return err
	}
	if p.Fit.Difference, err = fidelity.CompareProfiles(ctx, teacherProfiles, tests.profiles); err != nil || p.Fit.describeTeacherProblem() != "" {
		return err
	}
	var shared drawer = p.generator
	if !p.HasDeposits {
		if shared, err = p.runLocalMix(ctx); err != nil {
			return err
		}
	}
	sharedProfiles, err := tests.profileStyle(ctx, shared)
	if err != nil {
		return err
	}
	if p.SharedDifference, err = fidelity.CompareProfiles(ctx, sharedProfiles, tests.profiles); err != nil || !p.HasDeposits {
		return err
	}
	if difference := p.comparePatterns(p.teacher, shared, p.samples, p.deposit.Spectrum); difference.Loss > p.SharedDifference.Loss {
		p.SharedDifference = difference
	}
	return nil
}

// runLocalMix returns the generator of a mix in which this style is the only partner.
func (p *pretraining) runLocalMix(ctx context.Context) (_ drawer, err error) {
	local := &trainer{config: p.Config, base: &p.base}
	round := &apiv1.RoundResult{Weights: p.newInitialDiscriminator().ListTrunk().AppendValues(nil)}
	for version := range uint32(p.RoundCount) {
		round, err = local.TrainRound(ctx, &apiv1.RoundTask{
			Model: p.Name, Seed: uint64(version), Version: version, Shared: round.GetWeights(), LocalState: round.GetLocalState(),
		})
		if err != nil {
			return nil, err
		}
	}
	head, err := local.TrainHead(ctx, &apiv1.HeadTask{Model: p.Name, Shared: round.GetWeights(), LocalState: round.GetLocalState()})
	if err != nil {
		return nil, err
	}
	task := &apiv1.GeneratorTask{Shared: round.GetWeights(), Members: []*apiv1.MemberStyle{{Row: head.GetWeights()}}}
	return local.learnPartnerStyle(ctx, task, 0, &apiv1.StyleResult{})
}

// describeDifference returns "" if the sketches that subject names are close enough to the real drawings.
func describeDifference(subject string, difference fidelity.Difference) string {
	if !difference.IsVisible() {
		return ""
	}
	return fmt.Sprintf("%s have %s (difference from the drawings %.2f, limit 1)", subject, difference.Description, difference.Loss)
}

// describeSharedProblem returns why a partner's sketches in this style are wrong, or "".
func (h *baseHeader) describeSharedProblem() string {
	if problem := h.Fit.describeTeacherProblem(); problem != "" {
		return problem
	}
	return describeDifference("this studio draws it well, but its partners' sketches will", h.SharedDifference)
}
