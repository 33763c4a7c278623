package gan

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/fidelity"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// foldDrawer draws an outline around a tone of 15% ink, with soft vertical folds whose amplitude is its value.
type foldDrawer float64

func (foldDrawer) ListParameters() nn.Parameters { return nil }

func (amplitude foldDrawer) Draw(prepared []uint8, _ uint64) []uint8 {
	const size, periodPixels = 128, 16
	mask := plane.DecodeBytes(prepared, size)[0].SelectAbove(0.5)
	interior := mask.Erode(2)
	return plane.EncodeBytes(plane.Generate(size, size, func(x, y int) float32 {
		if interior.GetPixel(x, y) == 0 {
			return mask.GetPixel(x, y)
		}
		return float32(0.15 + float64(amplitude)*math.Sin(2*math.Pi*float64(x)/periodPixels))
	}))
}

// createTestSet returns samples with the sketches of style as their real drawings.
func createTestSet(samples *sampleSet, style drawer) *testSet {
	tests := &testSet{size: samples.size}
	for index := range samples.getCount() {
		copy(samples.getSketch(index), style.Draw(samples.getPhoto(index), uint64(index+1)))
		tests.warpedPhotos = append(tests.warpedPhotos, samples.getPhoto(index))
		tests.profiles = append(tests.profiles, tests.computeProfile(index, samples.getSketch(index)))
	}
	return tests
}

func TestVerdictNamesWhatAGeneratorLoses(t *testing.T) {
	t.Parallel()
	striped, _ := createStripedTrainer(t)
	for expected, test := range map[string]struct{ style, similar, wrong drawer }{
		"too little contrast":      {foldDrawer(0.15), foldDrawer(0.11), foldDrawer(0)},
		"pattern|dotting|contrast": {stripeDrawer(16), stripeDrawer(14), stripeDrawer(4)},
		"too little .*":            {ruleDrawer{hasRules: true}, ruleDrawer{hasRules: true}, ruleDrawer{}},
	} {
		tests := createTestSet(striped.base.samples, test.style)
		describeProblem := func(style drawer) string {
			profiles, err := tests.profileStyle(t.Context(), style)
			require.NoError(t, err)
			difference, err := fidelity.CompareProfiles(t.Context(), profiles, tests.profiles)
			require.NoError(t, err)
			return fit{TargetRMS: 1, Difference: difference}.describeTeacherProblem()
		}
		require.Empty(t, describeProblem(test.similar), expected)
		require.Regexp(t, expected, describeProblem(test.wrong))
	}
}

func TestStyleThatOnlyPartnersLoseIsPoorForThem(t *testing.T) {
	t.Parallel()
	folded, w := createStripedTrainer(t) // Its generators take 2 steps.
	p := &pretraining{workspace: w, base: *folded.base}
	p.teacher, p.Fit, folded.base = foldDrawer(0.15), fit{TargetRMS: 1}, &p.base
	require.NoError(t, p.compareWithTests(t.Context(), createTestSet(p.samples, foldDrawer(0.15))))
	require.Empty(t, p.Fit.describeTeacherProblem())
	require.Contains(t, p.describeSharedProblem(), "partners' sketches")
	head, err := folded.TrainHead(t.Context(), &apiv1.HeadTask{Model: w.Name, Shared: w.newInitialDiscriminator().ListTrunk().AppendValues(nil)})
	require.NoError(t, err)
	require.True(t, head.GetIsTeacherPoor())
}

// ruleDrawer fills the garment with thin diagonal lines, and optionally draws horizontal rules over them.
type ruleDrawer struct{ hasRules bool }

func (ruleDrawer) ListParameters() nn.Parameters { return nil }

func (d ruleDrawer) Draw(prepared []uint8, seed uint64) []uint8 {
	const size, linePeriod, rulePeriod = 128, 4, 12
	mask := plane.DecodeBytes(prepared, size)[0].SelectAbove(0.5)
	return plane.EncodeBytes(plane.Generate(size, size, func(x, y int) float32 {
		isRule := d.hasRules && (y+5*int(seed))%rulePeriod == 0
		return mask.GetPixel(x, y) * max(plane.ConvertBool((x+y)%linePeriod == 0), 0.5*plane.ConvertBool(isRule))
	}))
}

// fillDrawer fills the garment evenly, in a gray that depends on the seed and not on the photo.
type fillDrawer struct{}

func (fillDrawer) ListParameters() nn.Parameters { return nil }

func (fillDrawer) Draw(prepared []uint8, seed uint64) []uint8 {
	const size = 128
	ink := 0.2 + 0.05*float32(seed%3)
	mask := plane.DecodeBytes(prepared, size)[0].SelectAbove(0.5)
	return plane.EncodeBytes(mask.CombineValues(mask.Erode(2), func(garment, interior float32) float32 { return garment - (1-ink)*interior }))
}

func TestPartnerVerdictAcceptsEvenFillsOfSeveralGrays(t *testing.T) {
	filled, w := createStripedTrainer(t)
	samples := filled.base.samples
	for index := range samples.getCount() {
		copy(samples.getSketch(index), fillDrawer{}.Draw(samples.getPhoto(index), uint64(index)))
	}
	task := trainPartner(t, filled.config, filled)
	discriminator, err := w.loadFrozenDiscriminator(task.GetShared(), task.GetMembers()[1].GetRow())
	require.NoError(t, err)
	require.Empty(t, w.measurePartnerFit(fillDrawer{}, samples, discriminator).describePartnerProblem())
}

func TestBaseOfAnEarlierReleaseStaysPoor(t *testing.T) {
	require.NotEmpty(t, fit{TargetRMS: 1, IsFlat: true}.describeTeacherProblem())
	require.NotEmpty(t, fit{TargetRMS: 1, PatternLoss: 0.6}.describeTeacherProblem())
}
