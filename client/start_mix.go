package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// CatalogError reports that StartMix has created no mix, because the catalogue contradicts the request's assumed_image_size.
type CatalogError struct {
	// Catalog has the entries of the request's partners.
	Catalog *apiv1.ListPartnersResponse
}

func (*CatalogError) Error() string {
	return "a partner's entry in the catalogue contradicts the request's assumed_image_size"
}

// DepositStream holds the answers to the deposits of a StartMixRequest. It is not repeated after a failover.
type DepositStream struct {
	client      *Client
	request     *apiv1.StartMixRequest
	requestTime time.Time
	mix         uint64
	stream      *connect.ServerStreamForClient[apiv1.StartMixResponse]
	cancel      context.CancelFunc
}

// StartMix is CreateMix with a check of the catalogue before it and the deposits after it. It needs feature level 5. ctx does not bound the
// stream, on which the caller must call Visit.
func (c *Client) StartMix(ctx context.Context, request *apiv1.StartMixRequest) (*apiv1.Mix, *DepositStream, error) {
	deposits := &DepositStream{client: c, request: request, requestTime: time.Now()}
	if err := callWithEpoch(ctx, c, request, deposits.openStream); err != nil {
		return nil, nil, err
	}
	first := deposits.stream.Msg()
	if first.GetMix() == nil {
		deposits.closeStream()
		return nil, nil, &CatalogError{Catalog: first.GetCatalog()}
	}
	deposits.mix = first.GetMix().GetSpec().GetNumber()
	return c.acceptMix(first.GetMix(), deposits.requestTime), deposits, nil
}

// openStream returns after the first message. Only the connection bounds the later ones.
func (d *DepositStream) openStream(ctx context.Context, conn *connection, request *connect.Request[apiv1.StartMixRequest]) (err error) {
	streamCtx, cancel := context.WithCancel(conn.ctx)
	defer context.AfterFunc(ctx, cancel)()
	d.cancel = cancel
	if d.stream, err = conn.service.StartMix(streamCtx, request); err != nil {
		cancel()
		return err
	}
	if !d.stream.Receive() {
		defer d.closeStream()
		return cmp.Or(d.stream.Err(), error(connect.NewError(connect.CodeUnavailable, io.ErrUnexpectedEOF)))
	}
	return nil
}

func (d *DepositStream) closeStream() {
	d.cancel()
	_ = d.stream.Close()
}

// Visit passes each answer to visit, verified as by UseDeposit, and closes the stream. The node may omit any answer.
func (d *DepositStream) Visit(ctx context.Context, visit func(memberIndex int, response *apiv1.GetDepositResponse)) error {
	defer d.closeStream()
	defer context.AfterFunc(ctx, d.cancel)()
	for d.stream.Receive() {
		message, requests := d.stream.Msg(), d.request.GetDeposits()
		index := slices.IndexFunc(requests, func(request *apiv1.GetDepositRequest) bool {
			return request.GetMemberIndex() == message.GetMemberIndex()
		})
		if index < 0 {
			return fmt.Errorf("the node sent the deposit of member %d of mix %d without a request", message.GetMemberIndex(), d.mix)
		}
		request := requests[index].CloneVT()
		request.Mix = d.mix
		if err := d.client.acceptDeposit(request, message.GetDeposit(), d.requestTime); err != nil {
			return err
		}
		visit(int(message.GetMemberIndex()), message.GetDeposit())
	}
	return d.stream.Err()
}
