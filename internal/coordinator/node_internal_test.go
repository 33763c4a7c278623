package coordinator

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

func TestStoredMembersDoNotUndoAConcurrentMove(t *testing.T) {
	home := t.TempDir()
	original, moved := pki.Node{Name: "a", PeerAddress: "old:1"}, pki.Node{Name: "a", PeerAddress: "new:1"}
	require.NoError(t, pkitest.NewAuthority(t).IssueNode("a").Save(home, pki.Profile{Nodes: []pki.Node{original}}))
	nodeCredentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	commandCredentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)

	var group sync.WaitGroup
	changes := []pki.AddressChange{{From: original, To: moved}}
	require.NoError(t, commandCredentials.UpdateProfile(func(profile *pki.Profile) {
		group.Go(func() { assert.NoError(t, storeProfileNodes(nodeCredentials, []pki.Node{original, {Name: "b"}}, nil)) })
		time.Sleep(100 * time.Millisecond) // The node reads the old profile and blocks on the home's lock.
		profile.Nodes, profile.AddressChanges = []pki.Node{moved}, changes
	}))
	group.Wait()
	require.Equal(t, []pki.Node{moved}, nodeCredentials.GetProfile().Nodes)

	expected := []pki.Node{moved, {Name: "b"}}
	require.NoError(t, storeProfileNodes(nodeCredentials, expected, changes))
	require.Equal(t, expected, nodeCredentials.GetProfile().Nodes, "after a restart")
}
