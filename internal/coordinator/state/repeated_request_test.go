package state_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestLevel3StoresDesignerIDAndRefreshAndAllowsRepeats(t *testing.T) {
	f := newFixture(t, 1, 1)
	newRequest := func(id, designerID string, isRefresh bool) *statepb.Command {
		command := newCreate(id, "a", "b")
		command.GetCreateMix().DesignerId, command.GetCreateMix().IsRefresh = designerID, isRefresh
		return command
	}
	for _, level := range []uint32{2, 3} {
		f.requireApplied(newRaiseLevel(level))
		stored := f.requireApplied(newRequest("level-2", "first", true)).Mix.Spec.Request
		require.Empty(t, stored.DesignerId)
		require.False(t, stored.IsRefresh)
	}
	for _, isRefresh := range []bool{true, false} {
		stored := f.requireApplied(newRequest("level-3", "first", isRefresh)).Mix.Spec.Request
		require.Equal(t, "first", stored.DesignerId)
		require.True(t, stored.IsRefresh)
	}
	f.requireRefused(newRequest("level-3", "second", true), apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED)
	f.requireRefused(newRequest("long", strings.Repeat("x", 129), true), apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
}

func TestRequestedWeightsAreStoredFromLevel5AndMayDifferInARepetition(t *testing.T) {
	f := newFixture(t, 1, 1)
	newRequest := func(id, weights string) *statepb.Command {
		command := newCreate(id, "a", "b")
		command.GetCreateMix().SealedRequestedWeights = []byte(weights)
		return command
	}
	for _, level := range []uint32{4, 5} {
		f.requireApplied(newRaiseLevel(level))
		require.Empty(t, f.requireApplied(newRequest("level-4", "first")).Mix.Spec.Request.SealedRequestedWeights)
	}
	for _, weights := range []string{"first", "second", ""} {
		require.Equal(t, "first", string(f.requireApplied(newRequest("level-5", weights)).Mix.Spec.Request.SealedRequestedWeights))
	}
	f.requireRefused(newRequest("long", strings.Repeat("x", 8193)), apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
}
