// Package pendingtraffic counts the bytes that a home's processes send without a ledger, until an agent has recorded them.
//
// The count is one file, which a standby, an agent and commands share. No change of it syncs or fails, because no disk may delay a
// withdrawal or a takeover.
package pendingtraffic

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// The attempts to lock the file are limited, because its holder may be suspended.
const lockAttemptCount, lockRetryInterval = 10, 2 * time.Millisecond

// Counter is safe for concurrent use.
type Counter struct {
	// path is the file that holds the count as 8 bytes in little-endian order.
	path string

	mutex sync.Mutex
	// unstoredBytes is the sum of the changes that the file lacks. Each later call tries to store it.
	unstoredBytes int64
	isClosed      bool
}

// NewCounter accesses no file. The state directory of home need not exist yet.
func NewCounter(home string) *Counter {
	return &Counter{path: filepath.Join(pki.GetStateDirectory(home), "pending-traffic-v1")}
}

// Close ends the access to the home's files. An HTTP client can still write to a connection after its own Close has returned.
func (c *Counter) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
}

// CountWrite is a client.ByteCounts.PrepareWrite. It fails only after Close, so that no uncounted byte is sent.
func (c *Counter) CountWrite(sizeBytes int) error {
	c.AddBytes(sizeBytes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	return nil
}

// NewDialer returns a dialer that calls CountWrite before each write.
func (c *Counter) NewDialer(proxyURL string) (client.DialFunc, error) {
	return client.NewCountingDialer(proxyURL, &client.ByteCounts{PrepareWrite: c.CountWrite})
}

// AddBytes raises the count.
func (c *Counter) AddBytes(sizeBytes int) { c.updateCount(int64(sizeBytes)) }

// SubtractBytes lowers the count by the bytes that a ledger has recorded, and returns the rest.
func (c *Counter) SubtractBytes(recordedBytes uint64) uint64 {
	return c.updateCount(-int64(recordedBytes))
}

// RefreshCount stores this process's unstored changes, and returns the count of all processes.
func (c *Counter) RefreshCount() uint64 { return c.updateCount(0) }

// updateCount returns the new count, or only this process's unstored part of it if the file cannot be locked.
func (c *Counter) updateCount(changeBytes int64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unstoredBytes += changeBytes; c.isClosed || c.unstoredBytes == 0 && c.readFile() == 0 {
		return 0
	}
	lock := flock.New(c.path + ".lock")
	defer lock.Close()
	if !acquireLock(lock) {
		return uint64(max(0, c.unstoredBytes))
	}
	count := uint64(max(0, c.readFile()+c.unstoredBytes))
	if c.unstoredBytes != 0 && c.writeFile(count) == nil {
		c.unstoredBytes = 0
	}
	return count
}

func acquireLock(lock *flock.Flock) bool {
	for range lockAttemptCount {
		if isLocked, err := lock.TryLock(); isLocked || err != nil {
			return isLocked
		}
		time.Sleep(lockRetryInterval)
	}
	return false
}

// readFile returns 0 for a missing or invalid file.
func (c *Counter) readFile() int64 {
	encoded, _ := os.ReadFile(c.path)
	if len(encoded) != binary.Size(uint64(0)) {
		return 0
	}
	return max(0, int64(binary.LittleEndian.Uint64(encoded)))
}

func (c *Counter) writeFile(count uint64) error {
	file, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(nil, count))
	return errors.Join(err, file.Truncate(int64(binary.Size(count))), file.Close())
}
