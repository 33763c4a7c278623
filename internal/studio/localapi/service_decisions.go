package localapi

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func (s *agentService) ListDecisions(
	_ context.Context, request *connect.Request[apiv1.ListDecisionsRequest],
) (*connect.Response[apiv1.ListDecisionsResponse], error) {
	return connect.NewResponse(s.decisions.GetPolicy().ListDecisions(request.Msg)), nil
}

// recordGrant adds a new token, worker or model to the history.
func (s *Server) recordGrant(ctx context.Context, format, name string) error {
	return s.decisions.AddLocalRecord(&policypb.Record{Author: getCaller(ctx).Name, Summary: fmt.Sprintf(format, name)}, nil)
}

// recordRevocation follows the end of a token, a worker or a model. Once the coordinator has committed it, an earlier copy of the
// home ends all access of that kind.
func (s *Server) recordRevocation(ctx context.Context, kind policypb.AccessKind, format, name string) error {
	return s.recordRestriction(ctx, buildRevocation(kind, format, name))
}

func buildRevocation(kind policypb.AccessKind, format, name string) *policypb.Record {
	return &policypb.Record{Summary: fmt.Sprintf(format, name), Revocations: []*policypb.Revocation{{Kind: kind}}}
}

// recordRestriction stores a restriction of the caller.
func (s *Server) recordRestriction(ctx context.Context, record *policypb.Record) error {
	record.Author = getCaller(ctx).Name
	return s.decisions.Restrict(record)
}
