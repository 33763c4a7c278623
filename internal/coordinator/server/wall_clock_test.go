package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestNodesAgreeOnTheTimeDespiteOneWrongClock(t *testing.T) {
	trueTime, names := time.UnixMilli(1_800_000_000_000), []string{"a", "b", "c"}
	for _, clockError := range []time.Duration{-96 * time.Hour, 96 * time.Hour} {
		times := []time.Time{trueTime.Add(clockError), trueTime, trueTime}
		status := replica.Status{Members: make([]replica.MemberStatus, len(names))}
		for i, name := range names {
			metadata, err := (&statepb.NodeAnnouncement{UnixMs: times[i].UnixMilli()}).MarshalVT()
			require.NoError(t, err)
			status.Members[i].Name, status.Members[i].Metadata = name, metadata
		}
		for i, name := range names {
			var clocks peerClocks
			status.Name = name
			for _, silence := range []time.Duration{0, time.Hour} {
				require.Equal(t, trueTime.Add(silence), clocks.computeMedianTime(status, times[i].Add(silence)), name)
			}
		}
	}
}
