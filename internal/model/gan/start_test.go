package gan

import (
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// getMinimalConfig returns a training that learns nothing.
func getMinimalConfig(modelName string) *Config {
	config := getShortConfig(modelName)
	config.SampleCount, config.KeptSampleCount, config.TeacherStepCount, config.GeneratorStepCount = minPairCount, 0, 12, 2
	return config
}

// drawTwoPens returns thinCount outlines with a thin pen, and then thickCount with a thick one. Larger counts only add pairs.
func drawTwoPens(config *Config, thinCount, thickCount int) *dataset.Pairs {
	pairs, thick := phototest.DrawPairs(1, thinCount, config.ImageSize, 1, false), phototest.DrawPairs(2, thickCount, config.ImageSize, 4, false)
	pairs.Photos, pairs.Sketches = slices.Concat(pairs.Photos, thick.Photos), slices.Concat(pairs.Sketches, thick.Sketches)
	return pairs.ConvertChannels(dataset.GetModelChannelCount(config.ImageSize))
}

func TestUpdateIsShortenedOnlyForMostlyTheSameSketches(t *testing.T) {
	t.Parallel()
	config := getMinimalConfig("sketch32-v3")
	for name, test := range map[string]struct {
		// pairCounts has the arguments of drawTwoPens for the first training and each update.
		pairCounts  [][2]int
		isShortened bool
	}{
		"a few more":           {[][2]int{{100, 0}, {120, 0}}, true},
		"twice as many":        {[][2]int{{100, 0}, {200, 0}}, false},
		"many small additions": {[][2]int{{100, 0}, {120, 0}, {144, 0}}, false},
		"a new smaller group":  {[][2]int{{100, 0}, {100, 70}}, false},
		"another largest hand": {[][2]int{{100, 90}, {100, 115}}, false},
	} {
		task, last := &apiv1.PretrainTask{}, test.pairCounts[len(test.pairCounts)-1]
		for _, counts := range test.pairCounts[:len(test.pairCounts)-1] {
			task.PreviousBase = pretrainBase(t, config, drawTwoPens(config, counts[0], counts[1]), task).GetBase()
		}
		require.Equal(t, test.isShortened, config.selectStart(task, computeSketchChecksums(drawTwoPens(config, last[0], last[1]))).isUpdate, name)
	}
}

func TestColorStyleWithNewSketchesIsTrainedAsAFirstOne(t *testing.T) {
	t.Parallel()
	config := getMinimalConfig("sketch128-v3")
	other, pairs := pretrainBase(t, config, drawTwoPens(config, minPairCount, 0), nil).GetBase(), drawTwoPens(config, 0, minPairCount)
	require.True(t, config.NewModel(nil).IgnoresParent)
	require.Zero(t, config.selectStart(&apiv1.PretrainTask{ParentBase: other}, computeSketchChecksums(pairs)))
	updated := pretrainBase(t, config, pairs, &apiv1.PretrainTask{PreviousBase: other}).GetBase()
	require.True(t, slices.Equal(pretrainBase(t, config, pairs, nil).GetBase(), updated))
}

func TestPoorShortenedTrainingIsReplacedByAFullOne(t *testing.T) {
	t.Parallel()
	config := getModerateConfig()
	config.TeacherStepCount = 96
	pairs := renderPairs(config, 0, 128)
	full := pretrainBase(t, config, pairs, nil)
	require.Empty(t, full.GetWarnings())
	// This teacher has saturated, and learns nothing more.
	saturated, err := config.decodeBase(full.GetBase())
	require.NoError(t, err)
	for _, parameter := range saturated.teacher.ListParameters() {
		copy(parameter.Values, slices.Repeat([]float32{-3}, len(parameter.Values)))
	}
	encoded, err := saturated.encodeBase()
	require.NoError(t, err)
	for name, task := range map[string]*apiv1.PretrainTask{"update": {PreviousBase: encoded}, "child": {ParentBase: encoded}} {
		require.True(t, slices.Equal(full.GetBase(), pretrainBase(t, config, pairs, task).GetBase()), name)
	}
}

func TestTrainingFindsTheGarmentInAPictureWithRoundedCorners(t *testing.T) {
	t.Parallel()
	const cornerRadius = 8
	config, shirt := getMinimalConfig("sketch128-v3"), phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.45, Height: 0.5}
	size, core := config.ImageSize, image.Rect(22, 14, 106, 114).Inset(cornerRadius)
	inside := plane.Generate(size, size, func(x, y int) float32 { return plane.ConvertBool(image.Pt(x, y).In(core)) }).Dilate(cornerRadius)
	photo := plane.EncodeBytes(plane.MapChannels(shirt.DrawPhoto(size), func(channel plane.Plane) plane.Plane {
		return channel.CombineValues(inside, func(value, share float32) float32 { return share*value + 1 - share })
	})...)
	pairs := drawTwoPens(config, minPairCount, 0)
	pairs.Photos = slices.Repeat(photo, minPairCount)
	p := &pretraining{workspace: config.newWorkspace(0, 0), pairs: pairs, reportProgress: func(*apiv1.PretrainProgress) {}}
	require.NoError(t, p.trainColorTeacher(t.Context()))
	for _, prepared := range [][]uint8{p.trained.Prepare(photo), p.preparer.Prepare(photo)} {
		require.Greater(t, plane.ComputeOverlap(plane.DecodeBytes(prepared, size)[0].SelectAbove(0.5), shirt.DrawMask(size)), float32(0.8))
	}
}
