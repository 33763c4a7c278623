package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOnlyTheRemovingDirectoryRotatesKeys(t *testing.T) {
	t.Parallel()
	const originalID, copyID = 1, 3
	ownKey, peerKey := []byte("laptop"), []byte("desk")
	for name, test := range map[string]struct {
		directoryID uint64
		isOwnUpdate bool
		expected    [][]byte
	}{
		"own removal":                 {originalID, true, [][]byte{peerKey}},
		"own removal without a reply": {originalID, false, [][]byte{peerKey}},
		"removal by a copy":           {copyID, true, [][]byte{peerKey}},
		"copy from before a removal":  {copyID, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			homes := []*apiv1.StudioHome{{KeyFingerprint: ownKey, DirectoryId: originalID}, {KeyFingerprint: peerKey}}
			file := leaseFile{KeyFingerprint: ownKey, DirectoryID: originalID, Lease: &apiv1.AgentLease{Counter: 1, Homes: homes}}
			home := newHome(ownKey, test.directoryID, file, nil)
			home.writeFile = func(leaseFile) error { return nil }
			require.NoError(t, home.storeLease(&apiv1.AgentLease{Counter: 2}, test.isOwnUpdate))
			require.True(t, home.getFile().hasRemovedKey(peerKey))

			var rotatedKeys [][]byte
			require.NoError(t, home.rotateKeys(&term{Agent: Agent{RotateKeys: func(removedKey []byte) error {
				rotatedKeys = append(rotatedKeys, removedKey)
				return nil
			}}}))
			require.Equal(t, test.expected, rotatedKeys)
		})
	}
}
