package client

import (
	"context"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ReportUse credits other studios with any number of uses. It can be repeated.
func (c *Client) ReportUse(ctx context.Context, uses []*apiv1.DailyUse) error {
	for batch := range slices.Chunk(uses, apiv1.MaxReportedUseCount) {
		if _, err := callUnary(ctx, c, service.ReportUse, &apiv1.ReportUseRequest{Uses: batch}); err != nil {
			return err
		}
	}
	return nil
}

// GetReportedUse returns the counts that the coordinator has for the style and day of each of uses, in the same order.
func (c *Client) GetReportedUse(ctx context.Context, uses []*apiv1.DailyUse) (reported []*apiv1.DailyUse, _ error) {
	for batch := range slices.Chunk(uses, apiv1.MaxReportedUseCount) {
		response, err := callUnary(ctx, c, service.GetReportedUse, &apiv1.ReportUseRequest{Uses: batch})
		if err != nil {
			return nil, err
		}
		reported = append(reported, response.GetUses()...)
	}
	return reported, nil
}

// ListCredits returns what other studios have done with this one's styles.
func (c *Client) ListCredits(ctx context.Context, request *apiv1.ListCreditsRequest) (*apiv1.ListCreditsResponse, error) {
	return callUnary(ctx, c, service.ListCredits, request)
}

// ListRevokedHolders returns the holders of the studio's styles whose keys have ended since the response that had afterKeyCount.
func (c *Client) ListRevokedHolders(ctx context.Context, afterKeyCount uint64) (*apiv1.ListRevokedHoldersResponse, error) {
	return callUnary(ctx, c, service.ListRevokedHolders, &apiv1.ListRevokedHoldersRequest{AfterKeyCount: afterKeyCount})
}
