package client

import (
	"context"
	"errors"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Client is safe for concurrent use. Every call retries across failovers until it has an answer or ctx ends.
// A refusal is returned as an error: see apiv1.FindRefusal.
type Client struct{}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) { return nil, errors.ErrUnsupported }

// NewDialer returns a dialer that connects through the HTTP CONNECT proxy at proxyURL, or directly if it is empty.
func NewDialer(proxyURL string) (DialFunc, error) { return nil, errors.ErrUnsupported }

// Close ends all calls and the connection.
func (c *Client) Close() {}

// RunSession delivers events to handler until ctx ends or a permanent failure occurs. Uploads and skips work with
// or without it. A nil handler subscribes to nothing.
func (c *Client) RunSession(ctx context.Context, handler SessionHandler) error {
	return errors.ErrUnsupported
}

// UploadDelta returns nil once the delta is acknowledged. Large payloads of concurrent calls are sent one after
// another in call order, so keep two or three calls in flight to keep the uplink busy.
func (c *Client) UploadDelta(ctx context.Context, header *apiv1.DeltaHeader, payload []byte) error {
	return errors.ErrUnsupported
}

// Skip asks to be excused from a round.
func (c *Client) Skip(ctx context.Context, mix uint64, round uint32) error {
	return errors.ErrUnsupported
}

// SetBacklog sets the queued work that the next message reports.
func (c *Client) SetBacklog(backlog time.Duration) {}

// GetByteCounts returns the bytes on the wire so far, TLS included.
func (c *Client) GetByteCounts() (sent, received uint64) { return 0, 0 }

// GetVersions visits the versions after known in ascending order. RunSession calls it by itself for live mixes.
func (c *Client) GetVersions(ctx context.Context, known KnownMix, visit func(*apiv1.GetVersionsResponse) error) error {
	return errors.ErrUnsupported
}

func (c *Client) GetModel(ctx context.Context, name string) (*apiv1.Model, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) CreateMix(ctx context.Context, request *apiv1.MixRequest) (*apiv1.Mix, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) GetMix(ctx context.Context, mix uint64) (*apiv1.Mix, error) {
	return nil, errors.ErrUnsupported
}

// ListMixes returns one page of mixes with numbers above afterMix, and none after the last page.
func (c *Client) ListMixes(ctx context.Context, afterMix uint64) ([]*apiv1.Mix, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) CancelMix(ctx context.Context, mix uint64) (*apiv1.Mix, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) DropMembers(ctx context.Context, request *apiv1.DropMembersRequest) (*apiv1.Mix, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) ApproveMix(ctx context.Context, mix uint64) (*apiv1.Mix, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) CompleteMix(ctx context.Context, request *apiv1.CompleteMixRequest) (*apiv1.Mix, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) SetSharing(ctx context.Context, sharing *apiv1.Sharing) error {
	return errors.ErrUnsupported
}
func (c *Client) ListPartners(ctx context.Context) (*apiv1.ListPartnersResponse, error) {
	return nil, errors.ErrUnsupported
}

// Leave removes the studio from the consortium and returns the requesters that hold its style.
func (c *Client) Leave(ctx context.Context) ([]string, error) { return nil, errors.ErrUnsupported }
