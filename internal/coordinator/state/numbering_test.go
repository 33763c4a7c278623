package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

func TestLaterRestoreOfAnOldRosterSkipsMoreMixNumbers(t *testing.T) {
	roster := &apiv1.Roster{Studios: make([]*apiv1.Studio, 40), LastMixNumber: 7}
	computeNumber := func(age time.Duration) uint64 {
		return state.ComputeRestoredMixNumber(roster, 7, 1, age.Milliseconds())
	}
	require.EqualValues(t, 60_000, computeNumber(0))
	for age := time.Duration(0); age < 30*24*time.Hour; age += time.Hour {
		require.GreaterOrEqual(t, computeNumber(age+time.Hour), computeNumber(age)+40*60, "age %s", age)
		require.EqualValues(t, 1, computeNumber(age)/50_000%100, "the range must belong to the first restore")
	}
	require.Less(t, computeNumber(60*365*24*time.Hour), uint64(1e10))
}
