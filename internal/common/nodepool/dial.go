package nodepool

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// DialFirst returns the first connection that dial completes, and its address. It dials each of addresses once: the next one when
// the previous one has failed, or has been silent for interval. If all fail, the connection is nil and the error names each address.
func DialFirst(
	ctx context.Context, addresses []string, interval time.Duration, dial func(ctx context.Context, network, address string) (net.Conn, error),
) (first net.Conn, firstAddress string, failures error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	var mutex sync.Mutex // guards the results
	for _, address := range addresses {
		intervalCtx, endInterval := context.WithTimeout(ctx, interval)
		attempts.Go(func() {
			defer endInterval()
			connection, err := dial(ctx, "tcp", address)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil:
				failures = errors.Join(failures, fmt.Errorf("  %s: %w", address, err))
			case first == nil:
				first, firstAddress = connection, address
				cancel()
			default:
				_ = connection.Close()
			}
		})
		<-intervalCtx.Done()
	}
	if attempts.Wait(); first != nil {
		return first, firstAddress, nil
	}
	return nil, "", failures
}
