package decisions

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
)

// Coordinator orders the records. Its methods are those of client.Client.
type Coordinator interface {
	GetCommitPoint(ctx context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error)
	CommitDecisions(ctx context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest) (*apiv1.CommitPoint, error)
}

// NewCoordinator returns the Coordinator of one Log. Below feature level 4, the cluster stores only the consent, so the home orders its
// own records, and cannot tell that it is stale.
func NewCoordinator(cluster *client.Client) Coordinator { return &levelAdapter{cluster: cluster} }

type levelAdapter struct {
	cluster *client.Client
	// revision is that of the consent in the latest commit point below level 4.
	revision uint64
}

func (a *levelAdapter) GetCommitPoint(ctx context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	point, err := a.cluster.GetCommitPoint(ctx, known)
	if apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED {
		return point, err
	}
	response, err := a.cluster.GetSharing(ctx)
	if err != nil {
		return nil, err
	}
	a.revision = response.GetRevision()
	return &apiv1.CommitPoint{Log: cmp.Or(known.GetLog(), &apiv1.CommittedLog{}), Sharing: response.GetSharing(), IsReported: true}, nil
}

func (a *levelAdapter) CommitDecisions(
	ctx context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest,
) (*apiv1.CommitPoint, error) {
	if base.GetToken() != 0 {
		return a.cluster.CommitDecisions(ctx, base, request)
	}
	next := base.CloneVT()
	next.Log.Ids, next.Log.Digests = append(next.Log.Ids, request.GetIds()...), request.GetDigests()
	if next.Sharing = request.GetSharing(); !request.GetIsWidening() {
		next.Sharing = apiv1.IntersectSharing(base.GetSharing(), request.GetSharing())
	}
	if proto.Equal(next.GetSharing(), base.GetSharing()) {
		return next, nil
	}
	err := a.cluster.SetSharingAtRevision(ctx, next.GetSharing(), a.revision, generateID())
	if refusal := apiv1.FindRefusal(err); refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED, "%s", refusal.GetMessage())
	}
	a.revision++
	return next, err
}
