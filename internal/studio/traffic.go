package studio

import (
	"context"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/pendingtraffic"
)

const (
	// ledgerFlushInterval bounds the age of the overhead that no entry shows yet.
	ledgerFlushInterval = 10 * time.Second
	ledgerPruneInterval = 24 * time.Hour
)

func (a *Agent) runLedgerLoop(ctx context.Context) error {
	for step := time.Duration(0); clock.Sleep(ctx, ledgerFlushInterval) == nil; step += ledgerFlushInterval {
		a.config.roleTraffic.recordPending()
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
	// pending has what was sent without a ledger, also by other processes. It is nil for an agent that has no other connection.
	pending *pendingtraffic.Counter

	mutex sync.Mutex
	// agent is guarded by mutex, and is nil unless a ledger is open.
	agent *Agent
}

func newRoleTraffic(home string) *roleTraffic {
	return &roleTraffic{pending: pendingtraffic.NewCounter(home)}
}

// countWrite is a client.ByteCounts.PrepareWrite. It never fails during Run, because an agent whose store has failed must hand over its lease.
func (t *roleTraffic) countWrite(sizeBytes int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.agent == nil {
		return t.pending.CountWrite(sizeBytes)
	}
	_ = t.agent.byteCounts.PrepareWrite(sizeBytes)
	t.agent.byteCounts.Sent.Add(uint64(sizeBytes))
	return nil
}

// setAgent follows the opening of the agent's ledger. With nil, it precedes its closing.
func (t *roleTraffic) setAgent(agent *Agent) {
	t.mutex.Lock()
	t.agent = agent
	t.mutex.Unlock()
	t.recordPending()
}

// recordPending moves the pending bytes to the ledger, if one is open.
func (t *roleTraffic) recordPending() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.agent == nil || t.pending == nil {
		return
	}
	if pendingBytes := t.pending.RefreshCount(); pendingBytes > 0 {
		t.agent.byteCounts.Sent.Add(pendingBytes)
		if t.agent.ledger.Flush(time.Now()) == nil { // Otherwise the next call counts them again.
			t.pending.SubtractBytes(pendingBytes)
		}
	}
}

// recordStandbyTraffic returns once a crash cannot hide sizeBytes, which the standby has sent.
func (a *Agent) recordStandbyTraffic(sizeBytes uint64) error {
	a.byteCounts.Sent.Add(sizeBytes)
	return a.byteCounts.PrepareWrite(0)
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
