package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// errResubscribe ends a stream so that the next one, on the same connection, has another Hello.
var errResubscribe = errors.New("the subscription has changed")

type sessionStream = connect.BidiStreamForClient[apiv1.SessionRequest, apiv1.SessionResponse]

// runStream runs one OpenSession call, and returns the reason why it ended.
func (c *Client) runStream(conn *connection) error {
	ctx, stop := context.WithCancelCause(conn.ctx)
	c.mutex.Lock()
	subscription := c.subscription
	c.stopStream = stop
	c.mutex.Unlock()

	hello := &apiv1.Hello{ProtocolVersion: apiv1.ProtocolVersion, IsSubscribed: subscription != nil, KnownMixes: subscription.listKnownMixes()}
	c.requests.requeuePending()
	requestTime := time.Now()
	stream := conn.service.OpenSession(ctx)
	senderDone := make(chan struct{})
	go func() {
		defer close(senderDone)
		c.sendRequests(ctx, conn, stream, hello)
	}()
	for {
		response, err := stream.Receive()
		if err != nil {
			stop(translateError(err))
			_ = stream.CloseResponse()
			<-senderDone
			return context.Cause(ctx)
		}
		for _, reply := range response.GetReplies() {
			c.handleReply(reply)
		}
		if addresses := response.GetNodeAddresses(); len(addresses) > 0 {
			c.setAddresses(addresses)
		}
		if response.GetIsSynchronized() {
			c.reportConnect(conn.address)
		}
		subscription.handleResponse(response, requestTime)
	}
}

// sendRequests returns when the stream has ended. The receiver learns the reason.
func (c *Client) sendRequests(ctx context.Context, conn *connection, stream *sessionStream, hello *apiv1.Hello) {
	sentBacklogMs := int64(-1)
	for {
		message := &apiv1.SessionRequest{Hello: hello}
		batch := c.requests.takeBatch(maxBatchBytes - proto.Size(hello))
		for _, entry := range batch {
			if entry.skip != nil {
				message.Skips = append(message.Skips, entry.skip)
				continue
			}
			message.Uploads = append(message.Uploads, entry.upload)
			c.config.Observer.ObserveUploadSent(entry.upload.GetHeader(), entry.digest)
		}
		if conn.isHeartbeatDue.Swap(false) || hello != nil || len(batch) > 0 {
			if backlogMs := c.backlogMs.Load(); backlogMs != sentBacklogMs {
				message.BacklogMs, sentBacklogMs = new(uint32(backlogMs)), backlogMs
			}
			if stream.Send(message) != nil {
				return
			}
			hello = nil
			conn.lastMessage.Store(int64(conn.getAge()))
		}
		select {
		case <-c.requests.hasUnsent:
		case <-ctx.Done():
			return
		}
	}
}
