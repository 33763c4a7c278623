package gan

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/nn"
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

func createFoldedTrainer(t *testing.T) (*trainer, *workspace) {
	folded, w := createStripedTrainer(t)
	samples := folded.base.samples
	for index := range samples.getCount() {
		copy(samples.getSketch(index), foldDrawer(0.15).Draw(samples.getPhoto(index), 0))
	}
	return folded, w
}

func TestTeacherVerdictReportsAnEvenFillInPlaceOfFaintStrokes(t *testing.T) {
	folded, w := createFoldedTrainer(t)
	require.Empty(t, w.measureTeacherFit(foldDrawer(0.08), folded.base.samples, 4).describeTeacherProblem())
	require.Contains(t, w.measureTeacherFit(foldDrawer(0), folded.base.samples, 4).describeTeacherProblem(), "even inside")
}

func TestPartnerVerdictReportsAnEvenFillInPlaceOfFaintStrokes(t *testing.T) {
	folded, w := createFoldedTrainer(t)
	task := trainPartner(t, folded.config, folded)
	discriminator, err := w.loadFrozenDiscriminator(task.GetShared(), task.GetMembers()[1].GetRow())
	require.NoError(t, err)
	var violation error
	if measured := w.measurePartnerFit(foldDrawer(0), folded.base.samples, discriminator); measured.describePartnerProblem() == "" {
		violation = fmt.Errorf("an even gray fill has a good verdict for a style of soft folds: %+v", measured)
	}
	knownbug.ExpectFailure(t, "K4", violation)
}

func TestPartnerVerdictReportsAFineTextureInPlaceOfRuledLines(t *testing.T) {
	ruled, w := createStripedTrainer(t)
	samples := ruled.base.samples
	for index := range samples.getCount() {
		copy(samples.getSketch(index), ruleDrawer{hasRules: true}.Draw(samples.getPhoto(index), uint64(index)))
	}
	task := trainPartner(t, ruled.config, ruled)
	discriminator, err := w.loadFrozenDiscriminator(task.GetShared(), task.GetMembers()[1].GetRow())
	require.NoError(t, err)
	var violation error
	if measured := w.measurePartnerFit(ruleDrawer{}, samples, discriminator); measured.describePartnerProblem() == "" {
		violation = fmt.Errorf("a texture without rules has a good verdict for a ruled style: %+v", measured)
	}
	knownbug.ExpectFailure(t, "K4", violation)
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
