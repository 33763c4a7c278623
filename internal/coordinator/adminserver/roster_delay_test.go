package adminserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOnlyALargeRosterDelaysItsRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delayed delayedRevision
		delayed.setRosterSize(&apiv1.Roster{Studios: make([]*apiv1.Studio, itemsPerDelaySecond-1)})
		require.EqualValues(t, 1, delayed.followRevision(1))
		require.EqualValues(t, 2, delayed.followRevision(2))
		history := &apiv1.StudioHistory{HeldStyles: make([]*apiv1.HeldStyle, 2*itemsPerDelaySecond)}
		delayed.setRosterSize(&apiv1.Roster{Histories: map[string]*apiv1.StudioHistory{"a": history}})
		time.Sleep(time.Second)
		require.EqualValues(t, 2, delayed.followRevision(3))
		time.Sleep(time.Second)
		require.EqualValues(t, 3, delayed.followRevision(3))
	})
}
