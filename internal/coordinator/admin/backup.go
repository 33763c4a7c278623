package admin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// WriteBackup replaces the file at path with a backup of the live cluster. A failure leaves a regular file unchanged.
func (c *Client) WriteBackup(ctx context.Context, path string) error {
	var outputMutex sync.Mutex // guards the output and the two variables below
	var hasEnded bool
	var outputErr error // a failure that another node cannot repair
	var stalledURL atomic.Value
	_, err := nodepool.CallAnyNode(ctx, c.pool, 0, func(ctx context.Context, url string) (*struct{}, error) {
		if stalledURL.CompareAndSwap(url, "") { // The other nodes come first.
			return nil, newStallError()
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		service := apiv1connect.NewAdminServiceClient(stallDetector{c.pool.HTTPClient, func() {
			stalledURL.Store(url)
			cancel()
		}}, url)
		stream, err := service.GetBackup(ctx, connect.NewRequest(&apiv1.GetBackupRequest{}))
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		// The output is opened after the first message, because a FIFO can be written only once.
		if !stream.Receive() {
			return nil, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
		}
		outputMutex.Lock()
		defer outputMutex.Unlock()
		if hasEnded {
			return nil, nil
		}
		err = atomicfile.WriteStream(path, func(writer io.Writer) error {
			for hasMessage := true; hasMessage; hasMessage = stream.Receive() {
				if _, err := writer.Write(stream.Msg().GetData()); err != nil {
					return err
				}
			}
			if stream.Err() != nil && stalledURL.Load() == url {
				return newStallError()
			}
			return stream.Err()
		})
		if _, isNodeError := errors.AsType[*connect.Error](err); isNodeError && !atomicfile.IsStream(path) {
			return nil, err
		}
		hasEnded, outputErr = true, err
		return nil, nil
	})
	return errors.Join(err, outputErr)
}

// WriteOfflineBackup is WriteBackup from the home of a stopped node. See replica.WriteOfflineBackup.
func WriteOfflineBackup(nodeHome, path string) (lastIndex uint64, err error) {
	credentials, err := pki.OpenRoleCredentials(nodeHome, pki.RoleNode)
	if err != nil {
		return 0, err
	}
	err = atomicfile.WriteStream(path, func(writer io.Writer) (err error) {
		directory, name := pki.GetStateDirectory(nodeHome), credentials.GetIdentity().Name
		resolvePeer := func(peer replica.Peer) replica.Peer {
			return replica.Peer(credentials.GetProfile().ResolveNode(pki.Node(peer)))
		}
		lastIndex, err = replica.WriteOfflineBackup(directory, name, server.NewStateMachine(), resolvePeer, writer)
		return err
	})
	return lastIndex, err
}
