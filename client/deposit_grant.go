package client

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// GrantObserver is an optional extension of an Observer.
type GrantObserver interface {
	// ObserveGrant reports a call of GrantDeposit before its first byte.
	ObserveGrant(digest []byte, mixes []uint64)
}

// GrantDeposit lets up to apiv1.MaxGrantedMixCount waiting mixes use a deposit that the studio has made for one mix. keys are those of
// their requesters. It needs feature level 5.
func (c *Client) GrantDeposit(ctx context.Context, commitPoint uint64, digest []byte, keys []*apiv1.DepositKey, mixes []uint64) error {
	if observer, isObserver := c.config.Observer.(GrantObserver); isObserver {
		observer.ObserveGrant(digest, mixes)
	}
	request := &apiv1.AddDepositKeysRequest{CommitPoint: commitPoint, Digest: digest, Keys: keys, IsLast: true, GrantedMixes: mixes}
	_, err := callUnary(ctx, c, service.AddDepositKeys, request)
	return err
}
