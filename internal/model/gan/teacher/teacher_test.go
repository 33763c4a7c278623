package teacher

import (
	"errors"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const testSize = 48

func newTestShard(r *run) *shard { return &shard{run: r, tape: new(nn.Tape)} }

func trainTeacher(t *testing.T, pairs *dataset.Pairs, options Options) *Teacher {
	trained, err := Train(t.Context(), pairs, options)
	require.NoError(t, err)
	return trained.Teacher
}

// measureOverlap compares the teacher's lines on a new photo with the aligned outline.
func measureOverlap(trained *Teacher, penRadius float32) float64 {
	shirt := phototest.SampleShirt(rand.New(rand.NewPCG(99, 0)))
	sketch := trained.Draw(trained.Finder.Prepare(plane.EncodeBytes(shirt.DrawPhoto(testSize)...)), 0)
	lines := plane.DecodeBytes(sketch, testSize)[0].SelectAbove(0.5)
	return float64(plane.ComputeOverlap(lines, shirt.DrawOutline(testSize, penRadius)))
}

func TestFreehandPairsTeachAlignedLinesAndHelpTheUpdate(t *testing.T) {
	t.Parallel()
	previous := trainTeacher(t, phototest.DrawPairs(1, 12, testSize, 1, true), Options{StepCount: 160})
	require.Greater(t, measureOverlap(previous, 1), 0.6)

	encoded, pairs := previous.Encode(), phototest.DrawPairs(2, 6, testSize, 2, false)
	updated := trainTeacher(t, pairs, Options{StepCount: 12, Previous: previous})
	require.Greater(t, measureOverlap(updated, 2), 0.1+measureOverlap(trainTeacher(t, pairs, Options{StepCount: 12}), 2))
	require.Equal(t, encoded, previous.Encode(), "an update must not change the previous teacher")
}

func TestResumedTrainingGivesTheSameTeacher(t *testing.T) {
	t.Parallel()
	pairs, options := phototest.DrawPairs(3, 4, 32, 1, true), Options{Seed: 7, StepCount: reportInterval + 3}
	var checkpoint []byte
	options.Report = func(_ float64, encodeCheckpoint func() []byte) error {
		checkpoint = encodeCheckpoint()
		return nil
	}
	expected := trainTeacher(t, pairs, options).Encode()
	errRestarted := errors.New("the run started from step 0")
	options.Checkpoint, options.Report = checkpoint, func(fraction float64, _ func() []byte) error {
		if fraction == 0 {
			return errRestarted
		}
		return nil
	}
	require.Equal(t, expected, trainTeacher(t, pairs, options).Encode())

	_, err := Train(t.Context(), pairs.SelectPairs([]int{0, 1}), options)
	require.ErrorIs(t, err, errRestarted, "a checkpoint must not outlive deleted pairs")
	options.Checkpoint[len(checkpoint)/2]++
	_, err = Train(t.Context(), pairs, options)
	require.ErrorIs(t, err, errRestarted, "a damaged checkpoint must be ignored")
}

// The public finder takes both shirts of these photos. The sketches show only the left one.
func TestSketchesDoNotChangeTheFinder(t *testing.T) {
	t.Parallel()
	pairs, random := dataset.NewPairsWithChannels(8, testSize, dataset.ColorChannelCount), rand.New(rand.NewPCG(4, 0))
	other := phototest.Shirt{CenterX: 0.75, CenterY: 0.5, Width: 0.35, Height: 0.6}
	for index := range pairs.GetCount() {
		drawn := phototest.Shirt{
			CenterX: 0.28, CenterY: 0.4 + 0.2*random.Float64(), Width: 0.4, Height: 0.4 + 0.3*random.Float64(),
		}
		photo := drawn.DrawPhoto(testSize)
		photo[0] = photo[0].MultiplyValues(other.DrawMask(testSize).Invert())
		copy(pairs.GetPhoto(index), plane.EncodeBytes(photo...))
		copy(pairs.GetSketch(index), plane.EncodeBytes(drawn.DrawOutline(testSize, 1)))
	}
	r, err := newRun(pairs, Options{StepCount: 250})
	require.NoError(t, err)
	measureOtherShare := func() float32 {
		share, _ := plane.DecodeBytes(r.average.Finder.Prepare(pairs.GetPhoto(0)), testSize)[0].ComputeWeightedMoments(other.DrawMask(testSize))
		return share
	}
	require.Greater(t, measureOtherShare(), float32(0.7))
	require.NoError(t, r.analyzePairs(t.Context()))
	require.Greater(t, measureOtherShare(), float32(0.7))
	require.True(t, r.average.Finder.IsPublic())
}

func TestCheckpointWithAnAdaptedFinderIsIgnored(t *testing.T) {
	r, err := newRun(phototest.DrawPairs(3, 4, 32, 1, false), Options{})
	require.NoError(t, err)
	require.True(t, r.restoreCheckpoint(r.encodeCheckpoint()))
	r.average.Finder.ListParameters()[0].Values[0]++
	require.False(t, r.restoreCheckpoint(r.encodeCheckpoint()))
}

func TestRepeatedSketchesCountOnce(t *testing.T) {
	pairs := phototest.DrawPairs(5, 3, testSize, 1, false).SelectPairs([]int{0, 0, 0, 0, 1, 2})
	trainingPairs, _ := splitPairs(pairs, 5)
	require.Equal(t, 3, trainingPairs.GetCount())
}

func TestTestPairsAreHeldOutAsFarAsTheStyleAllows(t *testing.T) {
	for pairCount, expectedHeldOutCount := range map[int]int{64: 0, 144: 10, 250: testPairCount} {
		pairs := dataset.NewPairs(pairCount, 1)
		for index := range pairs.Sketches {
			pairs.Sketches[index] = uint8(index)
		}
		trainingPairs, testPairs := splitPairs(pairs, 200)
		require.Equal(t, min(200, pairCount-expectedHeldOutCount), trainingPairs.GetCount())
		require.Equal(t, testPairCount, testPairs.GetCount())
		isTrainedOn := func(sketch uint8) bool { return slices.Contains(trainingPairs.indices, int(sketch)) }
		require.Len(t, slices.DeleteFunc(testPairs.Sketches, isTrainedOn), expectedHeldOutCount)
	}
}

func TestAlignPairsRegistersOnlyFreehandPairs(t *testing.T) {
	drawGrayPairs := func(isFreehand bool) *dataset.Pairs {
		pairs := phototest.DrawPairs(6, 16, 32, 1, isFreehand)
		gray := &dataset.Pairs{Size: pairs.Size, Sketches: pairs.Sketches}
		for pixel := range slices.Chunk(pairs.Photos, dataset.ColorChannelCount) {
			gray.Photos = append(gray.Photos, pixel[0])
		}
		return gray
	}
	aligned := drawGrayPairs(false)
	require.Same(t, aligned, AlignPairs(aligned))
	freehand := drawGrayPairs(true)
	registered := AlignPairs(freehand)
	require.NotEqual(t, freehand.Photos, registered.Photos)
	require.Same(t, registered, AlignPairs(registered))
}

func TestDecodeRefusesDamage(t *testing.T) {
	blank, err := New(testSize, false)
	require.NoError(t, err)
	encoded := blank.Encode()
	for name, damaged := range map[string][]byte{
		"empty": nil, "truncated": encoded[:1000], "size": slices.Concat([]byte{1, 17, 0}, encoded[3:]),
		"NaN": slices.Concat(encoded[:3], []byte{255, 255, 255, 255}, encoded[7:]),
	} {
		_, err := Decode(damaged)
		require.Error(t, err, name)
	}
}

func TestTileStartsFromTheFundamentalOfWideStripesInTheirPhase(t *testing.T) {
	const period = 16
	pairs := phototest.DrawPairs(7, 4, testSize, 1, false)
	for index := range pairs.Sketches {
		pairs.Sketches[index] = uint8(200 * ((index/testSize + 2*(index/testSize/testSize)) % period / (period / 2)))
	}
	r, err := newRun(pairs, Options{})
	require.NoError(t, err)
	require.Equal(t, wave{0, tilePeriod / period}, r.waves[0])
	targets := new(nn.Tape).NewInput(nn.NewShape(pairs.GetCount(), testSize, testSize, 1))
	convertInk(targets.Values, pairs.Sketches)
	offsets := r.matchTileOffsets(targets, rand.New(rand.NewPCG(1, 1)))
	require.Len(t, offsets, pairs.GetCount())
	for image, offset := range offsets {
		stripeCenter := 3*period/4 - 2*image
		require.Greater(t, real(computePhasor(r.waves[0].getPhase(0, offset/tileSize*2+stripeCenter))), 0.7)
	}
}

func drawStripedPairs(t *testing.T, period int) *dataset.Pairs {
	const size = 96
	pairs, random := phototest.DrawPairs(7, 16, size, 1, false), rand.New(rand.NewPCG(1, 1))
	outlined, err := newRun(pairs, Options{})
	require.NoError(t, err)
	for image := range pairs.GetCount() {
		mask, phase := plane.DecodeBytes(outlined.live.Finder.Prepare(pairs.GetPhoto(image)), size)[0], random.IntN(period)
		for index, share := range mask.Values {
			pairs.GetSketch(image)[index] = uint8(200 * share * float32((index/size+phase)%period/(period/2)))
		}
	}
	return pairs
}

func TestFirstWaveOfAStripedGarmentIsTheFundamental(t *testing.T) {
	for _, period := range []int{16, 24} {
		striped, err := newRun(drawStripedPairs(t, period), Options{})
		require.NoError(t, err)
		require.Contains(t, []wave{{0, tilePeriod / period}, {0, -tilePeriod / period}}, striped.waves[0])
	}
}

func TestTeacherLearnsWideStripesOfARandomPhase(t *testing.T) {
	const period = 16
	pairs := drawStripedPairs(t, period)
	size := pairs.Size
	trained, err := Train(t.Context(), pairs, Options{StepCount: 100})
	require.NoError(t, err)
	ink := plane.DecodeBytes(trained.Draw(trained.Finder.Prepare(pairs.GetPhoto(0)), 1), size)[0]
	var sum complex128
	for index, value := range ink.Values {
		sum += complex(float64(value), 0) * computePhasor(index/size*tilePeriod/period)
	}
	// Exact stripes measure 0.64, and a flat tone less than 0.1.
	require.Greater(t, cmplx.Abs(sum)/float64(ink.ComputeMean())/float64(size*size), 0.25)
}
