package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// offerSlotCount admits the body in progress and the next offer, whose round trip that body hides.
	offerSlotCount = 2
	// chunkBytes fills one TLS record, together with the Protobuf, Connect and HTTP/2 framing.
	chunkBytes = 16<<10 - 32
)

type uploadStream = connect.BidiStreamForClient[apiv1.UploadDeltaRequest, apiv1.UploadDeltaResponse]

// UploadDelta returns nil once the delta is acknowledged. Large payloads of concurrent calls are sent one after
// another, so keep two or three calls in flight to keep the uplink busy. The caller must not modify header or payload.
func (c *Client) UploadDelta(ctx context.Context, header *apiv1.DeltaHeader, payload []byte) error {
	digest := model.Digest(payload)
	c.config.Observer.ObserveUploadStart(header, payload)
	if len(payload) <= apiv1.MaxInlineBytes {
		return c.submitRequest(ctx, request{upload: &apiv1.Upload{Header: header, Payload: payload}, digest: digest})
	}
	if c.offerSlots.Acquire(ctx, 1) != nil {
		return c.explainTimeout(ctx)
	}
	// The slot is free once the body is written. An offer after a failover then needs none, so it is not delayed.
	upload := &largeUpload{
		client: c, payload: payload, releaseOfferSlot: sync.OnceFunc(func() { c.offerSlots.Release(1) }),
		offer: &apiv1.Offer{Header: header, SizeBytes: uint64(len(payload)), Digest: digest, ClientToken: c.token},
	}
	defer upload.releaseOfferSlot()
	err := c.callWithFailover(ctx, upload.runAttempt)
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
}

// runAttempt keeps reading while it sends the body, so that an early refusal stops the transfer.
func (u *largeUpload) runAttempt(ctx context.Context, conn *connection) error {
	ctx, cancel := context.WithCancel(ctx)
	stream := conn.service.UploadDelta(ctx)
	var sender sync.WaitGroup
	defer func() {
		cancel()
		_ = stream.CloseResponse()
		sender.Wait()
	}()
	if err := stream.Send(&apiv1.UploadDeltaRequest{Offer: u.offer}); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	response, err := stream.Receive()
	if err == nil && response.GetIsBodyRequested() {
		sender.Go(func() { u.sendBody(ctx, stream) })
		response, err = stream.Receive()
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

func (u *largeUpload) sendBody(ctx context.Context, stream *uploadStream) {
	if u.client.bodySlot.Acquire(ctx, 1) != nil {
		return
	}
	defer u.client.bodySlot.Release(1)
	for chunk := range slices.Chunk(u.payload, chunkBytes) {
		if stream.Send(&apiv1.UploadDeltaRequest{Chunk: chunk}) != nil {
			return
		}
	}
	u.client.config.Observer.ObserveUploadSent(u.offer.GetHeader(), u.offer.GetDigest())
	u.releaseOfferSlot()
	_ = stream.CloseRequest()
}
