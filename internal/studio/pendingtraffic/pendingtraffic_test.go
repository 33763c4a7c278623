package pendingtraffic

import (
	"net"
	"os"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestConcurrentCountersOfAHomeLoseNoBytes(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.Mkdir(pki.GetStateDirectory(home), 0o700))
	counters := []*Counter{NewCounter(home), NewCounter(home), NewCounter(home)}
	var writers sync.WaitGroup
	for _, counter := range counters {
		writers.Go(func() {
			for range 200 {
				counter.AddBytes(3)
				counter.SubtractBytes(1)
			}
		})
	}
	writers.Wait()
	for _, counter := range counters {
		counter.RefreshCount()
	}
	require.EqualValues(t, 3*200*2, NewCounter(home).RefreshCount())
}

func TestCounterKeepsItsChangesWhileTheFileIsUnavailable(t *testing.T) {
	home := t.TempDir()
	counter := NewCounter(home)
	counter.AddBytes(100)
	require.NoDirExists(t, pki.GetStateDirectory(home))
	require.NoError(t, os.Mkdir(pki.GetStateDirectory(home), 0o700))
	require.EqualValues(t, 100, counter.RefreshCount())

	lock := flock.New(counter.path + ".lock")
	require.NoError(t, lock.Lock())
	require.Zero(t, counter.SubtractBytes(100), "recorded bytes must not be returned again")
	counter.AddBytes(7)
	require.NoError(t, lock.Close())
	require.EqualValues(t, 7, counter.RefreshCount())
	require.EqualValues(t, 7, NewCounter(home).RefreshCount())
}

func TestClosedCounterCreatesNoFileAndAllowsNoWrite(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.Mkdir(pki.GetStateDirectory(home), 0o700))
	counter := NewCounter(home)
	counter.Close()
	require.ErrorIs(t, counter.CountWrite(24), net.ErrClosed)
	require.NoError(t, os.Remove(pki.GetStateDirectory(home)), "the directory is empty")
}
