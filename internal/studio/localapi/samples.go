package localapi

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

func (s *agentService) ListSamplePhotos(ctx context.Context, _ *connect.Request[apiv1.ListSamplePhotosRequest]) (*connect.Response[apiv1.ListSamplePhotosResponse], error) {
	const sampleCount = 6
	samples, _, err := s.compute.Styles.ReadSample(ctx, "", 0, sampleCount)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListSamplePhotosResponse{}
	for i := 0; samples != nil && i < samples.GetCount(); i++ {
		photo, err := drawing.EncodePhoto(samples.GetPhoto(i), samples.Size)
		if err != nil {
			return nil, err
		}
		response.Photos = append(response.Photos, photo)
	}
	return connect.NewResponse(response), nil
}
