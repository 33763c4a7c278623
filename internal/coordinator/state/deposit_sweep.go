package state

// This file deletes deposits in bounded steps. 1,000 studios that share with all have a million keys.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
)

const (
	// maxSweptKeyCount and maxSweptStudioCount bound the work of one tick.
	maxSweptKeyCount    = 8192
	maxSweptStudioCount = 8
)

// endAllDeposits deletes the lists, through which alone a deposit is found. sweepEndedDeposits deletes the rest.
func (t *transaction) endAllDeposits() {
	for _, owner := range t.studios {
		t.writeDeposits(owner, nil)
	}
	t.batch.Set(newKey(depositSweepPrefix), newKey(depositPrefix))
	t.sweepEndedDeposits()
}

// readSweepCursor returns the key at which sweepEndedDeposits continues, or nil if it has finished.
func (t *transaction) readSweepCursor() key {
	cursor, err := t.batch.Get(newKey(depositSweepPrefix))
	t.recordError(err)
	return cursor
}

// sweepEndedDeposits takes the next step of deleting the parts of the deposits that no list has.
func (t *transaction) sweepEndedDeposits() {
	cursor := t.readSweepCursor()
	if cursor == nil {
		return
	}
	keys, depositsByStudio := t.readKeys(cursor, newKey(depositPrefix).getUpperBound(), maxSweptKeyCount), map[string][]*depositRecord{}
	for _, scanned := range keys {
		studioID, rest, _ := bytes.Cut(scanned[1:], []byte{0})
		deposits, isRead := depositsByStudio[string(studioID)]
		if owner := t.studios[string(studioID)]; !isRead && owner != nil {
			deposits = t.listDeposits(owner)
			depositsByStudio[string(studioID)] = deposits
		}
		if id := rest[:min(len(rest), sha256.Size)]; findDeposit(deposits, id) == nil && !hasKeySet(deposits, id) {
			t.batch.Delete(scanned)
		}
	}
	if len(keys) < maxSweptKeyCount {
		t.batch.Delete(newKey(depositSweepPrefix))
	} else {
		t.batch.Set(newKey(depositSweepPrefix), keys[len(keys)-1])
	}
}

// sweepDueDeposits expires the deposits of the studios whose check has been due for longest.
func (t *transaction) sweepDueDeposits() {
	var due []*studio
	for _, owner := range t.studios {
		if owner.NextDepositSweepMs != 0 && owner.NextDepositSweepMs <= t.globals.NowMs {
			due = append(due, owner)
		}
	}
	slices.SortFunc(due, func(first, second *studio) int {
		return cmp.Or(cmp.Compare(first.NextDepositSweepMs, second.NextDepositSweepMs), cmp.Compare(first.Studio.Id, second.Studio.Id))
	})
	for _, owner := range due[:min(len(due), maxSweptStudioCount)] {
		t.sweepDeposits(owner)
	}
}
