package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// requestReuse asks for the generator of member 1 of mix.
func (f *fixture) requestReuse(mix, origin uint64) bool { return f.requestReuseWith(mix, origin, true) }

func (f *fixture) requestReuseWith(mix, origin uint64, canDiscardGenerator bool) bool {
	delivery := newDelivery("a", mix, 1)
	request := delivery.GetRecordDelivery()
	request.OriginMix, request.CanDiscardGenerator = origin, canDiscardGenerator
	f.requireApplied(delivery)
	response, err := f.machine.GetDeposit(f.store, "a", request)
	require.NoError(f.t, err)
	return response.AllowsReuse
}

func (f *fixture) listEndedOrigins(viewer string, numbers ...uint64) []uint64 {
	ended, err := f.machine.ListEndedOrigins(f.store, viewer, numbers)
	require.NoError(f.t, err)
	return ended
}

func TestReuseIsRecordedInItsOriginOnce(t *testing.T) {
	f := newDepositFixture(t)
	origin := f.createDepositMix("a", "b", "c")
	f.requireApplied(f.newComplete(origin))
	later := f.createDepositMix("a", "b")
	require.True(t, f.requestReuse(later, origin))
	require.True(t, f.requestReuse(later, origin))
	require.Equal(t, []uint64{later}, f.getMix(origin).Usage.ReusingMixes)
	require.EqualValues(t, 1, f.getMix(origin).Usage.ReuseCount)
	require.Equal(t, []uint64{99}, f.listEndedOrigins("a", origin, 99))
	require.Equal(t, []uint64{origin}, f.listEndedOrigins("b", origin))
}

func TestWithdrawalOfAnAbsentShaperEndsReuse(t *testing.T) {
	f := newDepositFixture(t)
	origin := f.createDepositMix("a", "b", "c")
	f.requireApplied(f.newComplete(origin))
	f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
	f.storeDeposit("c", 4)
	require.False(t, f.requestReuse(f.createDepositMix("a", "b"), origin))
	require.Zero(t, f.getMix(origin).Usage.ReuseCount)
	require.Equal(t, []uint64{origin}, f.listEndedOrigins("a", origin))
}

func TestHeldDepositIsDeliveredWithoutItsPayload(t *testing.T) {
	f := newDepositFixture(t)
	request := &apiv1.GetDepositRequest{Mix: f.createDepositMix("a", "b"), MemberIndex: 1, HeldDigest: []byte("other")}
	whole, err := f.machine.GetDeposit(f.store, "a", request)
	require.NoError(t, err)
	require.NotEmpty(t, whole.Delta)
	request.HeldDigest = whole.Deposit.Digest
	short, err := f.machine.GetDeposit(f.store, "a", request)
	require.NoError(t, err)
	require.Zero(t, len(short.Delta)+len(short.SealedHead)+len(short.WrappedKey))
}

func TestReuseOfAMixWithoutAGeneratorIsDeleted(t *testing.T) {
	f := newDepositFixture(t)
	origin := f.createDepositMix("a", "b", "c")
	f.requireApplied(f.newComplete(origin))
	completed, cancelled, failed := f.createDepositMix("a", "b"), f.createDepositMix("a", "b"), f.createDepositMix("a", "b")
	for _, mix := range []uint64{completed, cancelled, failed} {
		require.True(t, f.requestReuse(mix, origin))
	}
	f.requireApplied(f.newCheckedComplete(completed, 0, origin))
	for range 2 {
		f.requireApplied(newCancel("a", cancelled))
		f.requireApplied(newDrop("b", failed, "b"))
	}
	require.Equal(t, []uint64{completed}, f.getMix(origin).Usage.ReusingMixes)
	require.EqualValues(t, 1, f.getMix(origin).Usage.ReuseCount)
}

func TestUploadOfADepositCountsInOneMix(t *testing.T) {
	f := newDepositFixture(t)
	var totalBytes uint64
	for _, value := range []float32{0, 0, 5, 0} {
		if value != 0 {
			f.storeDeposit("b", value)
		}
		totalBytes += f.getMix(f.createDepositMix("a", "b")).Usage.AcceptedBytes[1]
	}
	require.Equal(t, f.machine.GetStudio("b").AcceptedDeltaBytes, totalBytes)
}
