package standby

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
	for _, lastStep := range []string{"takeover", "acquisition", "release", "confirmation"} {
		t.Run(lastStep, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				time.Sleep(2 * followerPollInterval) // The standby stores the lease.
				desk.stop(true)
				laptop.stop(true)
				successor := newHome(desk.key, desk.directoryID, desk.file, desk)
				successor.config, successor.writeFile = desk.home.config, func(leaseFile) error { return nil }
				successor.RunStandbyLoop(s.t.Context(), Standby{Follow: desk.followAgent, GetWriteCount: desk.countWrites, ListAddresses: listNoAddresses})
				require.Equal(s.t, RoleAgent, successor.GetRole())
				if lastStep != "takeover" {
					successor.BeginTerm(s.t.Context(), Agent{
						Instances: []uint64{3}, ListAddresses: listNoAddresses,
						WaitForReplica: func(context.Context) (string, error) { return "", errUnreachable },
					})
				}
				if startTime := time.Now(); lastStep == "confirmation" {
					require.NoError(s.t, successor.Confirm(s.t.Context()))
					require.Less(s.t, time.Since(startTime), reconnectTimeout)
				}
				successor.EndTerm(lastStep == "release")
				laptop.startProcess()
				if lastStep == "takeover" {
					require.Zero(s.t, s.countWritesDuring(restartTimeout-time.Second), "the successor may be starting")
				}
				require.Equal(s.t, lastStep != "confirmation", s.countWritesDuring(time.Minute) > 0)
			})
		})
	}
}

// replaceStandby removes the standby of the agent m, and returns a synchronized new one.
func (m *machine) replaceStandby() *machine {
	require.NoError(m.t, m.home.RemoveStandby(m.t.Context(), m.home.GetPeer().Name))
	lease, err := m.home.updateLease(m.t.Context(), func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
		return &apiv1.UpdateLeaseRequest{
			Action: apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY, Instance: lease.Instance,
			Standby: &apiv1.StudioHome{Name: "replacement", KeyFingerprint: []byte("replacement")},
		}
	})
	require.NoError(m.t, err)
	added := getLocked(m.simulation, m.copyDirectoryLocked)
	added.key = []byte("replacement")
	added.file = leaseFile{KeyFingerprint: added.key, Lease: lease, Report: &apiv1.LeaseReport{Counter: lease.Counter}, HolderDirectoryID: m.directoryID}
	added.startProcess()
	m.waitUntil(time.Minute, "the replacement is in sync", func() bool { return m.lease.IsSynchronized })
	return added
}

func TestStandbyThatThePreviousReleaseHasReplacedStaysRemoved(t *testing.T) {
	for variant := range uint64(16) {
		isSuccessor, isFromRoster, isRemovedFirst, hasLaterRemoval := variant&1 != 0, variant&2 != 0, variant&4 != 0, variant&8 != 0
		t.Run(fmt.Sprint(variant), func(t *testing.T) {
			runSimulation(t, variant, func(s *simulation, remaining, removed *machine) {
				earlier := s.getLease()
				if isFromRoster {
					earlier = newRosterLease(remaining, removed)
				}
				if isSuccessor {
					remaining.stop(true)
					remaining, removed = removed, remaining
					remaining.waitForOwnWrite()
					s.healMachines()
				}
				removed.stop(false)
				added := remaining.replaceStandby()
				remaining.stop(false)
				added.stop(false)
				remaining.file.RemovedKeys, remaining.file.UnrecordedCounter = nil, nil // as stored by 2f407166
				if hasLaterRemoval {
					remaining.file.RemovedKeys = [][]byte{[]byte("another key")}
				}
				s.runLocked(func() { s.restoreLeaseLocked(earlier) })
				if isRemovedFirst {
					for port := range 20 { // Each address raises the counter of the restored lease.
						removed.workerAddresses = []string{fmt.Sprint("removed:", port)}
						removed.startProcess()
						time.Sleep(followerPollInterval)
						removed.stop(false)
					}
				}
				remaining.startProcess()
				s.waitUntil(time.Minute, "the replacement is repeated", added.isEnrolledLocked)
				s.healMachines()
				require.False(s.t, getLocked(s, removed.isEnrolledLocked))
			})
		})
	}
}

func TestOutdatedHomeOfThePreviousReleaseKeepsALaterStandby(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint(isCopy), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				outdated := getLocked(s, laptop.copyDirectoryLocked)
				added := laptop.replaceStandby()
				laptop.stop(false)
				added.stop(false)
				outdated.file.UnrecordedCounter = nil
				earlier := s.getLease()
				if isCopy { // A backup from between the removal and the addition. It knows of no standby, so no lease protects later writes.
					outdated.writes = maps.Clone(laptop.writes)
					outdated.file.Lease, earlier = &apiv1.AgentLease{Counter: outdated.file.Lease.Counter + 1}, newRosterLease(laptop, added)
				} else {
					outdated.file.DirectoryID = outdated.directoryID
				}
				s.runLocked(func() { s.restoreLeaseLocked(earlier) })
				outdated.startProcess()
				time.Sleep(time.Minute)
				require.True(s.t, getLocked(s, added.isEnrolledLocked))
				require.False(s.t, getLocked(s, desk.isEnrolledLocked))
			})
		})
	}
}

// reviveReplacedStandby reports whether an original that has slept while its copy removed the standby adds that standby again, after a
// restore from a roster. With hasRemovedKeys, the roster is of feature level 5.
func reviveReplacedStandby(t *testing.T, isReplaced, hasRemovedKeys bool) (isRevived bool) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		outdated := getLocked(s, laptop.copyDirectoryLocked)
		added := laptop.replaceStandby()
		laptop.stop(false)
		added.stop(false)
		desk.stop(false)
		outdated.file.UnrecordedCounter, outdated.file.DirectoryID = nil, outdated.directoryID // an original, as stored by 2f407166
		s.runLocked(func() {
			restored := new(apiv1.AgentLease)
			if s.confirmed = nil; isReplaced {
				restored = newRosterLease(laptop, added)
			}
			if s.restoreLeaseLocked(restored); hasRemovedKeys {
				s.removedKeys = [][]byte{desk.key}
			}
		})
		outdated.startProcess()
		time.Sleep(time.Minute)
		isRevived = getLocked(s, desk.isEnrolledLocked)
		require.Equal(s.t, isReplaced && !isRevived, getLocked(s, added.isEnrolledLocked))
	})
	return isRevived
}

func TestOutdatedHomeRevivesNoStandbyThatARosterListsAsRemoved(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint(isReplaced), func(t *testing.T) { require.False(t, reviveReplacedStandby(t, isReplaced, true)) })
	}
}

func TestKnownBugOutdatedHomeRevivesAStandbyAfterARestoreFromARosterOfThePreviousRelease(t *testing.T) {
	var violation error
	if reviveReplacedStandby(t, true, false) {
		violation = errors.New("the removed standby has replaced its successor")
	}
	knownbug.ExpectFailure(t, "roster-standby", violation)
}
