package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestEndorsementsAreKeptFromLevel5AndBounded(t *testing.T) {
	f := newLevel4Fixture(t, 1, 1)
	newProfile := func(headKey string, count, signatureBytes int) *statepb.Command {
		endorsement := &apiv1.HeadKeyEndorsement{PreviousKey: []byte("first"), Signature: make([]byte, signatureBytes)}
		profile := &apiv1.StudioProfile{HeadKey: []byte(headKey), HeadKeyEndorsements: slices.Repeat([]*apiv1.HeadKeyEndorsement{endorsement}, count)}
		return &statepb.Command{Studio: "a", Operation: &statepb.Command_SetProfile{SetProfile: profile}}
	}
	countListed := func() int {
		response := &apiv1.ListDepositsResponse{}
		require.NoError(t, f.machine.ListDeposits(f.store, "b", response))
		return len(response.KeySuccessions["a"].GetEndorsements())
	}
	f.requireApplied(newProfile("second", apiv1.MaxEndorsementCount+1, 96))
	require.Zero(t, countListed())

	f.requireApplied(newRaiseLevel(5))
	for _, refused := range []*statepb.Command{newProfile("second", apiv1.MaxEndorsementCount+1, 96), newProfile("second", 1, 256), newProfile("", 1, 96)} {
		f.requireRefused(refused, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
	}
	f.requireApplied(newProfile("second", 1, 96))
	require.Equal(t, 1, countListed())
	f.requireApplied(newProfile("unrelated", 0, 0))
	require.Zero(t, countListed())
}
