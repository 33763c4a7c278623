package drawing

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/lab/ablation"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/studio/correction"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func trainColorGenerator(t *testing.T) *gan.Generator {
	config, _ := gan.GetConfig("sketch128-v2")
	config.ShortenTraining()
	studio, err := ablation.NewStudio(t.Context(), config, phototest.DrawPairs(1, 8, config.ImageSize, 1, false), nil)
	require.NoError(t, err)
	generator, _, err := (&ablation.Mix{Config: config, Studios: []*ablation.Studio{studio, studio}, Weights: []float64{0.5, 0.5}}).Run(t.Context())
	require.NoError(t, err)
	return generator
}

func TestStoredMarksApplyToEveryKindOfModel(t *testing.T) {
	t.Parallel()
	worn := phototest.DrawWornShirt(256)
	strokes := image.NewNRGBA(worn.Rect)
	draw.Draw(strokes, image.Rect(135, 175, 139, 225), image.NewUniform(color.NRGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	var photo, mask bytes.Buffer
	require.NoError(t, png.Encode(&photo, worn))
	require.NoError(t, png.Encode(&mask, strokes))
	source := PhotoSource{Cache: lru.NewCache[PhotoKey, *Photo](1 << 24), Corrections: correction.NewStore(records.NewInMemory())}
	label := ablation.GetStudioName(0)
	info := &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{{Studio: label, Weight: 1}}}
	builtIn, external := NewGenerator(trainColorGenerator(t), nil, info), NewGenerator(copyingDrawer{128}, nil, info)
	drawSketch := func(generator *Generator, requested *apiv1.CorrectionFiles) *apiv1.Sketch {
		sketches, err := generator.DrawSketches(t.Context(), &apiv1.DrawRequest{
			Photos: [][]byte{photo.Bytes()}, Weights: []*apiv1.StudioWeight{{Studio: label, Weight: 1}}, Correction: requested,
			Format: &apiv1.SketchFormat{IsModelFrame: true},
		}, source)
		require.NoError(t, err)
		require.Empty(t, sketches[0].GetError())
		return sketches[0]
	}
	measureTrousersInk := func(sketch *apiv1.Sketch) (ink int) {
		decoded := decodeSketch(t, sketch)
		for x := 40; x < 88; x++ {
			ink += 255 - int(color.GrayModel.Convert(decoded.At(x, 110)).(color.Gray).Y)
		}
		return ink
	}
	automatic, copied := drawSketch(builtIn, nil), drawSketch(external, nil)
	require.Contains(t, automatic.GetWarning(), "a person")
	require.Positive(t, measureTrousersInk(automatic))

	corrected := drawSketch(builtIn, &apiv1.CorrectionFiles{Mask: mask.Bytes()})
	require.Empty(t, corrected.GetWarning())
	require.Zero(t, measureTrousersInk(corrected))
	require.Equal(t, corrected.GetPng(), drawSketch(builtIn, nil).GetPng())
	require.Less(t, measureTrousersInk(drawSketch(external, nil)), measureTrousersInk(copied)/2)

	wholeCrop := &apiv1.CorrectionFiles{Crop: &apiv1.Crop{Width: 256, Height: 256}}
	require.Zero(t, measureTrousersInk(drawSketch(builtIn, wholeCrop)), "a crop keeps the stored marks")

	require.Equal(t, copied.GetPng(), drawSketch(external, &apiv1.CorrectionFiles{}).GetPng())
	require.Equal(t, automatic.GetPng(), drawSketch(builtIn, nil).GetPng())
}
