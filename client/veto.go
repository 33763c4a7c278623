package client

import (
	"cmp"
	"context"
	"strconv"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// DropMembersUnderLease is DropMembers for a client without Config.Instances. Below feature level 5, a studio with a standby leaves a mix
// only under the instance of its lease, so this one request names that. It neither acquires nor renews the lease.
func (c *Client) DropMembersUnderLease(ctx context.Context, request *apiv1.DropMembersRequest) (*apiv1.Mix, error) {
	lease, err := callUnary(ctx, c, service.GetLease, &apiv1.GetLeaseRequest{})
	if err != nil {
		return nil, err
	}
	dropMembers := func(node service, ctx context.Context, attempt *connect.Request[apiv1.DropMembersRequest]) (*connect.Response[apiv1.MixResponse], error) {
		if lease.HasStandby() { // Without a standby, the header would claim the instance.
			attempt.Header().Set(apiv1.InstanceHeader, strconv.FormatUint(cmp.Or(lease.GetInstance(), apiv1.NoInstance), 16))
		}
		return node.DropMembers(ctx, attempt)
	}
	return callForMix(ctx, c, dropMembers, request)
}
