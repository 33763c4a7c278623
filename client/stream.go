package client

import (
	"context"
	"errors"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

// errResubscribe ends a stream so that the next one, on the same connection, has another Hello.
var errResubscribe = errors.New("the subscription has changed")

// runStream runs one OpenSession call, and returns the reason why it ended.
func (c *Client) runStream(conn *connection) error {
	ctx, stop := context.WithCancelCause(conn.ctx)
	c.mutex.Lock()
	subscription := c.subscription
	c.stopStream = stop
	c.mutex.Unlock()

	hello := &apiv1.Hello{
		ProtocolVersion: apiv1.ProtocolVersion, MaxProtocolVersion: apiv1.MaxProtocolVersion, IsSubscribed: subscription != nil,
	}
	subscription.addKnownMixes(hello)
	sender := &sessionSender{client: c, connection: conn, sentBacklogMs: -1, hello: hello}
	c.requests.requeuePending()
	requestTime := time.Now()
	stream, err := conn.openStream(ctx, apiv1connect.CoordinatorServiceOpenSessionProcedure, sender.waitForMessage)
	if err == nil {
		defer stream.Close()
	}
	for err == nil {
		response := new(apiv1.SessionResponse)
		if err = stream.Receive(response.UnmarshalVT); err != nil {
			break
		}
		conn.hasSessionResponse.Store(true)
		if level := response.GetFeatureLevel(); level > 0 {
			c.featureLevel.Store(level)
		}
		if generation := response.GetGeneration(); generation != "" {
			c.generation.Store(generation)
		}
		if response.GetHaveHeadKeysChanged() && c.config.OnHeadKeysChanged != nil {
			c.config.OnHeadKeysChanged()
		}
		for _, reply := range response.GetReplies() {
			c.handleReply(reply)
		}
		if addresses := response.GetNodeAddresses(); len(addresses) > 0 {
			c.setAddresses(addresses)
		}
		if address := response.GetPreferredAddress(); address != "" {
			conn.handlePreferredAddress(address)
		}
		if response.GetIsSynchronized() {
			c.reportConnect(conn.address)
		}
		err = subscription.handleResponse(response, requestTime)
	}
	stop(translateError(err))
	return context.Cause(ctx)
}

// sessionSender supplies the messages of one OpenSession call.
type sessionSender struct {
	client     *Client
	connection *connection
	// hello is nil once it has been sent.
	hello         *apiv1.Hello
	sentBacklogMs int64
}

func (s *sessionSender) waitForMessage(ctx context.Context) (rpc.Message, error) {
	for {
		batch := s.client.requests.takeBatch(maxBatchBytes-s.hello.SizeVT(), s.hello != nil)
		if s.connection.isHeartbeatDue.Swap(false) || s.hello != nil || len(batch) > 0 {
			return s.buildMessage(batch), nil
		}
		select {
		case <-s.client.requests.hasUnsent:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *sessionSender) buildMessage(batch []*request) *apiv1.SessionRequest {
	message := &apiv1.SessionRequest{Hello: s.hello}
	for _, entry := range batch {
		if entry.skip != nil {
			message.Skips = append(message.Skips, entry.skip)
			continue
		}
		message.Uploads = append(message.Uploads, entry.upload)
		s.client.config.Observer.ObserveUploadSent(entry.upload.GetHeader(), entry.digest)
	}
	if backlogMs := s.client.backlogMs.Load(); backlogMs != s.sentBacklogMs {
		message.BacklogMs, s.sentBacklogMs = new(uint32(backlogMs)), backlogMs
	}
	s.hello = nil
	s.connection.lastMessage.Store(int64(s.connection.getAge()))
	return message
}

// GetFeatureLevel returns the cluster's level in the latest session, or 0 before the first. A change of level ends the session.
func (c *Client) GetFeatureLevel() uint32 { return c.featureLevel.Load() }

// GetGeneration returns a value that changes with each recovery and growth of the cluster. It is "" below feature level 4.
func (c *Client) GetGeneration() string {
	generation, _ := c.generation.Load().(string)
	return generation
}
