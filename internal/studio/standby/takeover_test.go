package standby

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

var seedCount = flag.Int("seeds", 24, "seeds of each test with random faults")

func runSimulation(t *testing.T, seed uint64, run func(s *simulation, laptop, desk *machine)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, seed)
		defer s.stopMachines()
		s.healMachines()
		run(s, s.machines[0], s.machines[1])
	})
}

// A seed has either copies or rollbacks. TestCopiesAndRollbacksTogether has both.
func TestRandomFaultsLoseNoConfirmedWrite(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation, _, _ *machine) {
				s.runLocked(func() { s.hasFaults = true })
				for range 100 {
					s.injectFault(seed%2 == 0)
					time.Sleep(getLocked(s, func() time.Duration { return time.Duration(s.random.Int64N(int64(12 * time.Second))) }))
				}
				s.healMachines()
				s.t.Log("takeovers:", getLocked(s, func() int { return s.takeoverCount }))
			})
		})
	}
}

func (s *simulation) injectFault(makesCopies bool) {
	var target *machine
	var kind int
	s.runLocked(func() {
		target, kind = s.machines[s.random.IntN(len(s.machines))], s.random.IntN(16)
		switch {
		case kind == 0:
			target.isPaused = true
		case kind <= 3:
			target.isOffline, target.isOffLAN = kind != 1, kind != 2
		case kind == 4 && !makesCopies:
			s.rollBackCoordinatorLocked()
		case kind == 4 && len(s.machines) < 4:
			target = target.copyDirectoryLocked()
		case kind > 7:
			target.isPaused, target.isOffline, target.isOffLAN = false, false, false
		}
	})
	if kind >= 5 && kind <= 7 && target.stop != nil {
		target.stop(kind == 5)
	}
	if kind >= 7 && target.stop == nil {
		target.startProcess()
	}
}

func TestStandbyTakesOverAndTheAgentReturns(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*machine)
		timeout   time.Duration
	}{
		"clean stop":     {func(m *machine) { m.stop(true) }, time.Second},
		"kill":           {func(m *machine) { m.stop(false) }, 15 * time.Second},
		"pause":          {func(m *machine) { m.runLocked(func() { m.isPaused = true }) }, 15 * time.Second},
		"closed laptop":  {func(m *machine) { m.runLocked(func() { m.isOffline, m.isOffLAN = true, true }) }, 15 * time.Second},
		"loss of uplink": {func(m *machine) { m.runLocked(func() { m.isOffline = true }) }, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				test.interrupt(laptop)
				s.waitUntil(test.timeout, "a write of the standby", func() bool { return s.confirmedBy == desk })
				s.healMachines()
				require.Same(s.t, desk, getLocked(s, func() *machine { return s.confirmedBy }))
			})
		})
	}
}

func TestAgentContinuesWithEitherLink(t *testing.T) {
	for name, interrupt := range map[string]func(laptop, desk *machine){
		"without the standby":     func(_, desk *machine) { desk.isOffLAN = true },
		"without the coordinator": func(laptop, desk *machine) { laptop.isOffline, desk.isOffline = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				s.runLocked(func() { interrupt(laptop, desk) })
				time.Sleep(time.Minute)
				count := getLocked(s, func() int { return len(s.confirmed) })
				s.waitUntil(time.Second, "a write of the agent", func() bool { return len(s.confirmed) > count && s.confirmedBy == laptop })
			})
		})
	}
}

func TestStandbyOutOfSyncWaitsForItsAgent(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(false)
		time.Sleep(time.Minute)
		laptop.stop(false)
		desk.startProcess()
		time.Sleep(time.Hour)
		require.Zero(s.t, getLocked(s, func() int { return s.takeoverCount }))
		s.healMachines()
	})
}

func TestEitherHomeResumesAfterAPowerLoss(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				laptop.stop(false)
				desk.stop(false)
				s.runLocked(func() { laptop.instances, s.confirmedBy = nil, nil }) // After a reboot, a process is no successor.
				s.machines[index].startProcess()
				s.waitUntil(15*time.Second, "a confirmed write", func() bool { return s.confirmedBy != nil })
			})
		})
	}
}

// Package events reports a status that is out of sync for a minute.
func TestOnlyALongAbsenceIsOutOfSyncForAMinute(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		home := getLocked(s, func() *Home { return laptop.home })
		for _, duration := range []time.Duration{10 * time.Second, 10 * time.Minute} {
			desk.stop(false)
			const pollInterval = 50 * time.Millisecond
			var outOfSyncDuration time.Duration
			intervalCount, wasSynchronized := 0, true
			for elapsed := time.Duration(0); elapsed < duration+2*time.Minute; elapsed += pollInterval {
				if elapsed == duration {
					desk.startProcess()
				}
				time.Sleep(pollInterval)
				isSynchronized := home.GetStatus().GetIsSynchronized()
				if !isSynchronized {
					outOfSyncDuration += pollInterval
					if wasSynchronized {
						intervalCount++
					}
				}
				wasSynchronized = isSynchronized
			}
			require.Equal(s.t, 1, intervalCount, "each further interval could cause another pair of events")
			require.Equal(s.t, duration > time.Minute, outOfSyncDuration >= time.Minute)
			require.True(s.t, home.GetStatus().GetIsSynchronized())
		}
	})
}

func TestRestartLeavesTheStandbyInSync(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		countUpdates := func() int { // Each value of write_sequence has an update of its own.
			return len(s.history) - int(s.lease.GetStandby().WriteSequence)
		}
		updateCount := getLocked(s, countUpdates)
		for _, restarted := range []*machine{laptop, desk} {
			restarted.stop(false)
			restarted.startProcess()
			time.Sleep(time.Minute)
		}
		require.Equal(s.t, updateCount+1, getLocked(s, countUpdates), "only the new agent's acquisition")
	})
}

// A write can be confirmed without the follower between the round trip that finds it and its candidacy.
func TestFollowerThatStopsAnsweringIsNotAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0)
		laptop, answers := s.machines[0], []string{"2", ""}
		home := newHome(laptop.key, laptop.directoryID, laptop.file, laptop)
		home.config.Logger, home.writeFile = slog.New(slog.DiscardHandler), func(leaseFile) error { return nil }
		home.BeginTerm(t.Context(), Agent{
			Instances: []uint64{1}, ListAddresses: listNoAddresses,
			WaitForReplica: func(context.Context) (followerID string, _ error) {
				followerID, answers = answers[0], answers[1:]
				return followerID, nil
			},
		})
		home.admitFollower(t.Context(), home.getTerm())
		require.Empty(t, answers)
		require.False(t, s.lease.IsSynchronized)
	})
}

func TestCutOffAgentRefusesWithoutWaiting(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(false)
		s.runLocked(func() { laptop.isOffline = true })
		time.Sleep(time.Minute)
		attemptCount := getLocked(s, func() uint64 { return s.lastNumber })
		time.Sleep(callTimeout)
		require.Greater(s.t, getLocked(s, func() uint64 { return s.lastNumber }), attemptCount+8)
		s.healMachines()
	})
}

func TestCopyDoesNotReportInItsOriginalsPlace(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				original := s.machines[index]
				copied := getLocked(s, original.copyDirectoryLocked)
				if original == desk { // The laptop does not learn of this takeover.
					laptop.stop(false)
					s.waitUntil(time.Minute, "a write of the standby", func() bool { return s.confirmedBy == desk })
					desk.stop(false)
					s.runLocked(s.rollBackCoordinatorLocked)
					laptop.startProcess()
				} else {
					time.Sleep(time.Minute)
					laptop.stop(false)
					s.runLocked(s.rollBackCoordinatorLocked)
				}
				copied.startProcess()
				time.Sleep(time.Minute)
				require.True(s.t, getLocked(s, func() bool { return s.lease.AwaitsReports }))
				copied.stop(false)
				original.startProcess()
				s.waitUntil(time.Minute, "the original holds the lease", func() bool {
					return !s.lease.AwaitsReports && s.lease.GetHolder().DirectoryId == original.directoryID
				})
			})
		})
	}
}

func TestOnlyAStandbyOutOfSyncAdvisesAPromotion(t *testing.T) {
	for _, isClean := range []bool{false, true} {
		t.Run(fmt.Sprint(isClean), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
				desk.stop(false)
				time.Sleep(time.Minute)
				laptop.stop(isClean)
				home := newHome(desk.key, desk.directoryID, desk.file, desk)
				home.writeFile = func(leaseFile) error { return nil }
				home.RefreshRole(s.t.Context())
				require.Empty(s.t, home.ExplainMissingAgent(s.t.Context()), "the agent may be restarting")
				time.Sleep(simulatedLeaseDuration)
				home.RefreshRole(s.t.Context())
				require.Empty(s.t, home.ExplainMissingAgent(s.t.Context()), "its machine may be restarting")
				time.Sleep(restartTimeout)
				require.Contains(s.t, home.ExplainMissingAgent(s.t.Context()), "standby promote")
				require.NoError(s.t, home.Promote(s.t.Context(), home.Summarize(s.t.Context()).Lease))
				require.Empty(s.t, home.ExplainMissingAgent(s.t.Context()))
			})
		})
	}
}

func TestOfflineCopyOfTheAgentEndsRequests(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		for original, expected := range map[*machine]bool{laptop: true, desk: false} {
			copied := getLocked(s, original.copyDirectoryLocked)
			s.runLocked(func() { copied.isOffline = true })
			home := newHome(copied.key, copied.directoryID, copied.file, copied)
			home.config.Logger, home.writeFile = slog.New(slog.DiscardHandler), func(leaseFile) error { return nil }
			ctx, cancel := context.WithTimeout(s.t.Context(), 2*callTimeout)
			home.RunStandbyLoop(ctx, Standby{
				Follow: func(context.Context, *apiv1.StudioHome, string) error { return errUnreachable }, ListAddresses: listNoAddresses,
				GetWriteCount: copied.countWrites,
			})
			cancel()
			require.Equal(s.t, expected, strings.Contains(home.ExplainMissingAgent(s.t.Context()), "is a copy or a backup"))
		}
	})
}

func TestCopiesAndRollbacksTogether(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation, _, _ *machine) {
				s.runLocked(func() { s.hasFaults, s.replacesFollowers = true, true })
				for range 100 {
					s.injectFault(getLocked(s, func() bool { return s.random.IntN(2) == 0 }))
					time.Sleep(getLocked(s, func() time.Duration { return time.Duration(s.random.Int64N(int64(12 * time.Second))) }))
				}
				s.healMachines()
			})
		})
	}
}
