package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// maxKeyBatchBytes leaves a margin below apiv1.MaxRequestBytes.
const maxKeyBatchBytes = 128 << 10

// DepositObserver is an optional extension of an Observer.
type DepositObserver interface {
	// ObserveDeposit reports a download as received. digest is that of its delta and its head.
	ObserveDeposit(request *apiv1.GetDepositRequest, digest []byte, requestTime time.Time)
	// ObserveCommit reports a confirmed commit with the consents before and after it.
	ObserveCommit(previous, next *apiv1.Sharing, withdrawnStyles []string, requestTime time.Time)
}

// AddDepositKeys sends, in batches, the keys of a deposit that UploadDelta has stored. The deposit then supersedes the earlier ones, so
// the first call must have the keys of all permitted requesters.
func (c *Client) AddDepositKeys(ctx context.Context, commitPoint uint64, digest []byte, keys []*apiv1.DepositKey) error {
	for {
		request := &apiv1.AddDepositKeysRequest{CommitPoint: commitPoint, Digest: digest}
		for sizeBytes := 0; len(keys) > 0 && sizeBytes < maxKeyBatchBytes; keys = keys[1:] {
			request.Keys, sizeBytes = append(request.Keys, keys[0]), sizeBytes+keys[0].SizeVT()
		}
		request.IsLast = len(keys) == 0
		if _, err := callUnary(ctx, c, service.AddDepositKeys, request); err != nil || request.IsLast {
			return err
		}
	}
}

// ConfirmRefreshes states that a standing deposit has the pairs that its style had when each of mixes was requested.
func (c *Client) ConfirmRefreshes(ctx context.Context, commitPoint uint64, digest []byte, mixes []uint64) error {
	_, err := callUnary(ctx, c, service.AddDepositKeys, &apiv1.AddDepositKeysRequest{CommitPoint: commitPoint, Digest: digest, RefreshedMixes: mixes})
	return err
}

// ListDeposits returns the studio's deposits that a mix can still start to use, with the requesters that lack a key.
func (c *Client) ListDeposits(ctx context.Context) (*apiv1.ListDepositsResponse, error) {
	return callUnary(ctx, c, service.ListDeposits, &apiv1.ListDepositsRequest{})
}

// GetDeposit downloads a member's deposit in the version of a mix that the studio has requested. The caller compares its digest with
// the receipt.
func (c *Client) GetDeposit(ctx context.Context, mix uint64, memberIndex int) (*apiv1.GetDepositResponse, error) {
	return c.UseDeposit(ctx, &apiv1.GetDepositRequest{Mix: mix, MemberIndex: uint32(memberIndex)})
}

// UseDeposit is GetDeposit for a caller that may hold the deposit, or a generator of its style.
func (c *Client) UseDeposit(ctx context.Context, request *apiv1.GetDepositRequest) (*apiv1.GetDepositResponse, error) {
	requestTime := time.Now()
	response, err := c.downloadDeposit(ctx, request)
	if err == nil {
		err = c.acceptDeposit(request, response, requestTime)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// downloadDeposit continues in chunks after a failed attempt.
func (c *Client) downloadDeposit(ctx context.Context, request *apiv1.GetDepositRequest) (*apiv1.GetDepositResponse, error) {
	var chunks *chunkBuffer
	received := new(apiv1.GetDepositResponse)
	err := callWithEpoch(ctx, c, request, func(ctx context.Context, conn *connection, attempt *connect.Request[apiv1.GetDepositRequest]) error {
		for {
			next := connect.NewRequest(request.CloneVT())
			next.Header().Set(apiv1.EpochHeader, attempt.Header().Get(apiv1.EpochHeader))
			next.Msg.Resume, chunks = chunks.getPosition(), cmp.Or(chunks, new(chunkBuffer))
			response, err := conn.service.GetDeposit(ctx, next)
			if err != nil {
				return err
			}
			if response.Msg.GetChunk() == nil {
				received = response.Msg
				return nil
			}
			conn.hasPartialTransfer.Store(true)
			if isComplete, err := chunks.addChunk(response.Msg.GetChunk(), received); isComplete || err != nil {
				return err
			}
		}
	})
	return received, err
}

// acceptDeposit records a delivery, and verifies its digest.
func (c *Client) acceptDeposit(request *apiv1.GetDepositRequest, response *apiv1.GetDepositResponse, requestTime time.Time) error {
	digest := request.GetHeldDigest()
	if required := request.GetRequiredDigest(); len(required) > 0 && len(response.GetDelta()) == 0 &&
		!bytes.Equal(required, response.GetDeposit().GetDigest()) {
		digest = response.GetDeposit().GetDigest() // The node has recorded the delivery of a replacement, and omitted its contents.
	} else if len(digest) == 0 || len(response.GetDelta()) > 0 {
		digest = model.Digest(slices.Concat(response.GetDelta(), response.GetSealedHead()))
	}
	if observer, isObserver := c.config.Observer.(DepositObserver); isObserver {
		observer.ObserveDeposit(request, digest, requestTime)
	}
	if expected := response.GetDeposit().GetDigest(); !bytes.Equal(digest, expected) {
		return fmt.Errorf("the deposit of member %d of mix %d has digest %x, expected %x",
			request.GetMemberIndex(), request.GetMix(), digest, expected)
	}
	return nil
}

// ListEndedOrigins returns those of the studio's mixes whose generators no later mix may reuse.
func (c *Client) ListEndedOrigins(ctx context.Context, mixes []uint64) ([]uint64, error) {
	response, err := callUnary(ctx, c, service.CheckOrigins, &apiv1.CheckOriginsRequest{Mixes: mixes})
	return response.GetEndedMixes(), err
}
