package drawing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

func BenchmarkEncodeSketch(b *testing.B) {
	const modelSize = 128
	ink := synthetic.NewStudio(1, 0).RenderPairs(1, modelSize).GetSketch(0)
	for _, size := range []uint32{modelSize, 384, 1024} {
		output := selectFrame(&decoding.Photo{Width: 1, Height: 1}, modelSize, &apiv1.SketchFormat{Size: size})
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, encodeSketch(&apiv1.Sketch{}, sketchContent{ink: ink}, output, nil))
			}
		})
	}
}
