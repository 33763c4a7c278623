package studio

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// sampleCount is the number of photos that the designer's page draws until the designer adds some.
const sampleCount = 6

// selectSamples copies evenly spaced photos, because neighbors in name order are often of one garment.
func selectSamples(pairs *dataset.Pairs) *dataset.Pairs {
	samples := dataset.NewPairs(sampleCount, pairs.Size)
	for i := range sampleCount {
		copy(samples.GetPhoto(i), pairs.GetPhoto(i*pairs.GetCount()/sampleCount))
	}
	return samples
}

func (s *agentService) ListSamplePhotos(context.Context, *connect.Request[apiv1.ListSamplePhotosRequest]) (*connect.Response[apiv1.ListSamplePhotosResponse], error) {
	response, samples := &apiv1.ListSamplePhotosResponse{}, s.catalog.getData().samples
	for i := 0; samples != nil && i < samples.GetCount(); i++ {
		photo, err := drawing.EncodePhoto(samples.GetPhoto(i), samples.Size)
		if err != nil {
			return nil, err
		}
		response.Photos = append(response.Photos, photo)
	}
	return connect.NewResponse(response), nil
}
