package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestRequestsForMixesDecodeAProfileOncePerChange(t *testing.T) {
	f := newDepositFixture(t)
	publishState := func(state apiv1.StyleState) {
		profile := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{State: state}}}
		f.requireApplied(&statepb.Command{Studio: "b", Operation: &statepb.Command_SetProfile{SetProfile: profile}})
	}
	publishState(apiv1.StyleState_STYLE_STATE_UNDERSIZED)
	f.requireRefused(f.newDepositMix("a", "b"), apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED)
	publishState(apiv1.StyleState_STYLE_STATE_UNSPECIFIED)
	f.createDepositMix("a", "b")
	f.store["pb\x00"] = []byte{0xff} // Decoding it would fail.
	_, _, err := f.machine.Apply(f.store, []*statepb.Command{f.newDepositMix("a", "b")})
	require.NoError(t, err)
}
