package state

import (
	"bytes"
)

const (
	sweepIntervalMs = 200
	// maxSweepCount bounds the work of one tick.
	maxSweepCount = 125
)

// sweepExpiredMixes deletes the weights, and later the records, of mixes whose retention period has passed.
func (t *transaction) sweepExpiredMixes() {
	if t.globals.NowMs < t.globals.NextSweepMs {
		return
	}
	t.globals.NextSweepMs = t.globals.NowMs + sweepIntervalMs
	t.sweepQueue(weightExpiryPrefix, t.globals.Settings.WeightRetentionMs, func(mix *mixEntry, queueKey key) {
		t.deleteVersions(mix, mix.CheckpointVersion+1, mix.Status.Version)
		for index := range mix.studios {
			t.deleteHead(mix, index)
		}
		t.batch.Delete(newKey(checkpointPrefix, mix.Spec.Number))
		mix.AreWeightsExpired = true
		t.writeRecord(newKey(endedPrefix, mix.Spec.Number), mix.MixRecord)
		t.batch.Set(append(key{receiptExpiryPrefix}, queueKey[1:]...), marker)
	})
	t.sweepQueue(receiptExpiryPrefix, t.globals.Settings.ReceiptRetentionMs, func(mix *mixEntry, _ key) {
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
func (t *transaction) sweepQueue(prefix byte, retentionMs uint64, expire func(mix *mixEntry, queueKey key)) {
	if t.globals.NowMs <= retentionMs {
		return
	}
	for _, queueKey := range t.readKeys(newKey(prefix), newKey(prefix, t.globals.NowMs-retentionMs), maxSweepCount) {
		mix, _, err := t.findMix(t.batch, "", parseLastNumber(queueKey))
		if t.recordError(err); err != nil {
			return
		}
		expire(mix, queueKey)
		t.batch.Delete(queueKey)
	}
}

func (t *transaction) readKeys(lower, upper key, limit int) []key {
	var keys []key
	t.recordError(t.batch.Scan(lower, upper, func(scannedKey, _ []byte) bool {
		keys = append(keys, bytes.Clone(scannedKey))
		return len(keys) < limit
	}))
	return keys
}
