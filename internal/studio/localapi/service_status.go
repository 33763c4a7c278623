package localapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func (s *agentService) GetStatus(
	ctx context.Context, _ *connect.Request[apiv1.GetAgentStatusRequest],
) (*connect.Response[apiv1.AgentStatus], error) {
	session, arrived := s.mixes.GetSessionStatus(), getEntry(ctx)
	status := &apiv1.AgentStatus{
		Studio: s.studio, Account: getCaller(ctx).GetMessage(), Styles: s.listStyles(),
		Sharing: s.getSharing(), Policy: s.getStudioPolicy(),
		IsReady: s.compute.IsReady() && s.decisions.GetPolicy().WasSynchronized && s.config.Deposits.IsReady(), IsConnected: session.IsConnected,
		LiveMixCount: uint32(session.LiveMixCount),
		SentBytes:    s.config.ByteCounts.Sent.Load(), ReceivedBytes: s.config.ByteCounts.Received.Load(),
		PageUrls: arrived.PageURLs, PageCertificateFingerprint: arrived.Fingerprint,
	}
	status.HasUnconfirmedRestriction = !session.IsRemoved && !s.decisions.GetPolicy().IsConfirmed() // A removal ends all sharing.
	if !session.IsKeyRejected {                                                                     // The deposits end with the key.
		status.Deposits = s.config.Deposits.ListDeposits()
	}
	status.Standby = s.config.Standby.GetStatus()
	s.compute.FillStatus(status)
	if getCaller(ctx).IsOwner {
		status.Backup = s.backups.GetStatus()
	}
	var messages []string
	for _, problem := range s.listProblems() {
		if problem.Message != "" {
			messages = append(messages, problem.Message)
		}
	}
	status.Problem = strings.ToValidUTF8(strings.Join(messages, "; "), "?") // It can hold a file name.
	response := connect.NewResponse(status)
	if getCaller(ctx).IsOwner {
		response.Header().Set(agentclient.RestrictionTagHeader, s.decisions.GetPolicy().ComputeRestrictionTag())
	}
	return response, nil
}

// listProblems returns all problems of the agent, those of the session first.
func (s *Server) listProblems() []compute.Problem {
	return slices.Concat(s.mixes.ListSessionProblems(), s.compute.ListProblems(s.mixes.ListUnusableStyles(), s.mixes.ListNeededModels()),
		s.mixes.ListMixProblems(time.Now()), s.listStandbyProblems(), s.listStalenessProblems(), s.listDepositProblems(), s.listCatalogProblems())
}

func (s *Server) listStalenessProblems() (problems []compute.Problem) {
	if current := s.decisions.GetPolicy(); current.WasSynchronized {
		if err := current.CheckOfflineUse(); err != nil {
			problems = append(problems, compute.Problem{Source: "stale home", Message: err.Error()})
		}
		for _, style := range current.ListMissedWidenings() {
			problems = append(problems, compute.Problem{Source: "missed sharing of " + style, Message: fmt.Sprintf(
				"the coordinator shares %s with %s, by a decision that this home lacks; restore that, or state the sharing with `sketchmix studio share`",
				policy.DescribeStyle(style), enrollment.DescribeSharing(current.Point.GetSharing().FindStyle(style)))})
		}
	}
	return problems
}

func (s *Server) listDepositProblems() []compute.Problem {
	if message := s.config.Deposits.GetProblem(); message != "" {
		return []compute.Problem{{Source: "deposits", Message: message}}
	}
	return nil
}

func (s *Server) listCatalogProblems() []compute.Problem {
	if message := s.config.Catalog.GetProblem(); message != "" {
		return []compute.Problem{{Source: "catalogue entry", Message: message}}
	}
	return nil
}
