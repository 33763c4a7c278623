package standby

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// removingCoordinator takes every update for the removal of the standby.
type removingCoordinator struct{ lease *apiv1.AgentLease }

func (c *removingCoordinator) GetLease(context.Context) (*apiv1.AgentLease, error) {
	return c.lease, nil
}

func (c *removingCoordinator) UpdateLease(context.Context, *apiv1.UpdateLeaseRequest) (*apiv1.AgentLease, error) {
	c.lease = &apiv1.AgentLease{Counter: c.lease.Counter + 1}
	return c.lease, nil
}

func (*removingCoordinator) Close() {}

func TestOnlyTheRemovingDirectoryRotatesKeys(t *testing.T) {
	t.Parallel()
	const originalID, copyID, otherCopyID = 1, 3, 4
	ownKey, peerKey := []byte("laptop"), []byte("desk")
	for _, removingID := range []uint64{originalID, copyID} {
		homes := []*apiv1.StudioHome{{KeyFingerprint: ownKey, DirectoryId: originalID}, {Name: "desk", KeyFingerprint: peerKey}}
		cluster := &removingCoordinator{&apiv1.AgentLease{Counter: 1, Homes: homes}}
		files := []leaseFile{{KeyFingerprint: ownKey, DirectoryID: originalID, Lease: cluster.lease}}
		var rotatedKeys [][]byte
		openHome := func(directoryID uint64, file leaseFile) *Home {
			home := newHome(ownKey, directoryID, file, cluster)
			home.config.Logger, home.writeFile = slog.New(slog.DiscardHandler), func(next leaseFile) error {
				files = append(files, next)
				return nil
			}
			rotatedKeys, home.term = nil, &term{Agent: Agent{Instances: []uint64{1}, RotateKeys: func(removedKey []byte) error {
				rotatedKeys = append(rotatedKeys, removedKey)
				return nil
			}}}
			return home
		}
		isRotatedAfterAStart := func(directoryID uint64, file leaseFile) bool {
			home := openHome(directoryID, file)
			home.RefreshRole(t.Context())
			require.True(t, home.getFile().hasRemovedKey(peerKey))
			require.NoError(t, home.rotateKeys(home.term))
			return len(rotatedKeys) > 0
		}
		require.NoError(t, openHome(removingID, files[0]).RemoveStandby(t.Context(), "desk"))
		require.Equal(t, [][]byte{peerKey}, rotatedKeys)

		written := slices.Clone(files)
		require.True(t, isRotatedAfterAStart(removingID, written[len(written)-2]), "a crash before the answer is stored")
		require.True(t, isRotatedAfterAStart(removingID, written[len(written)-1]), "a crash before the rotation")
		require.False(t, isRotatedAfterAStart(originalID, written[0]), "a disk image from before the removal")
		for index, file := range written {
			require.False(t, isRotatedAfterAStart(otherCopyID, file), "a backup after %d writes of the removal", index)
		}
	}
}

func TestRemovedHomeIsToldOfItsRemoval(t *testing.T) {
	t.Parallel()
	ownKey, state := []byte("laptop"), &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}}
	removed, err := pki.GetIdentity(state)
	require.NoError(t, err)
	home := newHome(ownKey, 1, leaseFile{KeyFingerprint: ownKey, RemovedKeys: [][]byte{removed.KeyFingerprint}}, nil)
	handler, response := home.NewPeerRouter(nil)(state), httptest.NewRecorder()
	require.NotNil(t, handler, "the worker port would answer as to a revoked worker")
	handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
	require.Contains(t, response.Body.String(), "this home was removed")
}
