package studio

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// lockHookFS calls beforeLock when an agent opens its store, which follows the choice of its ports and precedes its listeners.
type lockHookFS struct {
	vfs.FS
	beforeLock func()
}

func (f *lockHookFS) Lock(name string) (io.Closer, error) {
	f.beforeLock()
	return f.FS.Lock(name)
}

// restartWithTakenAddress listens at address between the home's choice of its ports and its listeners.
func (h *testHome) restartWithTakenAddress(address string) {
	h.stopAgent()
	h.config.fileSystem = &lockHookFS{vfs.Default, sync.OnceFunc(func() {
		if listener, err := net.Listen("tcp", address); err == nil { // Otherwise another program has taken it.
			h.t.Cleanup(func() { assert.NoError(h.t, listener.Close()) })
		}
	})}
	h.startRoles()
	h.waitUntilReady()
}

func TestHomeChoosesAnotherWorkerPortIfItsChoiceIsTakenBeforeItListens(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	_, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	published := laptop.agent.compute.ListWorkerPortAddresses()
	laptop.restartWithTakenAddress(published[0])
	require.NotEqual(t, published, laptop.agent.compute.ListWorkerPortAddresses())
}

func TestHomeChoosesAnotherPagePortIfItsChoiceIsTakenBeforeItListens(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studios[0].config.LANListenAddress = "127.0.0.1:0"
	laptop := startLaptop(studios[0])
	_, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	published := laptop.agent.gateway.ListLANAddresses()
	laptop.restartWithTakenAddress(published[0])
	require.Len(t, laptop.agent.gateway.ListLANAddresses(), 1)
	require.NotEqual(t, published, laptop.agent.gateway.ListLANAddresses())
}
