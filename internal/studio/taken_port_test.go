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

func TestHomeChoosesAnotherWorkerPortIfItsChoiceIsTakenBeforeItListens(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	_, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	published := laptop.agent.compute.ListWorkerPortAddresses()
	laptop.stopAgent()
	laptop.config.fileSystem = &lockHookFS{vfs.Default, sync.OnceFunc(func() {
		if listener, err := net.Listen("tcp", published[0]); err == nil { // Otherwise another program has taken it.
			t.Cleanup(func() { assert.NoError(t, listener.Close()) })
		}
	})}
	laptop.startRoles()
	laptop.waitUntilReady()
	require.NotEqual(t, published, laptop.agent.compute.ListWorkerPortAddresses())
}
