package standby

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// newRosterLease returns the lease that a restore creates if its roster names other homes than its backup.
func newRosterLease(first, second *machine) *apiv1.AgentLease {
	return &apiv1.AgentLease{Counter: 1, Homes: []*apiv1.StudioHome{{KeyFingerprint: first.key}, {KeyFingerprint: second.key}}}
}

func TestHomesKeepTheirNamesAfterARestoreFromARoster(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		s.runLocked(func() { s.restoreLeaseLocked(newRosterLease(laptop, desk)) })
		s.healMachines()
		homes := s.getLease().Homes
		require.Equal(s.t, []string{"laptop", "desk"}, []string{homes[0].Name, homes[1].Name})
	})
}

func TestMovedStandbyReportsAlthoughItHasNotReadThatItIsSynchronized(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(false)
		moved := getLocked(s, desk.copyDirectoryLocked)
		s.runLocked(func() { moved.isOffline = true })
		moved.startProcess()
		s.waitUntil(time.Minute, "the copy is in sync", func() bool { return s.lease.GetStandby().DirectoryId == moved.directoryID })
		time.Sleep(time.Second)
		s.runLocked(func() { s.restoreLeaseLocked(s.history[0]); moved.isOffline = false })
		s.waitUntil(time.Minute, "both homes report", func() bool { return !s.lease.AwaitsReports })
		laptop.waitForOwnWrite()
	})
}

func TestAgentActsAfterItsSuccessorHasFailedWithoutAWrite(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		time.Sleep(2 * followerPollInterval) // The standby stores the lease.
		desk.stop(true)
		laptop.stop(true)
		successor := newHome(desk.key, desk.directoryID, desk.file, desk)
		successor.config, successor.writeFile = desk.home.config, func(leaseFile) error { return nil }
		successor.RunStandbyLoop(s.t.Context(), Standby{Follow: desk.followAgent, ListAddresses: listNoAddresses})
		require.Equal(s.t, RoleAgent, successor.GetRole())
		successor.BeginTerm(s.t.Context(), Agent{Instances: []uint64{3}, ListAddresses: listNoAddresses})
		successor.EndTerm(true)
		successor.returnLease()
		laptop.startProcess()
		var violation error
		if s.countWritesDuring(time.Minute) == 0 {
			violation = errors.New("the previous agent has every confirmed write, and waits for a promotion")
		}
		knownbug.ExpectFailure(s.t, "failed-successor", violation)
	})
}
