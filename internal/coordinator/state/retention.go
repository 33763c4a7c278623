package state

import (
	"bytes"
	"encoding/binary"

	"github.com/sketchmix/sketchmix/internal/common/parallel"
)

const (
	sweepIntervalMs = 200
	// maxSweepCount bounds the work of one tick. At level 2 it is 3,000 mixes a second, more than end at
	// the highest rate of uploads.
	maxSweepCount, maxLevel1SweepCount = 750, 125
)

// sweepExpiredMixes deletes the weights, and later the records, of mixes whose retention period has passed.
func (t *transaction) sweepExpiredMixes() {
	if t.globals.NowMs < t.globals.NextSweepMs {
		return
	}
	t.globals.NextSweepMs = t.globals.NowMs + sweepIntervalMs
	weightRetentionMs := t.globals.Settings.WeightRetentionMs
	if t.HasLevel3() {
		weightRetentionMs = min(weightRetentionMs, t.globals.Settings.ReceiptRetentionMs) // Weights do not outlive their record.
	}
	t.sweepQueue(weightExpiryPrefix, &t.weightQueueStartMs, weightRetentionMs, func(mix *mixEntry, queueKey key) {
		t.deleteVersions(mix, mix.CheckpointVersion+1, mix.Status.Version)
		for index := range mix.studios {
			t.deleteHead(mix, index)
		}
		t.batch.Delete(newKey(checkpointPrefix, mix.Spec.Number))
		mix.AreWeightsExpired = true
		t.writeRecord(newKey(endedPrefix, mix.Spec.Number), mix.MixRecord)
		t.batch.Set(append(key{receiptExpiryPrefix}, queueKey[1:]...), marker)
		t.receiptQueueStartMs = min(t.receiptQueueStartMs, parseQueueTime(queueKey))
	})
	t.sweepQueue(receiptExpiryPrefix, &t.receiptQueueStartMs, t.globals.Settings.ReceiptRetentionMs, func(mix *mixEntry, _ key) {
		for round := range mix.Status.Round {
			t.batch.Delete(mix.getReceiptKey(round + 1))
		}
		t.batch.Delete(newKey(endedPrefix, mix.Spec.Number))
		for _, member := range mix.studios {
			t.batch.Delete(getMembershipPrefix(member.Studio.Id).addNumber(mix.Spec.Number))
		}
		t.removeLiveMix(mix)
	})
}

// sweepQueue removes the entries of an expiry queue that are older than retentionMs, and calls expire for each.
func (t *transaction) sweepQueue(prefix byte, startMs *uint64, retentionMs uint64, expire func(mix *mixEntry, queueKey key)) {
	if t.globals.NowMs <= retentionMs || t.globals.NowMs-retentionMs <= *startMs {
		return
	}
	limit := maxLevel1SweepCount
	if t.hasLevel2() {
		limit = maxSweepCount
	}
	queueKeys := t.readKeys(newKey(prefix, *startMs), newKey(prefix, t.globals.NowMs-retentionMs), limit)
	if *startMs = t.globals.NowMs - retentionMs; len(queueKeys) == limit {
		*startMs = parseQueueTime(queueKeys[limit-1])
	}
	mixes := make([]*mixEntry, len(queueKeys))
	err := parallel.RunRanges(len(mixes), recordsPerWorker, func(index int) (err error) {
		mixes[index], _, err = t.findMix(t.batch, "", parseLastNumber(queueKeys[index]))
		return err
	})
	if t.recordError(err); err != nil {
		return
	}
	for index, queueKey := range queueKeys {
		expire(mixes[index], queueKey)
		t.batch.Delete(queueKey)
	}
}

func parseQueueTime(queueKey key) uint64 { return binary.BigEndian.Uint64(queueKey[1:]) }

func (t *transaction) readKeys(lower, upper key, limit int) []key {
	var keys []key
	t.recordError(t.batch.Scan(lower, upper, func(scannedKey, _ []byte) bool {
		keys = append(keys, bytes.Clone(scannedKey))
		return len(keys) < limit
	}))
	return keys
}
