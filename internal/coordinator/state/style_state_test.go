package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestOnlyAbsentAndUndersizedStylesAreRefused(t *testing.T) {
	for styleState, isRefused := range map[apiv1.StyleState]bool{
		apiv1.StyleState_STYLE_STATE_IMPORTING: false, apiv1.StyleState_STYLE_STATE_UNREADABLE: false,
		apiv1.StyleState_STYLE_STATE_UNDERSIZED: true, apiv1.StyleState_STYLE_STATE_ABSENT: true,
	} {
		for _, level := range []uint32{3, 4} {
			f, profile := newFixture(t, 1, 1), &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{State: styleState}}}
			f.requireApplied(newRaiseLevel(level))
			f.requireApplied(&statepb.Command{Studio: "b", Operation: &statepb.Command_SetProfile{SetProfile: profile}})
			require.Equal(t, isRefused && level == 4, f.applyCommand(newCreate("mix", "a", "b")).Refusal != nil, styleState)
		}
	}
}
