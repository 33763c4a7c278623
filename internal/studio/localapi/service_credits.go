package localapi

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/credit"
)

func (s *agentService) ListCredits(
	ctx context.Context, request *connect.Request[apiv1.ListCreditsRequest],
) (*connect.Response[apiv1.ListCreditsResponse], error) {
	return buildResponse(queryWhileReachable(ctx, s.client.GetOutageDuration, func(ctx context.Context) (*apiv1.ListCreditsResponse, error) {
		return callCoordinator(ctx, s.config.CoordinatorTimeout, codeCoordinatorUnavailable,
			func(ctx context.Context) (*apiv1.ListCreditsResponse, error) {
				return s.client.ListCredits(ctx, request.Msg)
			})
	}))
}

// creditSketches counts each sketch that a program has drawn, and those of a page once. Only browsers send Sec-Fetch-Mode.
func (s *Server) creditSketches(request *connect.Request[apiv1.DrawRequest], response *apiv1.DrawResponse, shares map[string]float64) {
	photos := slices.Clone(request.Msg.GetPhotos())
	for _, id := range request.Msg.GetPhotoIds() {
		photos = append(photos, []byte(id))
	}
	for index, sketch := range response.GetSketches() {
		switch {
		case sketch.GetError() != "":
		case request.Header().Get("Sec-Fetch-Mode") != "":
			s.credits.AddPageSketch(response.GetMix(), shares, request.Msg.GetSeed(), photos[index])
		default:
			s.credits.AddSketches(response.GetMix(), shares, 1)
		}
	}
}

// SaveCredits precedes a handover, after which the standby gets no write. The store logs a failure.
func (s *Server) SaveCredits() { _ = s.credits.SaveCounts() }

func (s *Server) reportCredits(ctx context.Context) error {
	return s.credits.RunReportLoop(ctx, s.getGeneration)
}

func (s *Server) reportMixCredits(ctx context.Context) error {
	return credit.ReportMixCounts(ctx, s.studio, s.store.VisitMixes, s.client, s.getGeneration)
}

func (s *Server) getGeneration() uint64 { return s.decisions.GetPolicy().Point.GetGeneration() }

func (s *Server) watchHolders(ctx context.Context) error {
	return credit.WatchHolders(ctx, s.config.Records, s.client.ListRevokedHolders, s.config.Detector.StoreEvent)
}
