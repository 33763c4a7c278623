package gan

import (
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestColorModelsReportARectangleInAMargin(t *testing.T) {
	t.Parallel()
	public, err := finder.LoadPublic()
	require.NoError(t, err)
	for _, name := range []string{"sketch32-v2", "sketch128-v2", "sketch256-v2"} {
		config, _ := GetConfig(name)
		generator, size := &Generator{header: generatorHeader{Model: name}, styles: config.newStyleSet(nil)}, config.ImageSize
		if config.isColor() {
			generator.styles.preparer = public
		}
		rectangle := plane.Generate(size, size, func(x, y int) float32 {
			return 1 - 0.6*plane.ConvertBool(image.Pt(x, y).In(image.Rect(0, 0, size, size).Inset(size/8)))
		})
		problem := generator.DescribePhotoProblem(plane.EncodeBytes(slices.Repeat([]plane.Plane{rectangle}, generator.GetChannelCount())...))
		require.Equal(t, config.isColor(), problem != "", name)
	}
}
