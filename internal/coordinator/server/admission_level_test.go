package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestOnlyANodeThatAnnouncesTheFeatureLevelCanLoadTheState(t *testing.T) {
	encodeLevel := func(level uint32) []byte {
		encoded, err := (&statepb.NodeAnnouncement{SupportedLevel: level}).MarshalVT()
		require.NoError(t, err)
		return encoded
	}
	for name, test := range map[string]struct {
		metadata []byte
		maxLevel uint32
	}{
		"no announcement":        {nil, 1},
		"a damaged announcement": {[]byte{0xff}, 1},
		"level 2":                {encodeLevel(2), 2},
		"level 3":                {encodeLevel(3), 3},
	} {
		for level := uint32(1); level <= 3; level++ {
			stateMachine := NewStateMachine()
			stateMachine.directory.featureLevel.Store(level)
			require.Equal(t, level <= test.maxLevel, stateMachine.CanLoadState(test.metadata), "%s at level %d", name, level)
		}
	}
}

func TestLevelRisesToWhatEveryMemberSupports(t *testing.T) {
	newMember := func(level uint32) replica.MemberStatus {
		metadata, err := (&statepb.NodeAnnouncement{SupportedLevel: level}).MarshalVT()
		require.NoError(t, err)
		return replica.MemberStatus{Metadata: metadata, IsHealthy: level > 0}
	}
	for _, test := range []struct {
		peerLevel     uint32
		isNew         bool
		expectedLevel uint32
	}{{4, false, 4}, {3, false, 3}, {3, true, 3}, {2, false, 2}, {0, false, 3}, {0, true, 4}} {
		status := replica.Status{Members: []replica.MemberStatus{newMember(4), newMember(test.peerLevel)}}
		require.Equal(t, test.expectedLevel, findCommonLevel(status, test.isNew), "%+v", test)
	}
}
