package server

import (
	"testing"

	"github.com/stretchr/testify/require"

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
