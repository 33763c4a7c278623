package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestCallsOfSeveralStudiosHaveACommonLimit(t *testing.T) {
	const studioCount = 70
	server, socket := New(Config{StateMachine: NewStateMachine()}), &connection{ctx: t.Context()}
	fillStudio := func(owner *studio, isReserved bool) (calls []*call) {
		for {
			added := &call{studio: owner, connection: socket, isReserved: isReserved, sharedSlots: server.sharedCallSlots}
			if err := owner.addCall(added); err != nil {
				require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, apiv1.FindRefusal(err).GetCode())
				return calls
			}
			calls = append(calls, added)
		}
	}
	var calls []*call
	var last *studio
	for index := range studioCount {
		last = newStudio(fmt.Sprint(index))
		last.keyFingerprints = [][]byte{nil}
		calls = append(calls, fillStudio(last, false)...)
	}
	require.Len(t, calls, studioCount*guaranteedCallCount+maxSharedCallCount)
	require.Len(t, last.calls, guaranteedCallCount)
	reserved := fillStudio(last, true)
	require.Len(t, reserved, reservedCallCount, "the studio's other calls exclude no restriction")
	for _, removed := range append(reserved, calls...) {
		removed.studio.removeCall(removed)
	}
	require.True(t, server.sharedCallSlots.TryAcquire(maxSharedCallCount))
}

func TestFullDownloadPoolAdmitsOneDepositOfEachStudio(t *testing.T) {
	pool := New(Config{StateMachine: NewStateMachine()}).downloadPool
	for pool.usedBytes < pool.limitBytes {
		require.Nil(t, pool.reserveBytes(newStudio("unread"), pool.studioLimitBytes))
	}
	honest := newStudio("honest")
	require.Nil(t, pool.reserveBytes(honest, 0))
	require.Nil(t, pool.reserveBytes(honest, apiv1.MaxBudgetBytes))
	require.NotNil(t, pool.reserveBytes(honest, apiv1.MaxBudgetBytes))
}
