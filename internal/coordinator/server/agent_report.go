package server

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func (s *service) ReportAgent(
	ctx context.Context, request *connect.Request[apiv1.AgentReport],
) (*connect.Response[apiv1.ReportAgentResponse], error) {
	return serveCommand[apiv1.ReportAgentResponse](ctx, s, &statepb.Command{Operation: &statepb.Command_ReportAgent{ReportAgent: request.Msg}})
}
