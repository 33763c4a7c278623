package sim

import (
	"context"
	"fmt"
	"os"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// inflightWindow is how long after a fault's start a new upload still counts as in flight. A small upload takes one
// round trip, so at a single instant there may be none.
const inflightWindow = 500 * time.Millisecond

type roundKey struct {
	mix   uint64
	round uint32
}

// uploadKey has a zero roundKey for a deposit.
type uploadKey struct {
	roundKey
	studio, digest string
}

// depositSlot identifies what an agent deposits only once, as long as the coordinator keeps it.
type depositSlot struct {
	studio, model, style string
	mix, revision        uint64
	ancestryDigest       uint32
}

type uploadTimes struct {
	// ackTime is zero if the upload was never acknowledged.
	startTime, ackTime time.Time
}

// traffic is what the report needs from a history beyond the checker's result.
type traffic struct {
	uploads map[uploadKey]uploadTimes
	// depositSlots holds the content of each deposit in uploads.
	depositSlots map[uploadKey]depositSlot
	// receipts holds the receipt of each version that a studio received.
	receipts map[roundKey]*apiv1.Receipt
	// deltaBytes and updateBytes hold the sizes of the payloads by phase.
	deltaBytes, updateBytes         map[uint32][]int
	mergedUpdateBytes, depositBytes []int
}

func readTraffic(ctx context.Context, path string) (*traffic, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	observed := &traffic{
		uploads: map[uploadKey]uploadTimes{}, receipts: map[roundKey]*apiv1.Receipt{},
		depositSlots: map[uploadKey]depositSlot{}, deltaBytes: map[uint32][]int{}, updateBytes: map[uint32][]int{},
	}
	err = history.DecodeLines(ctx, file, func(record *history.Record, _ history.Location) error {
		observed.addRecord(record)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return observed, nil
}

// addRecord requires the records of each studio in order of time.
func (t *traffic) addRecord(record *history.Record) {
	key := uploadKey{roundKey{record.Mix, record.Header.GetRound()}, record.Studio, string(record.Digest)}
	switch {
	case record.Header != nil && key.round == 0 && !record.Header.IsDeposit(): // The final head replaces a preview head.
	case record.Kind == history.KindUploadStart:
		key.digest = string(record.Payload.Digest)
		if _, isKnown := t.uploads[key]; !isKnown {
			t.uploads[key] = uploadTimes{startTime: time.Unix(0, record.TimeNs)}
			if phase := record.Header.GetPhase(); record.Header.IsDeposit() {
				deposit := record.Header.GetDeposit()
				t.depositBytes, t.depositSlots[key] = append(t.depositBytes, record.Payload.SizeBytes), depositSlot{
					record.Studio, deposit.GetModel(), deposit.GetStyle(), deposit.GetMix(), record.Header.GetStyleRevision(), record.Header.GetAncestryDigest(),
				}
			} else {
				t.deltaBytes[phase] = append(t.deltaBytes[phase], record.Payload.SizeBytes)
			}
		}
	case record.Kind == history.KindUploadResult && record.Refusal == nil && t.uploads[key].ackTime.IsZero():
		t.uploads[key] = uploadTimes{t.uploads[key].startTime, time.Unix(0, record.TimeNs)}
	case record.IsMerged:
		t.mergedUpdateBytes = append(t.mergedUpdateBytes, record.Payload.SizeBytes)
	case record.Kind == history.KindVersion:
		round := roundKey{record.Mix, record.Receipt.GetRound()}
		if t.receipts[round] == nil && record.Payload != nil {
			t.updateBytes[record.Receipt.GetPhase()] = append(t.updateBytes[record.Receipt.GetPhase()], record.Payload.SizeBytes)
		}
		t.receipts[round] = record.Receipt
	}
}

// measureAckDelay returns the number of uploads that were in flight at a fault, and their longest time from the
// fault, or from their start if that is later, to their acknowledgement. It omits an upload during which its own
// studio had one of the faults. A studio's allowance is subtracted from the times of its uploads.
func (t *traffic) measureAckDelay(
	faultTime time.Time, faults []*faultRecord, allowances map[string]time.Duration,
) (uploadCount int, maxDelay time.Duration) {
nextUpload:
	for key, upload := range t.uploads {
		if upload.ackTime.Before(faultTime) || upload.startTime.After(faultTime.Add(inflightWindow)) {
			continue
		}
		for _, fault := range faults {
			hasEnded := !fault.endTime.IsZero() && fault.endTime.Before(upload.startTime)
			if fault.studio != nil && fault.studio.Name == key.studio && fault.startTime.Before(upload.ackTime) && !hasEnded {
				continue nextUpload
			}
		}
		uploadCount++
		maxDelay = max(maxDelay, min(upload.ackTime.Sub(faultTime), upload.ackTime.Sub(upload.startTime))-allowances[key.studio])
	}
	return uploadCount, maxDelay
}
