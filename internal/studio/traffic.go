package studio

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// ledgerFlushInterval bounds the age of the overhead that no entry shows yet.
	ledgerFlushInterval = 10 * time.Second
	ledgerPruneInterval = 24 * time.Hour
)

func (a *Agent) runLedgerLoop(ctx context.Context) error {
	for step := time.Duration(0); clock.Sleep(ctx, ledgerFlushInterval) == nil; step += ledgerFlushInterval {
		err := a.ledger.Flush(time.Now())
		if err == nil && step%ledgerPruneInterval == 0 {
			err = a.ledger.PruneEntries(time.Now())
		}
		if err != nil {
			return a.group.CheckStoreError(err)
		}
	}
	return nil
}

// roleTraffic adds what a home sends outside its agent's client, such as the lease's calls, to the agent's byte counter and so to its ledger.
type roleTraffic struct {
	// home is empty for an agent that has no other connection.
	home string

	mutex sync.Mutex // guards the fields below
	// agent is nil unless a ledger is open. pendingBytes were sent without one, also by earlier processes, and enter the next.
	agent        *Agent
	pendingBytes uint64
	isLoaded     bool
}

// getPendingPath returns the file that holds pendingBytes as 8 bytes in little-endian order.
func (t *roleTraffic) getPendingPath() string {
	return filepath.Join(pki.GetStateDirectory(t.home), "pending-traffic-v1")
}

// loadPendingLocked is deferred to the first use, because the process has no lock of the home when it creates t.
func (t *roleTraffic) loadPendingLocked() {
	if t.isLoaded || t.home == "" {
		return
	}
	if encoded, _ := os.ReadFile(t.getPendingPath()); len(encoded) == binary.Size(t.pendingBytes) {
		t.pendingBytes += binary.LittleEndian.Uint64(encoded)
	}
	t.isLoaded = true
}

// storePendingLocked neither syncs nor fails, because no disk may delay a withdrawal or a takeover.
func (t *roleTraffic) storePendingLocked() {
	if t.home == "" {
		return
	}
	if file, err := os.OpenFile(t.getPendingPath(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = errors.Join(binary.Write(file, binary.LittleEndian, t.pendingBytes), file.Close())
	}
}

// countWrite is a client.ByteCounts.PrepareWrite. It never fails, because an agent whose store has failed must hand over its lease.
func (t *roleTraffic) countWrite(sizeBytes int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.agent == nil {
		t.loadPendingLocked()
		t.pendingBytes += uint64(sizeBytes)
		t.storePendingLocked()
		return nil
	}
	_ = t.agent.byteCounts.PrepareWrite(sizeBytes)
	t.agent.byteCounts.Sent.Add(uint64(sizeBytes))
	return nil
}

// setAgent follows the opening of the agent's ledger. With nil, it precedes its closing.
func (t *roleTraffic) setAgent(agent *Agent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.agent = agent; agent == nil {
		return
	}
	if t.loadPendingLocked(); t.pendingBytes > 0 {
		agent.byteCounts.Sent.Add(t.pendingBytes)
		if agent.ledger.Flush(time.Now()) == nil { // Otherwise the next agent counts them again.
			t.pendingBytes = 0
			t.storePendingLocked()
		}
	}
}

// trafficObserver tells the ledger about each transmission of a delta, and passes the traffic on to Config.Observer.
type trafficObserver struct {
	client.Observer
	agent *Agent
}

// ObserveDelivery does nothing: the client's versions only extend a chain, and deliverVersion reports the deliveries.
func (trafficObserver) ObserveDelivery(uint64, *apiv1.Receipt) {}

func (o trafficObserver) ObserveUploadSent(header *apiv1.DeltaHeader, digest []byte) {
	_ = o.agent.group.CheckStoreError(o.agent.ledger.RecordTransmission(header, time.Now()))
	o.Observer.ObserveUploadSent(header, digest)
}

func (o trafficObserver) ObserveUnknownMix(mix uint64, requestTime time.Time, receiptRetentionMs uint64) {
	if observer, isObserver := o.Observer.(client.UnknownMixObserver); isObserver {
		observer.ObserveUnknownMix(mix, requestTime, receiptRetentionMs)
	}
}

func (o trafficObserver) ObserveMixList(afterMix uint64, mixes []uint64, requestTime time.Time, receiptRetentionMs uint64) {
	if observer, isObserver := o.Observer.(client.MixListObserver); isObserver {
		observer.ObserveMixList(afterMix, mixes, requestTime, receiptRetentionMs)
	}
}

func (o trafficObserver) ObserveDeposit(request *apiv1.GetDepositRequest, digest []byte, requestTime time.Time) {
	if observer, isObserver := o.Observer.(client.DepositObserver); isObserver {
		observer.ObserveDeposit(request, digest, requestTime)
	}
}

func (o trafficObserver) ObserveGrant(digest []byte, mixes []uint64) {
	if observer, isObserver := o.Observer.(client.GrantObserver); isObserver {
		observer.ObserveGrant(digest, mixes)
	}
}

func (o trafficObserver) ObserveCommit(previous, next *apiv1.Sharing, withdrawnStyles []string, requestTime time.Time) {
	if observer, isObserver := o.Observer.(client.DepositObserver); isObserver {
		observer.ObserveCommit(previous, next, withdrawnStyles, requestTime)
	}
}
