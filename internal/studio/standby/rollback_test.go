package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func (s *simulation) getLease() *apiv1.AgentLease { return getLocked(s, s.readLeaseLocked) }

// countWritesDuring returns the number of writes that are confirmed within duration.
func (s *simulation) countWritesDuring(duration time.Duration) int {
	countWrites := func() int { return len(s.confirmed) }
	initialCount := getLocked(s, countWrites)
	time.Sleep(duration)
	return getLocked(s, countWrites) - initialCount
}

func (m *machine) waitForOwnWrite() {
	m.t.Helper()
	m.runLocked(func() { m.confirmedBy = nil })
	m.waitUntil(time.Minute, fmt.Sprint("a write of directory ", m.directoryID), func() bool { return m.confirmedBy == m })
}

// promoteHome waits for the lease's expiry.
func (m *machine) promoteHome() {
	m.t.Helper()
	m.waitUntil(time.Minute, "an expired lease", func() bool { return m.readLeaseLocked().IsExpired })
	time.Sleep(2 * followerPollInterval) // The home's own updates end.
	m.runLocked(func() { m.confirmed = nil })
	require.NoError(m.t, m.home.Promote(m.t.Context(), m.getLease()))
	m.waitForOwnWrite()
}

func TestRemovedHomeStaysRemovedAfterARollback(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation, remaining, removed *machine) {
				if seed%2 == 1 {
					remaining.stop(true)
					remaining, removed = removed, remaining
					remaining.waitForOwnWrite()
					s.healMachines()
				}
				earlier := getLocked(s, func() []*apiv1.AgentLease { return s.history })
				if seed%4 >= 2 { // The backup precedes the addition too.
					earlier = []*apiv1.AgentLease{{}}
				}
				require.NoError(s.t, remaining.home.RemoveStandby(s.t.Context(), remaining.home.GetPeer().Name))
				if seed%3 == 0 {
					s.runLocked(func() { remaining.file.RemovedKeys, remaining.file.UnrecordedCounter = nil, nil }) // as stored by 2f407166
				}
				remaining.stop(false)
				s.runLocked(func() { s.confirmed = nil; s.restoreLeaseLocked(earlier[s.random.IntN(len(earlier))]) })
				require.Zero(s.t, s.countWritesDuring(time.Minute))

				remaining.startProcess()
				s.waitUntil(time.Minute, "the removal is repeated", func() bool { return !s.lease.HasStandby() && remaining.isEnrolledLocked() })
				time.Sleep(time.Minute)
				require.False(s.t, getLocked(s, removed.isEnrolledLocked))
				require.Equal(s.t, RoleAgent, remaining.home.GetRole())
			})
		})
	}
}

func TestRemovalOutranksAPromotionAfterARollback(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		require.NoError(s.t, laptop.home.RemoveStandby(s.t.Context(), "desk"))
		laptop.stop(false)
		s.runLocked(func() { s.restoreLeaseLocked(s.history[0]) })
		desk.promoteHome()
		s.runLocked(func() { laptop.writes = desk.writes }) // What the removed home has confirmed stays only there.
		laptop.startProcess()
		s.waitUntil(time.Minute, "the removal is repeated", func() bool { return !s.lease.HasStandby() && laptop.isEnrolledLocked() })
		time.Sleep(time.Minute)
		require.Equal(s.t, RoleAgent, laptop.home.GetRole())
		require.Error(s.t, desk.home.Confirm(s.t.Context()))
	})
}

func TestCopyOfAnOutOfSyncStandbyPublishesNoAddress(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, _, desk *machine) {
		desk.stop(false)
		s.waitUntil(time.Minute, "the standby is out of sync", func() bool { return !s.lease.IsSynchronized })
		copied := getLocked(s, desk.copyDirectoryLocked)
		copied.isOffLAN, copied.workerAddresses = true, []string{"copy:7461"}
		copied.startProcess()
		time.Sleep(time.Minute)
		require.Empty(s.t, s.getLease().GetStandby().WorkerAddresses)
		s.runLocked(func() { copied.isOffLAN = false })
		s.waitUntil(time.Minute, "the synchronized copy has its address", func() bool { return len(s.lease.GetStandby().WorkerAddresses) == 1 })
	})
}

func TestSuccessorReportsAlthoughTheAnswerToItsTakeoverWasLost(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		laptop.stop(true)
		desk.waitForOwnWrite()
		s.healMachines()
		desk.stop(false)
		s.runLocked(func() { desk.file.CandidateID = desk.directoryID; s.restoreLeaseLocked(s.history[0]) })
		s.waitUntil(time.Minute, "the other home reports first", func() bool { return s.lease.Homes[0].Report != nil })
		desk.startProcess()
		desk.waitForOwnWrite()
	})
}

func TestHomeRepeatsTheLostAdditionOfItsSuccessor(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		laptop.stop(true)
		desk.waitForOwnWrite()
		desk.stop(false)
		s.runLocked(func() { s.restoreLeaseLocked(new(apiv1.AgentLease)) })
		laptop.startProcess()
		require.Zero(s.t, s.countWritesDuring(time.Minute))
		desk.startProcess()
		desk.waitForOwnWrite()
		s.healMachines()
	})
}

func TestPromotionOutranksTheLostHistoryInAFurtherRollback(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(false)
		for range 20 { // Each acquisition raises the counter.
			laptop.stop(false)
			laptop.startProcess()
			laptop.waitForOwnWrite()
		}
		laptop.stop(false)
		s.runLocked(func() { s.restoreLeaseLocked(s.history[0]) })
		desk.startProcess()
		desk.promoteHome()
		s.runLocked(func() { s.restoreLeaseLocked(s.history[0]) })
		laptop.startProcess()
		s.waitUntil(time.Minute, "both homes report", func() bool { return !s.lease.AwaitsReports })
		require.Equal(s.t, desk.directoryID, s.getLease().GetHolder().DirectoryId)
	})
}

func TestCutOffAgentAnswersNoReadAfterAPromotion(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint(isRestarted), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				desk.stop(false)
				time.Sleep(time.Minute)
				require.NoError(s.t, laptop.home.Replicate(s.t.Context()))
				s.runLocked(func() { laptop.isOffline, laptop.isOffLAN, laptop.isPaused = true, true, true })
				desk.startProcess()
				desk.promoteHome()
				if s.runLocked(func() { laptop.isPaused = false }); isRestarted {
					laptop.stop(false)
					laptop.startProcess()
					s.waitUntil(time.Minute, "an agent", func() bool { return laptop.home.getTerm() != nil })
				}
				require.ErrorIs(s.t, laptop.home.Replicate(s.t.Context()), ErrUnconfirmed)
			})
		})
	}
}

func TestStandbyThatCannotActLeavesTheAgentComplete(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		t.Run(fmt.Sprint(isDiskFull), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				time.Sleep(2 * followerPollInterval) // The standby stores the lease.
				s.runLocked(func() { desk.isDiskFull, desk.failsToStart = isDiskFull, !isDiskFull })
				laptop.stop(false)
				time.Sleep(time.Minute)
				if isDiskFull {
					require.Contains(s.t, desk.home.ExplainMissingAgent(s.t.Context()), "no space left")
				}
				laptop.startProcess()
				laptop.waitForOwnWrite()
			})
		})
	}
}

func TestStandbyWithARefusedKeyAdvisesAJoin(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, _, desk *machine) {
		s.runLocked(func() { s.lease = new(apiv1.AgentLease) })
		time.Sleep(time.Minute)
		advice := desk.home.ExplainMissingAgent(s.t.Context())
		require.Contains(s.t, advice, "studio join")
		require.NotContains(s.t, advice, "delete")
	})
}

func TestOutdatedOriginalDoesNotHideTheTakeoverOfItsCopy(t *testing.T) {
	for _, isHolderFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(isHolderFirst), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				desk.stop(false)
				copied := getLocked(s, desk.copyDirectoryLocked)
				copied.startProcess()
				s.waitUntil(time.Minute, "the copy is in sync", func() bool { return s.lease.GetStandby().DirectoryId == copied.directoryID })
				time.Sleep(time.Second)
				laptop.stop(false)
				copied.waitForOwnWrite()
				copied.stop(false)
				s.runLocked(s.rollBackCoordinatorLocked)

				order := []*machine{desk, laptop}
				if isHolderFirst {
					slices.Reverse(order)
				}
				for _, started := range order {
					started.startProcess()
					require.Zero(s.t, s.countWritesDuring(time.Minute))
				}
				copied.startProcess()
				copied.waitForOwnWrite()
			})
		})
	}
}

// restoreImageOfStandby stops both homes, and starts the standby from a disk image that is imageAge old.
func restoreImageOfStandby(laptop, desk *machine, imageAge time.Duration) {
	time.Sleep(2*followerPollInterval + time.Second)
	var file leaseFile
	var writes map[uint64]bool
	desk.runLocked(func() { file, writes = desk.file, maps.Clone(desk.writes) })
	require.NotZero(desk.t, desk.countWritesDuring(imageAge))
	desk.stop(false)
	laptop.stop(false)
	desk.runLocked(func() { desk.file, desk.writes = file, writes })
	desk.startProcess()
}

func TestDiskImageOfAStandbyDoesNotTakeOver(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		restoreImageOfStandby(laptop, desk, followerPollInterval+time.Second)
		require.Zero(s.t, s.countWritesDuring(time.Minute))
		require.Contains(s.t, desk.home.ExplainMissingAgent(s.t.Context()), "may lack confirmed changes")
		s.healMachines()
		laptop.stop(false)
		desk.waitForOwnWrite()
	})
}

func TestKnownBugDiskImageAfterTheLastWriteSequenceTakesOver(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		s.runLocked(func() { desk.isOffline = true }) // It publishes no later write_sequence.
		restoreImageOfStandby(laptop, desk, 2*time.Second)
		s.runLocked(func() { s.confirmed, desk.isOffline = nil, false }) // The simulation would report the loss itself.
		var violation error
		if s.countWritesDuring(time.Minute) > 0 {
			violation = errors.New("the image has taken over without the later writes")
		}
		knownbug.ExpectFailure(s.t, "standby-image", violation)
	})
}

func TestKnownBugRecentDiskImageOfAConnectedStandbyTakesOver(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		time.Sleep(2 * callTimeout)
		sequence := s.getLease().GetStandby().GetWriteSequence()
		s.waitUntil(time.Minute, "the next write_sequence", func() bool { return s.lease.GetStandby().GetWriteSequence() > sequence })
		restoreImageOfStandby(laptop, desk, time.Second)
		s.runLocked(func() { s.confirmed = nil }) // The simulation would report the loss itself.
		var violation error
		if s.countWritesDuring(time.Minute) > 0 {
			violation = errors.New("the image has taken over without the later writes")
		}
		knownbug.ExpectFailure(s.t, "recent-image", violation)
	})
}

func TestUnconfirmedAgentSendsWorkersToTheOtherHome(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		laptop.stop(false)
		desk.waitForOwnWrite()
		s.runLocked(func() { laptop.isOffline, laptop.isOffLAN = true, true })
		home := newHome(laptop.key, laptop.directoryID, laptop.file, laptop)
		home.config.Logger = slog.New(slog.DiscardHandler)
		home.BeginTerm(s.t.Context(), Agent{
			Instances: []uint64{1}, ListAddresses: listNoAddresses, HasComparedDecisions: func() bool { return false },
			WaitForReplica: func(context.Context) (string, error) { return "", errUnreachable },
		})
		require.NotNil(s.t, home.selectWorkerRefusal())
	})
}

func TestHolderReportsOnceItsCandidateFollowsAgain(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(false)
		copied := getLocked(s, desk.copyDirectoryLocked)
		s.runLocked(func() { copied.isOffline = true }) // It never learns that it is in sync, and so never reports.
		copied.startProcess()
		s.waitUntil(time.Minute, "the copy is in sync", func() bool { return s.lease.GetStandby().DirectoryId == copied.directoryID })
		time.Sleep(time.Second)
		s.runLocked(s.rollBackCoordinatorLocked)
		desk.startProcess()
		s.waitUntil(time.Minute, "both homes report", func() bool { return !s.lease.AwaitsReports })
		laptop.waitForOwnWrite()
	})
}

func TestRandomFaultsAndDiskImagesLoseNoConfirmedWrite(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation, _, _ *machine) {
				for range 4 {
					images := map[*machine]machine{}
					s.runLocked(func() {
						for _, imaged := range s.machines {
							images[imaged] = machine{file: imaged.file, writes: maps.Clone(imaged.writes)}
						}
						s.hasFaults = true
					})
					for range 8 {
						s.injectFault(true)
						time.Sleep(6 * time.Second)
					}
					s.stopMachines() // It waits for the delayed messages.
					for imaged, image := range images {
						if listed := s.getLease().GetStandby(); listed.DirectoryId == imaged.directoryID && listed.WriteSequence > image.file.WriteSequence {
							s.runLocked(func() { imaged.file, imaged.writes = image.file, image.writes })
							imaged.startProcess()
							time.Sleep(30 * time.Second)
						}
					}
					s.healMachines()
				}
			})
		})
	}
}

func TestOriginalThatHasReadALaterLeaseDoesNotHideTheTakeoverOfItsCopy(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(false)
		copied := getLocked(s, desk.copyDirectoryLocked)
		copied.startProcess()
		s.waitUntil(time.Minute, "the copy is in sync", func() bool { return s.lease.GetStandby().DirectoryId == copied.directoryID })
		time.Sleep(time.Second)
		s.runLocked(func() { desk.isOffLAN, laptop.isOffline = true, true })
		desk.startProcess()
		s.waitUntil(time.Minute, "the original has a later lease", func() bool { return desk.file.Report.Counter > laptop.file.Report.Counter })
		desk.stop(false)
		laptop.stop(false)
		copied.waitForOwnWrite()
		copied.stop(false)
		s.runLocked(func() { s.restoreLeaseLocked(s.history[0]); laptop.isOffline = false })
		desk.startProcess()
		laptop.startProcess()
		require.Zero(s.t, s.countWritesDuring(time.Minute))
		copied.startProcess()
		copied.waitForOwnWrite()
	})
}

func TestOutdatedDirectoriesOfBothHomesDoNotHideATakeover(t *testing.T) {
	for _, isHolderSecond := range []bool{false, true} {
		t.Run(fmt.Sprint(isHolderSecond), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				replaceByCopy := func(original *machine) *machine {
					time.Sleep(2 * agentPollInterval)
					original.stop(false)
					copied := getLocked(s, original.copyDirectoryLocked)
					copied.startProcess()
					s.waitUntil(time.Minute, "the copy is in sync", func() bool { return s.lease.GetStandby().DirectoryId == copied.directoryID })
					time.Sleep(2 * agentPollInterval)
					return copied
				}
				holder := replaceByCopy(desk)
				laptop.stop(true)
				holder.waitForOwnWrite()
				laptop.startProcess()
				successor := replaceByCopy(laptop)
				holder.stop(false)
				successor.waitForOwnWrite()
				successor.stop(false)
				s.runLocked(func() { s.restoreLeaseLocked(s.history[0]) })

				order := []*machine{desk, laptop, holder}
				if isHolderSecond {
					order = []*machine{desk, holder, laptop}
				}
				for _, started := range order {
					started.startProcess()
					require.Zero(s.t, s.countWritesDuring(time.Minute))
				}
				successor.startProcess()
				successor.waitForOwnWrite()
			})
		})
	}
}

func TestStandbyPublishesOneWriteSequenceAtItsStartAndNoneWithoutAWrite(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, _, desk *machine) {
		time.Sleep(2 * followerPollInterval)
		desk.stop(true)
		initialSequence := s.getLease().GetStandby().GetWriteSequence()
		home := newHome(desk.key, desk.directoryID, desk.file, desk)
		home.config, home.writeFile = desk.home.config, func(leaseFile) error { return nil }
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		home.RunStandbyLoop(ctx, Standby{Follow: desk.followAgent, GetWriteCount: func() uint64 { return 0 }, ListAddresses: listNoAddresses})
		require.Equal(s.t, initialSequence+1, s.getLease().GetStandby().GetWriteSequence())
	})
}

func TestHomeThatTakesTheLeaseBackMarksTheTakeover(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		time.Sleep(2 * followerPollInterval) // The standby stores the lease.
		desk.stop(true)
		laptop.stop(true)
		for _, successor := range []*machine{desk, laptop} {
			home, isMarked := newHome(successor.key, successor.directoryID, successor.file, successor), false
			home.config, home.writeFile = successor.home.config, func(leaseFile) error { return nil }
			require.Equal(s.t, RoleStandby, home.RefreshRole(s.t.Context()))
			home.RunStandbyLoop(s.t.Context(), Standby{
				Follow: successor.followAgent, GetWriteCount: successor.countWrites, ListAddresses: listNoAddresses,
				MarkTakeover: func() error {
					isMarked = !s.getLease().GetHolder().IsSameDirectory(home.describeSelf())
					return nil
				},
			})
			require.Equal(s.t, RoleAgent, home.GetRole())
			require.True(s.t, isMarked)
		}
	})
}
