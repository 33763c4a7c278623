package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzReplaySegment turns each 4 bytes of script into a record with valid checksums, and then appends tail.
func FuzzReplaySegment(f *testing.F) {
	f.Add([]byte{byte(kindEntry), 1, 0, 0, byte(kindEntry), 2, 0, 0, byte(kindMarker), 0, 0, 2}, []byte(nil))
	f.Add([]byte{byte(kindReset), 0, 0, 0, byte(kindEntry), 9, 0, 0, byte(kindMarker), 0, 8, 9}, make([]byte, recordHeaderBytes))
	f.Fuzz(func(t *testing.T, script, tail []byte) {
		var segment []byte
		var groupOffset uint64
		appendRecord := func(next record) {
			next.salt, next.groupOffset = 1, groupOffset
			if segment = append(next.appendHeader(segment), next.payload...); next.kind == kindMarker {
				groupOffset = uint64(len(segment))
			}
		}
		appendRecord(record{kind: kindSegment, payload: encodeFixed(segmentHeader{Sequence: 1})})
		for ; len(script) >= 4; script = script[4:] {
			var state logState
			state.Base.Index, state.HardState.Commit = uint64(script[2]), uint64(script[3])
			appendRecord(record{kind: recordKind(script[0] % 6), term: 1, index: uint64(script[1]), payload: encodeFixed(state)})
		}
		var replay logReplay
		if replay.replaySegment(append(segment, tail...), 1, true) != nil {
			return
		}
		entries, err := replay.getLiveEntries()
		if err != nil {
			return
		}
		require.GreaterOrEqual(t, replay.state.Base.Index+uint64(len(entries)), replay.state.HardState.Commit)
		for i, location := range entries {
			stored, isValid := parseRecord(append(segment, tail...)[location.offset:])
			require.True(t, isValid)
			require.Equal(t, replay.state.Base.Index+1+uint64(i), stored.index)
		}
	})
}
