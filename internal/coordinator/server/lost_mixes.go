package server

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// listLostMixes returns the value of SessionResponse.lost_mixes.
func listLostMixes(machine *state.Machine, store kv.Reader, knownVersions map[uint64]uint32, hashPrefixes []uint32) ([]uint64, error) {
	var lostMixes []uint64
	for i, number := range slices.Sorted(maps.Keys(knownVersions))[:min(len(knownVersions), len(hashPrefixes))] {
		if isLost, err := machine.HasLostVersion(store, number, knownVersions[number], hashPrefixes[i]); err != nil {
			return nil, err
		} else if isLost {
			lostMixes = append(lostMixes, number)
		}
	}
	return lostMixes, nil
}
