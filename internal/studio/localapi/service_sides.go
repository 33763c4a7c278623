package localapi

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

func (s *agentService) UpdateSides(
	ctx context.Context, request *connect.Request[apiv1.UpdateSidesRequest],
) (*connect.Response[apiv1.DeclaredSides], error) {
	if proto.Size(request.Msg) > 0 {
		if err := s.compute.Styles.UpdateSides(ctx, request.Msg); err != nil {
			return nil, err
		}
	}
	sides, err := s.compute.Styles.GetSides()
	response := &apiv1.DeclaredSides{ReleasedPaths: sides.ReleasedPaths}
	for _, styleName := range slices.Sorted(maps.Keys(sides.PhotoSides)) {
		response.PhotoSides = append(response.PhotoSides, pairfiles.FormatPhotoSide(styleName, sides.PhotoSides[styleName]))
	}
	return buildResponse(response, err)
}

func (s *agentService) AdoptPairs(ctx context.Context, _ *connect.Request[apiv1.ListStylesRequest]) (*stylesResponse, error) {
	return s.buildStylesResponse(ctx, s.compute.Styles.AdoptPairs(ctx))
}
