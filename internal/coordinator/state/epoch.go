package state

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// maxEpochCount clients of one studio are remembered. An agent has one, and its successor fences it.
const maxEpochCount = 8

// checkEpoch refuses a late copy of a call that its client has since repeated or abandoned. It records the epoch even if the
// command is then refused, so that no copy takes effect after that refusal.
func (t *transaction) checkEpoch(caller *studio, epoch *statepb.ClientEpoch) error {
	if epoch == nil || !t.HasLevel3() {
		return nil
	}
	hasToken, latest := func(stored *statepb.ClientEpoch) bool { return stored.Token == epoch.Token }, uint64(0)
	if index := slices.IndexFunc(caller.Epochs, hasToken); index >= 0 {
		latest = caller.Epochs[index].Number
	}
	if epoch.Number < latest {
		return newRetryRefusal("the call has epoch %d, and its client has reached epoch %d", epoch.Number, latest)
	}
	if epoch.Number > latest {
		epochs := append(slices.DeleteFunc(caller.Epochs, hasToken), epoch)
		caller.Epochs = epochs[max(len(epochs)-maxEpochCount, 0):]
		t.markStudioDirty(caller)
	}
	return nil
}
