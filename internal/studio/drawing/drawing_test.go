package drawing

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/retired"
)

func BenchmarkDrawSketches(b *testing.B) {
	const photoCount = 256
	size, _ := retired.GetImageSize(retired.DefaultModelName)
	pairs := synthetic.NewStudio(1, 0).RenderPairs(photoCount, size)
	trainer, err := retired.NewTrainer(retired.DefaultModelName, pairs)
	require.NoError(b, err)
	generator, err := trainer.Pretrain(b.Context(), 1)
	require.NoError(b, err)
	request := &apiv1.DrawRequest{}
	for i := range photoCount {
		var file bytes.Buffer
		require.NoError(b, dataset.WritePhoto(&file, pairs.GetPhoto(i), size))
		request.Photos = append(request.Photos, file.Bytes())
	}
	spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{Model: retired.DefaultModelName}}
	b.ReportAllocs()
	for b.Loop() {
		drawer, err := retired.LoadGenerator(generator)
		require.NoError(b, err)
		_, err = DrawSketches(b.Context(), drawer, spec, nil, request)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*photoCount), "µs/photo")
}
