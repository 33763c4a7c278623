package state_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// queueScanRecorder sums the logical time that the scans of the expiry queues cover.
type queueScanRecorder struct {
	kv.Memory
	scannedMs uint64
}

func (r *queueScanRecorder) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if lower[0] == 'w' || lower[0] == 'x' {
		r.scannedMs += binary.BigEndian.Uint64(upper[1:]) - binary.BigEndian.Uint64(append(lower[1:len(lower):len(lower)], make([]byte, 8)...))
	}
	return r.Memory.Scan(lower, upper, visit)
}

func TestSweepsExpireAllMixesAndScanNoRangeTwice(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newSettings(&apiv1.Settings{WeightRetentionMs: 10_000, ReceiptRetentionMs: 5000}))
	for range 300 { // More than two sweeps take, and all with the same time.
		f.requireApplied(newCancel("a", f.createMix("a", "b")))
	}
	f.advanceTime(time.Minute)
	require.Zero(t, f.countKeys('w')+f.countKeys('x')+f.countKeys('m'))

	recorder := &queueScanRecorder{Memory: f.store}
	tick := &statepb.Tick{Term: f.tick.Term, MonotonicMs: f.tick.MonotonicMs + 250}
	_, _, err := f.machine.Apply(recorder, []*statepb.Command{{Operation: &statepb.Command_Tick{Tick: tick}}})
	require.NoError(t, err)
	require.EqualValues(t, 2*250, recorder.scannedMs)
}
