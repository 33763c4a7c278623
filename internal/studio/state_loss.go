package studio

import "errors"

const stateLossMessage = "This home has lost its state/ directory, with the ledger and the events. " +
	"Unless a standby has them, stop the agent and restore a backup from before the loss with `sketchmix studio restore`."

// markStateLoss prepares a new store in a home whose agent has had another.
func (a *Agent) markStateLoss() error {
	return errors.Join(a.store.SkipLostEventSequences(), a.store.MarkLedgerGap(), a.store.Sync())
}
