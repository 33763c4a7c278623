package admin

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func listNodesOfHost(host string) (nodes []pki.Node) {
	for index := range 5 {
		nodes = append(nodes, pki.Node{
			Name: fmt.Sprint("node-", index), PeerAddress: fmt.Sprint(host, ":", 7000+index), ClientAddress: fmt.Sprint(host, ":", 8000+index),
		})
	}
	return nodes
}

func TestConcurrentMovesKeepEachAddress(t *testing.T) {
	directory, moved := t.TempDir(), listNodesOfHost("127.0.0.2")
	_, err := InitCluster(directory, listNodesOfHost("127.0.0.1"))
	require.NoError(t, err)
	for _, name := range []string{AdminHomeName, "node-0"} {
		home := filepath.Join(directory, name)
		var group sync.WaitGroup
		for _, node := range moved {
			group.Go(func() { assert.NoError(t, ChangeAddresses(home, []pki.Node{node})) })
		}
		group.Wait()
		credentials, err := pki.OpenCredentials(home)
		require.NoError(t, err)
		require.Equal(t, moved, credentials.GetProfile().Nodes, name)
	}
}

func TestConcurrentCommandsKeepTheNewestRoster(t *testing.T) {
	const commandCount = 16
	directory := t.TempDir()
	_, err := InitCluster(directory, listNodesOfHost("127.0.0.1"))
	require.NoError(t, err)
	home := filepath.Join(directory, AdminHomeName)
	for batchIndex := range uint64(8) {
		var group sync.WaitGroup
		newestNumber := (batchIndex + 1) * commandCount
		for index := range uint64(commandCount) {
			credentials, err := pki.OpenCredentials(home)
			require.NoError(t, err)
			client, roster := &Client{home: home, credentials: credentials}, newVersion2Roster(newestNumber-index, newTestStudio("key", 1), 10, "key")
			group.Go(func() { assert.NoError(t, client.storeRoster(roster)) })
		}
		group.Wait()
		stored, err := backup.ReadRoster(getRosterPath(home), home)
		require.NoError(t, err)
		require.Zero(t, stored.Compare(newVersion2Roster(newestNumber, newTestStudio("key", 1), 10, "key")))
	}
}
