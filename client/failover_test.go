package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testAddresses = []string{"a:1", "b:1", "c:1"}

// recordDialTimes runs a client on a virtual clock, and returns the time of each dial by address.
func recordDialTimes(t *testing.T, duration time.Duration, dial DialFunc) map[string][]time.Duration {
	var mutex sync.Mutex
	dialTimes := map[string][]time.Duration{}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		client, err := New(Config{Addresses: testAddresses, TLS: new(tls.Config), Dial: func(
			ctx context.Context, address string,
		) (net.Conn, error) {
			mutex.Lock()
			dialTimes[address] = append(dialTimes[address], time.Since(startTime))
			mutex.Unlock()
			return dial(ctx, address)
		}})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		require.ErrorIs(t, client.Skip(ctx, 1, 1), context.DeadlineExceeded)
		client.Close()
		require.ErrorIs(t, client.Skip(t.Context(), 1, 1), ErrClosed)
	})
	return dialTimes
}

func refuseDial(context.Context, string) (net.Conn, error) { return nil, errors.New("refused") }

func ignoreDial(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestEveryNodeIsTriedBeforeAnyBackoff(t *testing.T) {
	dialTimes := recordDialTimes(t, time.Minute, refuseDial)
	for _, address := range testAddresses {
		require.Zero(t, dialTimes[address][0])
		require.Greater(t, len(dialTimes[address]), 20)
		require.Less(t, len(dialTimes[address]), 50, "the backoff grows to about 2 s")
	}
}

func TestSilentNodeIsHedged(t *testing.T) {
	dialTimes := recordDialTimes(t, 2*(hedgeDelay+hedgeRoundTripCount*initialRoundTrip)+time.Millisecond, ignoreDial)
	require.Len(t, dialTimes, len(testAddresses))
}

func TestSilentNodeDoesNotDelayRetryOfOthersUntilItsTimeout(t *testing.T) {
	dialTimes := recordDialTimes(t, connectTimeout-time.Millisecond, func(ctx context.Context, address string) (net.Conn, error) {
		if address == testAddresses[0] {
			return ignoreDial(ctx, address)
		}
		return refuseDial(ctx, address)
	})
	require.Greater(t, len(dialTimes[testAddresses[1]]), 1)
}

func TestClientsSpreadOverNodes(t *testing.T) {
	firstChoices := map[string]bool{}
	for range 100 {
		for address := range recordDialTimes(t, time.Millisecond, ignoreDial) {
			firstChoices[address] = true
		}
	}
	require.Len(t, firstChoices, len(testAddresses))
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, config := range map[string]Config{
		"at least one entry":     {TLS: new(tls.Config)},
		"expected HOST:PORT":     {TLS: new(tls.Config), Addresses: []string{"node"}},
		"expected at least 4096": {TLS: new(tls.Config), Addresses: testAddresses, MaxUplinkBytesPerSecond: 10},
	} {
		_, err := New(config)
		require.ErrorContains(t, err, expected)
	}
}
