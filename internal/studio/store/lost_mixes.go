package store

import (
	"bytes"
	"fmt"
)

// lostMixStateKey holds the fields of a LostMixState, separated by spaces.
var lostMixStateKey = makeTextKey(prefixEventState, "lost mixes")

// LostMixState is the progress of the exchange of the mixes that one restore of the cluster has lost.
type LostMixState struct {
	RestoreUnixMs int64
	// IsReported is set once the coordinator has the studio's own lost mixes.
	IsReported bool
	// CopiedCount is the ListLostMixesResponse.total_count whose mixes the store has.
	CopiedCount uint64
}

// GetLostMixState returns the initial state unless the stored one has restoreUnixMs.
func (m *Mixes) GetLostMixState(restoreUnixMs int64) (state LostMixState, _ error) {
	value, err := m.getValue(lostMixStateKey)
	_, scanErr := fmt.Fscan(bytes.NewReader(value), &state.RestoreUnixMs, &state.IsReported, &state.CopiedCount)
	if scanErr != nil || state.RestoreUnixMs != restoreUnixMs {
		state = LostMixState{RestoreUnixMs: restoreUnixMs}
	}
	return state, err
}

// PutLostMixState replaces the stored state.
func (m *Mixes) PutLostMixState(state LostMixState) error {
	return m.putValue(lostMixStateKey, fmt.Appendf(nil, "%d %t %d", state.RestoreUnixMs, state.IsReported, state.CopiedCount))
}
