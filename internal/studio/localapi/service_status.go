package localapi

import (
	"cmp"
	"context"
	"strings"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func (s *agentService) GetStatus(
	ctx context.Context, _ *connect.Request[apiv1.GetAgentStatusRequest],
) (*connect.Response[apiv1.AgentStatus], error) {
	if err := s.consent.ReloadSharing(); err != nil {
		return nil, err
	}
	session := s.mixes.GetSessionStatus()
	status := &apiv1.AgentStatus{
		Studio: s.studio, Account: getCaller(ctx).GetMessage(), Styles: s.listStyles(),
		Sharing: s.consent.GetState().Sharing, Policy: s.consent.GetPolicy(),
		IsReady: s.compute.IsReady() && session.HasSynchronized, IsConnected: session.IsConnected,
		Problem: s.findProblem(session), LiveMixCount: uint32(session.LiveMixCount),
		SentBytes: s.config.ByteCounts.Sent.Load(), ReceivedBytes: s.config.ByteCounts.Received.Load(),
		PageUrls: s.endpoints.listPageURLs(), PageCertificateFingerprint: s.endpoints.lanFingerprint,
	}
	s.compute.FillStatus(status)
	status.Problem = strings.ToValidUTF8(status.GetProblem(), "?") // It can hold a file name.
	return connect.NewResponse(status), nil
}

// findProblem returns the problem that most needs the owner, or "". An absent default style is one only while a mix needs it.
func (s *Server) findProblem(session mixes.SessionStatus) string {
	return cmp.Or(session.Problem, s.compute.FindProblem(), s.mixes.FindDataProblem())
}
