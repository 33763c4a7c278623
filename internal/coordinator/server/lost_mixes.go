package server

import (
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// listLostMixes returns the value of SessionResponse.lost_mixes.
func listLostMixes(machine *state.Machine, store kv.Reader, caller string, known knownMixes, hashPrefixes []uint32) ([]uint64, error) {
	var lostMixes []uint64
	for i, number := range known.numbers[:min(len(known.numbers), len(hashPrefixes))] {
		if err := state.YieldLock(store); err != nil {
			return nil, err
		}
		if isLost, err := machine.HasLostVersion(store, caller, number, known.versions[number], hashPrefixes[i]); err != nil {
			return nil, err
		} else if isLost {
			lostMixes = append(lostMixes, number)
		}
	}
	return lostMixes, nil
}
