package drawing

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
)

func TestSketchNamesNoStudioAndNoStyle(t *testing.T) {
	t.Parallel()
	generator := NewGenerator(copyingDrawer{testImageSize}, &apiv1.MixSpec{}, &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{
		{Studio: "paris", Style: "unannounced", Weight: 0.75}, {Studio: "lagos", Weight: 0.25},
	}})
	photo := encodeRectanglePhoto(t, image.Rect(0, 0, 60, 80), image.Rect(10, 14, 40, 52))
	for shares, weights := range map[string][]*apiv1.StudioWeight{"0.75,0.25": nil, "0,1": {{Studio: "lagos", Weight: 1}}} {
		for _, format := range testFormats {
			request := &apiv1.DrawRequest{Photos: [][]byte{photo}, Weights: weights, Format: format}
			sketches, err := generator.DrawSketches(t.Context(), request, PhotoSource{Cache: lru.NewCache[PhotoKey, *Photo](1 << 20)})
			require.NoError(t, err)
			file := string(getFile(sketches[0]))
			require.Regexp(t, sharesKey+`\W+`+shares, file)
			require.NotRegexp(t, "paris|unannounced|lagos", file)
		}
	}
}

func TestKeptSketchOfAnEarlierReleaseLosesItsStyleNames(t *testing.T) {
	t.Parallel()
	ink := image.NewAlpha(image.Rect(0, 0, 2, 2))
	expected, err := sketchFile{metadata: map[string]string{mixIDKey: "coats", seedKey: "1"}}.encodePNG(ink)
	require.NoError(t, err)
	kept, err := sketchFile{metadata: map[string]string{mixIDKey: "coats", seedKey: "1", revisionsKey: "paris/a=7", weightsKey: "paris/é=1"}}.encodePNG(ink)
	require.NoError(t, err)
	header, replacedBytes := RemoveStyleNames(kept)
	require.Equal(t, expected, append(header, kept[replacedBytes:]...))
	for length := range len(expected) + 1 {
		header, _ = RemoveStyleNames(expected[:length])
		require.Nil(t, header)
	}
}
