package state_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// Each history closes round 1 with its own deltas. The survivor's were never committed.
func TestKnownBugUncommittedDeltasOfASurvivorForkTheLastVersion(t *testing.T) {
	var hashes [][]byte
	for _, isSurvivor := range []bool{false, true} {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(3))
		mix := f.createMix("a", "b")
		committed := f.readRoster()
		f.uploadDeltas(mix, "a")
		f.requireApplied(f.newUpload("b", mix, map[bool]float32{false: 1, true: 0.5}[isSurvivor]))
		require.EqualValues(t, 1, f.getStatus(mix).Version)
		if isSurvivor {
			f.applyRollback(committed, committed.AuditEventCount)
			require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(mix).State)
		}
		for _, receipt := range f.getReceipts(mix) {
			if len(receipt.Hash) > 0 { // The recovery refuses the open round.
				hashes = append(hashes, receipt.Hash)
			}
		}
	}
	var violation error
	if len(hashes) == 2 && !bytes.Equal(hashes[0], hashes[1]) {
		violation = fmt.Errorf("version 1 has hash %x in the lost history and %x after the recovery", hashes[0], hashes[1])
	}
	knownbug.ExpectFailure(t, "load2/02", violation)
}
