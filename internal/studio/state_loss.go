package studio

import (
	"errors"
	"math"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const stateLossMessage = "This home has lost its state/ directory, with the ledger and the events. " +
	"Unless a standby has them, stop the agent and restore a backup from before the loss with `sketchmix studio restore`."

// markStateLoss prepares a new store in a home whose agent has had another.
func (a *Agent) markStateLoss() error {
	const entryID = math.MaxUint64 // No other entry of the same millisecond has it.
	entry := &apiv1.LedgerEntry{UnixMs: time.Now().UnixMilli(), IsStateLoss: true}
	return errors.Join(a.store.SkipLostEventSequences(), a.store.PutLedgerEntry(entry, entryID), a.store.Sync())
}
