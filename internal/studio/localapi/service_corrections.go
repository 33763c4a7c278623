package localapi

import (
	"context"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// getPhotoSource returns the photos of the caller's workspace.
func (s *Server) getPhotoSource(ctx context.Context) drawing.PhotoSource {
	accountID := getCaller(ctx).GetID()
	return drawing.PhotoSource{
		Cache: s.photos, Corrections: s.corrections,
		VisitFile: func(ctx context.Context, id string, visit func([]byte) error) error {
			return s.workspaces.VisitFile(ctx, accountID, id, visit)
		},
		CheckFile: func(id string) error {
			_, err := s.workspaces.FindPath(accountID, id)
			return err
		},
	}
}

func (s *Server) findOutline(ctx context.Context, request *apiv1.OutlineRequest, isSaved bool) (*connect.Response[apiv1.Outline], error) {
	if request.GetPhotoId() == "" {
		return nil, apiv1.NewInvalidRequest("the request has no photo_id")
	}
	outline, err := s.getPhotoSource(ctx).FindOutline(ctx, request, isSaved)
	if err != nil && ctx.Err() == nil && apiv1.FindRefusal(err) == nil && connect.CodeOf(err) == connect.CodeUnknown {
		err = apiv1.NewInvalidRequest("%s", strings.ToValidUTF8(err.Error(), "?")) // As Sketch.error, it is about one photo.
	}
	return buildResponse(outline, err)
}

func (s *agentService) GetOutline(ctx context.Context, request *connect.Request[apiv1.OutlineRequest]) (*connect.Response[apiv1.Outline], error) {
	return s.findOutline(ctx, request.Msg, false)
}

func (s *agentService) SetCorrection(
	ctx context.Context, request *connect.Request[apiv1.OutlineRequest],
) (*connect.Response[apiv1.Outline], error) {
	if request.Msg.GetCorrection() == nil {
		return nil, apiv1.NewInvalidRequest("the request has no correction; an empty one removes the stored one")
	}
	return s.findOutline(ctx, request.Msg, true)
}

func (s *agentService) ForgetCorrections(
	_ context.Context, request *connect.Request[apiv1.ForgetCorrectionsRequest],
) (*connect.Response[apiv1.ForgetCorrectionsResponse], error) {
	minAge := time.Duration(min(request.Msg.GetMinAgeMs(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
	forgottenCount, keptCount, err := s.corrections.ForgetCorrections(minAge)
	return buildResponse(&apiv1.ForgetCorrectionsResponse{ForgottenCount: uint32(forgottenCount), KeptCount: uint32(keptCount)}, err)
}
