package client

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// offerSlotCount admits the body in progress and the next offer, whose round trip that body hides.
	offerSlotCount = 2
	// chunkBytes fills one TLS record, together with the Protobuf, Connect and HTTP/2 framing.
	chunkBytes = 16<<10 - 32
)

// UploadDelta returns nil once the delta is acknowledged. Large payloads of concurrent calls are sent one after
// another, so keep two or three calls in flight to keep the uplink busy. The caller must not modify header or payload.
func (c *Client) UploadDelta(ctx context.Context, header *apiv1.DeltaHeader, payload []byte) error {
	return c.uploadPayload(ctx, header, payload, c.offerSlots, c.bodySlot)
}

// UploadDeltaInterleaved is UploadDelta for a payload that shares the uplink with the others instead of waiting for them.
func (c *Client) UploadDeltaInterleaved(ctx context.Context, header *apiv1.DeltaHeader, payload []byte) error {
	return c.uploadPayload(ctx, header, payload, semaphore.NewWeighted(1), semaphore.NewWeighted(1))
}

func (c *Client) uploadPayload(
	ctx context.Context, header *apiv1.DeltaHeader, payload []byte, offerSlots, bodySlot *semaphore.Weighted,
) error {
	if err := c.prepareCommand(ctx, header); err != nil {
		return err
	}
	digest := model.Digest(payload)
	c.config.Observer.ObserveUploadStart(header, payload)
	if len(payload) <= apiv1.MaxInlineBytes {
		return c.submitRequest(ctx, request{upload: &apiv1.Upload{Header: header, Payload: payload}, digest: digest})
	}
	if offerSlots.Acquire(ctx, 1) != nil {
		return c.explainTimeout(ctx)
	}
	// The slot is free once the body is written. An offer after a failover then needs none, so it is not delayed.
	upload := &largeUpload{
		client: c, bodySlot: bodySlot, payload: payload, releaseOfferSlot: sync.OnceFunc(func() { offerSlots.Release(1) }),
		offer: &apiv1.Offer{Header: header, SizeBytes: uint64(len(payload)), Digest: digest, ClientToken: c.token},
	}
	defer upload.releaseOfferSlot()
	c.largeUploadCount.Add(1)
	defer c.largeUploadCount.Add(-1)
	err := c.callWithFailover(ctx, func(attemptCtx context.Context, conn *connection) error {
		if err := ctx.Err(); err != nil {
			return err // attemptCtx ends only some time after ctx.
		}
		return upload.runAttempt(attemptCtx, conn)
	})
	c.isLastUploadCancelled.Store(err != nil && ctx.Err() != nil)
	if refusal := apiv1.FindRefusal(err); err == nil || refusal != nil {
		c.config.Observer.ObserveUploadResult(header, digest, refusal)
	}
	return err
}

type largeUpload struct {
	client           *Client
	offer            *apiv1.Offer
	payload          []byte
	releaseOfferSlot func()
	bodySlot         *semaphore.Weighted
}

// runAttempt keeps reading while it sends the body, so that an early refusal stops the transfer.
func (u *largeUpload) runAttempt(ctx context.Context, conn *connection) error {
	sender := &bodySender{largeUpload: u, isRequested: make(chan struct{})}
	defer sender.releaseBodySlot()
	stream, err := conn.openStream(ctx, apiv1connect.CoordinatorServiceUploadDeltaProcedure, sender.waitForMessage)
	if err != nil {
		return err
	}
	defer stream.Close()
	response := new(apiv1.UploadDeltaResponse)
	if err = stream.Receive(response.UnmarshalVT); err == nil && response.GetIsBodyRequested() {
		sender.sentBytes = min(int(response.GetOffsetBytes()), len(u.payload))
		conn.hasPartialTransfer.Store(true)
		close(sender.isRequested)
		response.Reset()
		err = stream.Receive(response.UnmarshalVT)
	}
	switch {
	case err != nil:
		return err
	case response.GetRefusal() != nil:
		return response.GetRefusal()
	case response.GetIsBodyRequested():
		return errors.New("the node requested the body twice")
	}
	return nil
}

// bodySender supplies the messages of one UploadDelta call.
type bodySender struct {
	*largeUpload
	isRequested                         chan struct{}
	hasOffered, hasStarted, hasBodySlot bool
	// sentBytes includes the part that the node had kept.
	sentBytes int
}

func (s *bodySender) waitForMessage(ctx context.Context) (rpc.Message, error) {
	switch {
	case !s.hasOffered:
		s.hasOffered = true
		return &apiv1.UploadDeltaRequest{Offer: s.offer, CanResume: true}, nil
	case !s.hasStarted:
		select {
		case <-s.isRequested:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if err := s.bodySlot.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		s.hasStarted, s.hasBodySlot = true, true
	}
	if s.sentBytes == len(s.payload) {
		s.client.config.Observer.ObserveUploadSent(s.offer.GetHeader(), s.offer.GetDigest())
		s.releaseOfferSlot()
		s.releaseBodySlot()
		return nil, io.EOF
	}
	chunk := s.payload[s.sentBytes:min(s.sentBytes+chunkBytes, len(s.payload))]
	s.sentBytes += len(chunk)
	if reportProgress := s.client.config.OnUploadProgress; reportProgress != nil {
		reportProgress(s.offer.GetHeader(), len(chunk))
	}
	return &apiv1.UploadDeltaRequest{Chunk: chunk}, nil
}

func (s *bodySender) releaseBodySlot() {
	if s.hasBodySlot {
		s.hasBodySlot = false
		s.bodySlot.Release(1)
	}
}
