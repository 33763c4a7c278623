package client

import (
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Observer records a client's traffic for the history checker. Its methods are called concurrently.
type Observer interface {
	ObserveModel(*apiv1.Model)
	// ObserveUploadStart is called before the first byte of the upload can leave.
	ObserveUploadStart(header *apiv1.DeltaHeader, payload []byte)
	// ObserveUploadSent is called once per attempt that carried the payload, when its last byte was written.
	ObserveUploadSent(header *apiv1.DeltaHeader, digest []byte)
	// ObserveUploadResult reports the acknowledgement (a nil refusal) or the final refusal.
	ObserveUploadResult(header *apiv1.DeltaHeader, digest []byte, refusal *apiv1.Refusal)
	// ObserveMix reports a status as received, before any filtering. requestTime is when the read or session began.
	ObserveMix(spec *apiv1.MixSpec, status *apiv1.MixStatus, requestTime time.Time)
	// ObserveVersion and ObserveCheckpoint report what was received, before any filtering or verification.
	ObserveVersion(mix uint64, version *apiv1.Version)
	ObserveCheckpoint(mix uint64, checkpoint *apiv1.Checkpoint)
	// ObserveDelivery is called for each version and checkpoint just before the SessionHandler receives it.
	ObserveDelivery(mix uint64, receipt *apiv1.Receipt)
}

// UnknownMixObserver is an optional extension of an Observer.
type UnknownMixObserver interface {
	// ObserveUnknownMix reports that the session which began at requestTime has no record of a mix that the client knows.
	// receiptRetentionMs is the shortest receipt retention that the cluster has had, or 0 if the node did not report it.
	ObserveUnknownMix(mix uint64, requestTime time.Time, receiptRetentionMs uint64)
}

// MixListObserver is an optional extension of an Observer.
type MixListObserver interface {
	// ObserveMixList reports the numbers in one page of ListMixes. receiptRetentionMs is as for ObserveUnknownMix.
	ObserveMixList(afterMix uint64, mixes []uint64, requestTime time.Time, receiptRetentionMs uint64)
}

// NopObserver ignores everything. Embed it to implement a part of Observer.
type NopObserver struct{}

// ObserveModel does nothing.
func (NopObserver) ObserveModel(*apiv1.Model) {}

// ObserveUploadStart does nothing.
func (NopObserver) ObserveUploadStart(*apiv1.DeltaHeader, []byte) {}

// ObserveUploadSent does nothing.
func (NopObserver) ObserveUploadSent(*apiv1.DeltaHeader, []byte) {}

// ObserveUploadResult does nothing.
func (NopObserver) ObserveUploadResult(*apiv1.DeltaHeader, []byte, *apiv1.Refusal) {}

// ObserveMix does nothing.
func (NopObserver) ObserveMix(*apiv1.MixSpec, *apiv1.MixStatus, time.Time) {}

// ObserveVersion does nothing.
func (NopObserver) ObserveVersion(uint64, *apiv1.Version) {}

// ObserveCheckpoint does nothing.
func (NopObserver) ObserveCheckpoint(uint64, *apiv1.Checkpoint) {}

// ObserveDelivery does nothing.
func (NopObserver) ObserveDelivery(uint64, *apiv1.Receipt) {}
