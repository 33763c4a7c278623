package state

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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
	t.sweepQueue(weightExpiryPrefix, t.globals.Settings.WeightRetentionMs, func(x *mix, queueKey key) {
		for version := x.CheckpointVersion + 1; version <= x.Status.Version; version++ {
			t.batch.Delete(x.getVersionKey(version))
		}
		t.batch.Delete(newKey(checkpointPrefix, x.Spec.Number))
		x.AreWeightsExpired = true
		t.writeRecord(newKey(endedPrefix, x.Spec.Number), x.MixRecord)
		t.batch.Set(append(key{receiptExpiryPrefix}, queueKey[1:]...), marker)
	})
	t.sweepQueue(receiptExpiryPrefix, t.globals.Settings.ReceiptRetentionMs, func(x *mix, _ key) {
		for round := range x.Status.Round {
			t.batch.Delete(x.getReceiptKey(round + 1))
		}
		t.batch.Delete(newKey(endedPrefix, x.Spec.Number))
		for _, member := range x.studios {
			t.batch.Delete(getMembershipPrefix(member.Studio.Id).addNumber(x.Spec.Number))
		}
		t.removeLiveMix(x)
	})
}

// sweepQueue removes the entries of an expiry queue that are older than retentionMs, and calls expire for each.
func (t *transaction) sweepQueue(prefix byte, retentionMs uint64, expire func(x *mix, queueKey key)) {
	if t.globals.NowMs <= retentionMs {
		return
	}
	for _, queueKey := range t.readKeys(newKey(prefix), newKey(prefix, t.globals.NowMs-retentionMs), maxSweepCount) {
		x, _, err := t.findMix(t.batch, "", parseLastNumber(queueKey))
		if t.recordError(err); err != nil {
			return
		}
		expire(x, queueKey)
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

// deleteRows deletes everything that a mix stores of one member's per-member tensors. Receipts keep the digests.
func (t *transaction) deleteRows(x *mix, index int) error {
	t.finishVersions()
	if x.layout.IsPerMember(x.Status.Phase) && x.hasDelivered(index) {
		t.batch.Delete(x.getDeltaKey(index))
	}
	if x.Status.Members[index].RowCount == 0 || x.AreWeightsExpired {
		return nil
	}
	isMembersRow := func(row *apiv1.Row) bool { return int(row.MemberIndex) == index }
	for number := x.Status.Version; number > x.CheckpointVersion && x.layout.IsPerMember(x.layout.FindPhase(number-1)); number-- {
		version, err := readRecord[apiv1.Version](t.batch, x.getVersionKey(number))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(version.GetRows(), isMembersRow) {
			version.Rows = slices.DeleteFunc(version.Rows, isMembersRow)
			t.writeRecord(x.getVersionKey(number), version)
		}
	}
	checkpointKey := newKey(checkpointPrefix, x.Spec.Number)
	checkpoint, err := readRecord[apiv1.Checkpoint](t.batch, checkpointKey)
	if checkpoint != nil {
		checkpoint.Rows = slices.DeleteFunc(checkpoint.Rows, isMembersRow)
		t.writeRecord(checkpointKey, checkpoint)
	}
	return err
}
