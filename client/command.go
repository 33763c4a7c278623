package client

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// prepareCommand calls Config.PrepareCommand, unless request is that of a read.
func (c *Client) prepareCommand(ctx context.Context, request any) error {
	switch request.(type) {
	case *apiv1.GetCommitPointRequest, *apiv1.GetSharingRequest, *apiv1.GetModelRequest, *apiv1.ListMixesRequest,
		*apiv1.ListPartnersRequest, *apiv1.ListDepositsRequest, *apiv1.CheckOriginsRequest, *apiv1.ListCreditsRequest,
		*apiv1.ListRevokedHoldersRequest, *apiv1.ListLostMixesRequest, *apiv1.GetLeaseRequest:
		return nil
	}
	if c.config.PrepareCommand == nil {
		return nil
	}
	return c.config.PrepareCommand(ctx)
}
