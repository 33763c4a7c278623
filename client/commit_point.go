package client

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// GetCommitPoint returns the studio's commit point. Its log also lists the IDs that the coordinator has omitted, as far as known,
// an earlier result or nil, proves them. Below feature level 4 it is refused with REFUSAL_CODE_UPGRADE_REQUIRED.
func (c *Client) GetCommitPoint(ctx context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	return callForCommitPoint(ctx, c, service.GetCommitPoint, &apiv1.GetCommitPointRequest{}, known)
}

// CommitDecisions applies request, whose base_token it sets, to base, and returns the new commit point as GetCommitPoint does.
func (c *Client) CommitDecisions(
	ctx context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest,
) (*apiv1.CommitPoint, error) {
	request = request.CloneVT()
	request.BaseToken = base.GetToken()
	requestTime := time.Now()
	point, err := callForCommitPoint(ctx, c, service.CommitDecisions, request, base)
	if observer, isObserver := c.config.Observer.(DepositObserver); isObserver && err == nil {
		observer.ObserveCommit(base.GetSharing(), point.GetSharing(), request.GetWithdrawnStyles(), requestTime)
	}
	return point, err
}

func callForCommitPoint[Request any](
	ctx context.Context, client *Client, method unaryMethod[Request, apiv1.CommitPoint], request *Request, known *apiv1.CommitPoint,
) (*apiv1.CommitPoint, error) {
	point, err := callUnary(ctx, client, method, request)
	if err == nil {
		point.Log = point.Log.ExpandIDs(known.GetLog())
	}
	return point, err
}
