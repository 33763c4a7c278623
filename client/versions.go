package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// ErrBrokenChain reports a version that does not continue the hash chain that the client holds.
var ErrBrokenChain = errors.New("the version does not continue the mix's hash chain")

// GetVersions visits the versions after known in ascending order, preceded by a checkpoint if their updates are gone.
// It resumes after a failover. RunSession downloads the versions of live mixes by itself.
func (c *Client) GetVersions(ctx context.Context, known KnownMix, visit func(*apiv1.GetVersionsResponse) error) error {
	var visitErr error
	err := c.callWithFailover(ctx, func(ctx context.Context, conn *connection) error {
		download := func(route *connection) error {
			request := &apiv1.GetVersionsRequest{After: &apiv1.VersionReference{Mix: known.Mix, Version: known.Version}}
			stream, err := route.service.GetVersions(ctx, connect.NewRequest(request))
			if err != nil {
				return err
			}
			defer func() { _ = stream.Close() }()
			for stream.Receive() {
				c.observeLink(known.Mix, stream.Msg())
				if err := known.advanceVersion(stream.Msg()); err != nil {
					// Another node may hold an intact copy.
					conn.fail(err)
					visitErr = err
					return nil
				}
				c.prepareLargeDownloads(conn, stream.Msg())
				if visitErr = visit(stream.Msg()); visitErr != nil {
					return nil
				}
			}
			return stream.Err()
		}
		// Only an error on conn itself says anything about the node.
		if route := conn.selectDownloadConnection(); route != conn && download(route) == nil {
			return nil
		}
		return download(conn)
	})
	if err != nil {
		return err
	}
	return visitErr
}

func getReceipt(link *apiv1.GetVersionsResponse) *apiv1.Receipt {
	if link.GetCheckpoint() != nil {
		return link.GetCheckpoint().GetReceipt()
	}
	return link.GetVersion().GetReceipt()
}

// isContinuedBy reports whether link is a later checkpoint or the next version.
func (k *KnownMix) isContinuedBy(link *apiv1.GetVersionsResponse) bool {
	version := getReceipt(link).GetVersion()
	return version == k.Version+1 || (link.GetCheckpoint() != nil && version > k.Version)
}

// advanceVersion verifies link and moves to it.
func (k *KnownMix) advanceVersion(link *apiv1.GetVersionsResponse) error {
	receipt := getReceipt(link)
	if !k.isContinuedBy(link) {
		return fmt.Errorf("%w: mix %d: received version %d after version %d", ErrBrokenChain, k.Mix, receipt.GetVersion(), k.Version)
	}
	if link.GetCheckpoint() == nil && k.Hash != nil {
		if err := model.VerifyVersion(k.Hash, link.GetVersion()); err != nil {
			return fmt.Errorf("%w: mix %d, version %d: %w", ErrBrokenChain, k.Mix, receipt.GetVersion(), err)
		}
	}
	k.Version, k.Hash = receipt.GetVersion(), receipt.GetHash()
	return nil
}

func (c *Client) observeLink(mix uint64, link *apiv1.GetVersionsResponse) {
	if link.GetCheckpoint() != nil {
		c.config.Observer.ObserveCheckpoint(mix, link.GetCheckpoint())
	} else {
		c.config.Observer.ObserveVersion(mix, link.GetVersion())
	}
}
