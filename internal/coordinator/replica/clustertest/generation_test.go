package clustertest

import (
	"slices"
	"testing"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// silenceDuration is far above every wait of the protocol.
const silenceDuration = 20 * time.Second

func (s *scenario) requireNotServing(nodes ...*node) {
	s.t.Helper()
	if s.runUntil(silenceDuration, func() bool { return slices.ContainsFunc(nodes, (*node).canServe) }) {
		s.failRun("stale history: a node of an earlier generation serves")
	}
}

// requireWaitForStudios is requireNotServing for nodes that have every report, so that only the studios keep them from serving.
func (s *scenario) requireWaitForStudios(nodes ...*node) {
	s.t.Helper()
	s.requireNotServing(nodes...)
	if !slices.ContainsFunc(nodes, func(member *node) bool {
		return member.process.core.GetStatus().Wait.Cause == protocol.WaitForGeneration
	}) &&
		slices.ContainsFunc(nodes, func(member *node) bool {
			return member.process.core.GetStatus().Wait.Cause != protocol.WaitForWitnesses
		}) {
		s.failRun("stale history: a node is neither fenced nor waiting for witnesses")
	}
}

// suspendNode stops target, and returns once the other members have stored that its suspension is committed.
func (s *scenario) suspendNode(target *node) {
	others := excludeNodes(s.members, []*node{target})
	s.stopUntilSuspended([]*node{target}, others[0])
	s.advanceTime(resumeTimeout) // Until then, the node's last answer can resume it.
	s.requireWrites(others...)
}

func (a *administrator) requireRecovery(survivors ...*node) {
	a.stopNodes(a.members...)
	a.setStudiosAsleep(true)
	if a.startNodes(survivors...); !a.runCommand(survivors, false) {
		a.failRun("the recovery did not complete")
	}
	a.waitUntilPinned(survivors)
}

func runWithStudios(t *testing.T, memberCount int, run func(a *administrator)) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		a := newAdministrator(t, seed, memberCount, 300*time.Millisecond)
		a.enrollStudios(1 + int(seed%5))
		run(a)
		a.healNetwork()
		a.setStudiosAsleep(false)
		a.startNodes(a.members...)
		a.requireWrites(a.members...)
		return a.simulation
	})
}

// runWithAndWithoutLateMessages passes a function that starts nodes of an old history, and requires that they never serve. A late message
// of a stopped survivor can fence them, so only without those must they be waiting for the studios.
func runWithAndWithoutLateMessages(t *testing.T, run func(a *administrator, startOldNodes func(...*node))) {
	t.Run("late", func(t *testing.T) {
		runWithStudios(t, 3, func(a *administrator) {
			run(a, func(nodes ...*node) {
				a.startNodes(nodes...)
				a.requireNotServing(nodes...)
			})
		})
	})
	t.Run("dropped", func(t *testing.T) {
		runWithStudios(t, 3, func(a *administrator) {
			run(a, func(nodes ...*node) {
				a.advanceTime(exchangeDuration)
				a.startNodes(nodes...)
				a.requireWaitForStudios(nodes...)
			})
		})
	})
}

func TestRetiredNodesThatSuspendedTheSurvivorNeverServe(t *testing.T) {
	runWithAndWithoutLateMessages(t, func(a *administrator, startOldNodes func(...*node)) {
		retired, survivor := a.members[:2], a.members[2]
		a.suspendNode(survivor)
		a.requireRecovery(survivor)
		a.stopNodes(survivor)
		startOldNodes(retired...)
	})
}

func TestOldHomeOfASurvivorNeverServesWithTheMissingNode(t *testing.T) {
	runWithAndWithoutLateMessages(t, func(a *administrator, startOldNodes func(...*node)) {
		old, missing, suspended := a.members[0], a.members[1], a.members[2]
		a.suspendNode(suspended)
		a.copyDisks()
		oldMembership := old.knownMembership
		a.requireRecovery(old, suspended)
		a.stopNodes(old, suspended)
		old.fs, old.knownMembership, old.hasLostData = a.oldDisks[old], oldMembership, true
		startOldNodes(old, missing)
	})
}

func TestSurvivorOfAnEarlierRecoveryNeverServesAgain(t *testing.T) {
	runWithStudios(t, 3, func(a *administrator) {
		earlier, later := a.members[0], a.members[1]
		a.requireRecovery(earlier)
		a.stopNodes(earlier)
		a.advanceTime(exchangeDuration) // Its last messages are dropped.
		a.requireRecovery(later)
		a.stopNodes(later)
		a.startNodes(earlier, a.members[2])
		a.requireNotServing(earlier)
	})
}

func TestPinFencesAWholeHomeFromBeforeAGrowth(t *testing.T) {
	runWithStudios(t, 1, func(a *administrator) {
		oldMembership := a.members[0].knownMembership
		old := a.copyDisksAndGrow()[0]
		a.waitUntilPinned(a.members)
		a.separateNodes([]*node{old}, time.Hour, true, true)
		a.stopNodes(old)
		old.fs, old.knownMembership, old.hasLostData = a.oldDisks[old], oldMembership, true
		a.startNodes(old)
		a.setStudiosAsleep(false)
		a.advanceTime(resumeTimeout)
		a.setStudiosAsleep(true)
		a.requireNotServing(old)
		a.crashNode(old, true, 0)
		a.requireNotServing(old)
	})
}

func TestWitnessesOfAColdStartMayArriveOneAfterAnother(t *testing.T) {
	runWithStudios(t, 3, func(a *administrator) {
		active := a.members[:2]
		a.suspendNode(a.members[2])
		a.setStudiosAsleep(true)
		for _, restarted := range active {
			a.crashNode(restarted, true, 0)
			a.requireServing(resumeTimeout, active...)
		}
		a.stopNodes(active...)
		a.startNodes(active...)
		for _, witness := range a.studios[:len(a.studios)/2+1] {
			a.requireNotServing(active...)
			witness.isAsleep = false
			a.advanceTime(resumeTimeout)
			witness.isAsleep = true
		}
		a.requireServing(resumeTimeout, active...)
	})
}

// A sealed survivor restarts, and is a quorum together with the missing nodes.
func TestSealedSurvivorNeverHelpsTheMissingNodes(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		a := newAdministrator(t, seed, 5, 300*time.Millisecond)
		a.usesSeveralHomes = true
		a.stopUntilSuspended(a.members[3:], a.members[0])
		a.stopNodes(a.members...)
		first, missing := a.members[2:], a.members[:2]
		a.startNodes(first...)
		a.advanceTime(resumeTimeout)
		plan := a.planRecovery(first, nil)
		for _, survivor := range first {
			a.requireNoError(a.sealNode(survivor, plan))
		}
		a.stopNodes(first...)
		second := a.members[:3]
		a.startNodes(second...)
		a.requireNotServing(missing...)
		if !a.runCommand(second, false) || a.counts["loss announced"] == 0 {
			a.failRun("lost write: no warning names the nodes that may have continued the unfinished recovery")
		}
		a.startNodes(a.members...)
		a.requireWrites(a.members...)
		return a.simulation
	})
}

func TestEmptyNodeOfTwoVotersRecoversUnderItsOldID(t *testing.T) {
	runWithStudios(t, 3, func(a *administrator) {
		survivors := a.members[:2]
		a.requireRecovery(survivors...)
		a.setStudiosAsleep(true)
		a.wipeDisk(pickValue(a.simulation, survivors...))
		a.advanceTime(2 * resumeTimeout) // Its request for a new ID may commit afterwards, and make it copy the data again.
		a.requireWrites(survivors...)
	})
}

// The later survivor joined while the earlier one was down, so only the retired nodes know of it.
func TestEarlierSurvivorNeverServesBesideAnUnknownLaterOne(t *testing.T) {
	runWithStudios(t, 3, func(a *administrator) {
		earlier, later := a.members[2], a.nodes[3]
		a.stopNodes(earlier)
		a.addMachine()
		a.members = append(a.members, later)
		a.addMember(a.members[0], later)
		a.requireWrites(a.members[0], a.members[1], later)
		a.requireRecovery(earlier)
		a.stopNodes(earlier)
		a.advanceTime(exchangeDuration) // Its last messages are dropped.
		a.requireRecovery(later)
		a.stopNodes(later)
		a.advanceTime(exchangeDuration)
		a.startNodes(a.members[:3]...)
		a.requireNotServing(earlier)
	})
}

// The survivor lacks two enrollments, two revocations or a replaced key, and only studios that it does not ask stay unpinned.
func TestLostChangesOfStudiosLeaveNoSecondQuorum(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		a := newAdministrator(t, seed, 3, 300*time.Millisecond)
		a.enrollStudios(3)
		retired, survivor := a.members[:2], a.members[2]
		a.suspendNode(survivor)
		switch seed % 3 {
		case 0:
			a.addStudio(retired[0], "studio-4")
			a.addStudio(retired[0], "studio-5")
		case 1:
			a.revokeStudio(retired[0], "studio-1")
			a.revokeStudio(retired[0], "studio-2")
		default:
			a.addStudio(retired[0], "studio-1")
		}
		a.advanceTime(resumeTimeout)
		a.requireWrites(retired...)
		a.requireRecovery(survivor)
		a.studios[0].isAsleep, a.studios[1].isAsleep = true, true
		a.stopNodes(survivor)
		a.advanceTime(exchangeDuration) // The last messages are dropped.
		a.startNodes(retired...)
		a.requireWaitForStudios(retired...)
		return a.simulation
	})
}

// The old home knows only the first studio as a witness, which has not pinned the recovery.
func TestOldHomeCountsTheLatestReportedWitnesses(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		a := newAdministrator(t, seed, 3, 300*time.Millisecond)
		a.enrollStudios(1)
		old, retired, survivor := a.members[1], a.members[:2], a.members[2]
		a.copyDisks()
		a.addStudio(old, "studio-2")
		a.addStudio(old, "studio-3")
		a.waitForWitnesses(a.members...)
		a.suspendNode(survivor)
		slices.Reverse(a.studios)
		a.requireRecovery(survivor)
		a.studios[0].isAsleep, a.studios[1].isAsleep = true, true
		a.stopNodes(survivor)
		a.advanceTime(exchangeDuration) // The last messages are dropped.
		old.fs, old.hasLostData = a.oldDisks[old], true
		a.startNodes(retired...)
		a.requireWaitForStudios(retired...)
		return a.simulation
	})
}

// Only the retired nodes have the first of the two steps that add witnesses.
func TestQuorumOfOneSetOfWitnessesDoesNotSuffice(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		a := newAdministrator(t, seed, 3, 300*time.Millisecond)
		a.enrollStudios(1)
		retired, survivor := a.members[:2], a.members[2]
		a.addStudio(retired[0], "studio-2")
		a.addStudio(retired[0], "studio-3")
		stepCount := a.counts["witness step"]
		hasStepped := func() bool { return a.counts["witness step"] > stepCount }
		a.network.shouldDrop = func(message protocol.Message) bool { return message.To == survivor.peer.Name && hasStepped() }
		a.runUntil(resumeTimeout, hasStepped)
		a.suspendNode(survivor)
		a.healNetwork()
		a.requireRecovery(survivor)
		for _, witness := range a.studios {
			witness.isAsleep = !witness.isCutOff
		}
		a.stopNodes(survivor)
		a.advanceTime(exchangeDuration) // The last messages are dropped.
		a.startNodes(retired...)
		a.requireWaitForStudios(retired...)
		return a.simulation
	})
}
