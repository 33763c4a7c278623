package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/model"
)

// ErrBrokenChain reports a version that does not continue the hash chain that the client holds.
var ErrBrokenChain = errors.New("the version does not continue the mix's hash chain")

// GetVersions visits the versions after known in ascending order, preceded by a checkpoint if their updates are gone.
// It resumes after a failover. RunSession downloads the versions of live mixes by itself.
func (c *Client) GetVersions(ctx context.Context, known KnownMix, visit func(*apiv1.GetVersionsResponse) error) error {
	return (&versionDownload{client: c, known: known, visit: visit}).run(ctx)
}

// versionDownload is one GetVersions call with all its attempts.
type versionDownload struct {
	client *Client
	known  KnownMix
	// lastVersion is 0 for the latest.
	lastVersion uint32
	visit       func(*apiv1.GetVersionsResponse) error
	// chunks is nil until an attempt has failed, because whole messages cost both ends less. A member that catches up
	// starts with chunks: a merged update can outlast a round timeout, and the node counts each chunk as progress.
	chunks   *chunkBuffer
	visitErr error
}

func (d *versionDownload) run(ctx context.Context) error {
	err := d.client.callWithFailover(ctx, func(ctx context.Context, conn *connection) error {
		// Only an error on conn itself says anything about the node.
		if route := conn.selectDownloadConnection(); route != conn && d.runAttempt(ctx, conn, route) == nil {
			return nil
		}
		return d.runAttempt(ctx, conn, conn)
	})
	return cmp.Or(err, d.visitErr)
}

func (d *versionDownload) runAttempt(ctx context.Context, conn, route *connection) error {
	request := &apiv1.GetVersionsRequest{
		After: &apiv1.VersionReference{Mix: d.known.Mix, Version: d.known.Version}, LastVersion: d.lastVersion,
		Resume: d.chunks.getPosition(),
	}
	d.chunks = cmp.Or(d.chunks, new(chunkBuffer))
	requests := []rpc.Message{request}
	stream, err := route.openStream(ctx, apiv1connect.CoordinatorServiceGetVersionsProcedure,
		func(context.Context) (next rpc.Message, err error) {
			if len(requests) == 0 {
				return nil, io.EOF
			}
			next, requests = requests[0], nil
			return next, nil
		})
	if err != nil {
		return err
	}
	defer stream.Close()
	for d.visitErr == nil {
		response := new(apiv1.GetVersionsResponse)
		if err := stream.Receive(response.UnmarshalVT); err == io.EOF { //nolint:errorlint // A failure may wrap io.EOF.
			break
		} else if err != nil {
			return err
		}
		if chunk := response.GetChunk(); chunk != nil {
			conn.hasPartialTransfer.Store(true)
			if isComplete, err := d.chunks.addChunk(chunk, response); err != nil {
				return err
			} else if !isComplete {
				continue
			}
		}
		d.client.observeResponse(d.known.Mix, response)
		if d.visitErr = d.known.advanceVersion(response); d.visitErr != nil {
			conn.fail(d.visitErr) // Another node may hold an intact copy.
			break
		}
		d.client.prepareLargeDownloads(conn, response)
		d.visitErr = d.visit(response)
	}
	return nil
}

func getReceipt(response *apiv1.GetVersionsResponse) *apiv1.Receipt {
	if response.GetCheckpoint() != nil {
		return response.GetCheckpoint().GetReceipt()
	}
	return response.GetVersion().GetReceipt()
}

// isContinuedBy reports whether response is a later checkpoint or the next version.
func (k *KnownMix) isContinuedBy(response *apiv1.GetVersionsResponse) bool {
	version := getReceipt(response).GetVersion()
	return version == k.Version+1 || (response.GetCheckpoint() != nil && version > k.Version)
}

// advanceVersion verifies response and moves to it.
func (k *KnownMix) advanceVersion(response *apiv1.GetVersionsResponse) error {
	receipt := getReceipt(response)
	if !k.isContinuedBy(response) {
		return fmt.Errorf("%w: mix %d: received version %d after version %d", ErrBrokenChain, k.Mix, receipt.GetVersion(), k.Version)
	}
	var err error
	switch checkpoint := response.GetCheckpoint(); {
	case k.Hash == nil:
	case checkpoint == nil:
		err = model.VerifyVersion(k.Hash, response.GetVersion())
	case len(checkpoint.GetMergedUpdate()) > 0:
		err = model.VerifyMergedCheckpoint(k.Version, k.Hash, checkpoint)
	}
	if err != nil {
		return fmt.Errorf("%w: mix %d, version %d: %w", ErrBrokenChain, k.Mix, receipt.GetVersion(), err)
	}
	k.Version, k.Hash = receipt.GetVersion(), receipt.GetHash()
	return nil
}

func (c *Client) observeResponse(mix uint64, response *apiv1.GetVersionsResponse) {
	if response.GetCheckpoint() != nil {
		c.config.Observer.ObserveCheckpoint(mix, response.GetCheckpoint())
	} else {
		c.config.Observer.ObserveVersion(mix, response.GetVersion())
	}
}
