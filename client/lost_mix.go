package client

import (
	"context"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ReportLostMixes passes any number of the studio's ended mixes, whose deliveries a restore has lost, to their partners. It can be
// repeated, and needs feature level 5.
func (c *Client) ReportLostMixes(ctx context.Context, mixes []*apiv1.Mix) error {
	for batch := range slices.Chunk(mixes, apiv1.MaxLostMixCount) {
		if _, err := callUnary(ctx, c, service.ReportLostMixes, &apiv1.ReportLostMixesRequest{Mixes: batch}); err != nil {
			return err
		}
	}
	return nil
}

// ListLostMixes returns one page of the mixes that other studios have reported for this one. It needs feature level 5.
func (c *Client) ListLostMixes(ctx context.Context, request *apiv1.ListLostMixesRequest) (*apiv1.ListLostMixesResponse, error) {
	return callUnary(ctx, c, service.ListLostMixes, request)
}
