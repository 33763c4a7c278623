package clustertest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// resumeTimeout is the simulated time within which a cluster that can serve must do so.
const resumeTimeout = 5 * time.Second

// Each seed runs one testCase under the workload, and then checks the history as the random faults do.
func TestClusterServesWheneverItSafelyCan(t *testing.T) {
	testCases := []struct {
		memberCount int
		run         func(*scenario)
	}{
		{3, (*scenario).restartBesideDownNodes}, {5, (*scenario).restartBesideDownNodes},
		{3, (*scenario).loseLeaderPackets}, {5, (*scenario).loseLeaderPackets},
		{3, (*scenario).slowDownOneDisk}, {5, (*scenario).slowDownOneDisk},
		{3, (*scenario).recoverFromTotalPowerLoss}, {5, (*scenario).recoverFromTotalPowerLoss},
		{3, (*scenario).loseSecondNodeDuringSuspension}, {3, (*scenario).wipeSecondNodeDuringSuspension},
		{5, (*scenario).removeNodesConcurrently}, {3, (*scenario).resumeLateMemberChange},
	}
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		testCase := testCases[seed%uint64(len(testCases))]
		s := newScenario(t, seed, testCase.memberCount, 0)
		s.startWorkload()
		s.advanceTime(time.Second + s.drawDuration(time.Second))
		testCase.run(s)
		s.healFaults()
		s.requireServing(healTimeout, s.listActiveNodes()...)
		s.verifyFinalState()
		return s.simulation
	})
}

// splitMembers returns count random members, and the others.
func (s *scenario) splitMembers(count int) (selected, others []*node) {
	s.random.Shuffle(len(s.members), func(i, j int) { s.members[i], s.members[j] = s.members[j], s.members[i] })
	return s.members[:count], s.members[count:]
}

// stopUntilSuspended cuts the power of nodes, and waits at most a minute for their suspension.
func (s *scenario) stopUntilSuspended(nodes []*node, observer *node) {
	for _, target := range nodes {
		s.crashNode(target, true, time.Hour)
	}
	s.runUntil(time.Minute, func() bool {
		isActive := func(member protocol.MemberStatus) bool { return member.Stage != protocol.StageSuspended }
		return len(slices.DeleteFunc(observer.process.core.GetStatus().Members, isActive)) == len(nodes)
	})
}

func (s *scenario) restartBesideDownNodes() {
	down, others := s.splitMembers(1 + s.random.IntN(len(s.members)/2))
	s.stopUntilSuspended(down, others[0])
	for restartCount := range others {
		for _, target := range others[:restartCount+1] {
			s.crashNode(target, true, 0)
		}
		s.requireServing(resumeTimeout, others...)
	}
}

// requireDegradation requires that target soon gives up leadership and its clients, and does not take them back.
func (s *scenario) requireDegradation(target *node, cause string) {
	others := slices.DeleteFunc(slices.Clone(s.members), func(member *node) bool { return member == target })
	isAvoided := func() bool {
		status := target.process.core.GetStatus()
		return status.Degradation == cause && !status.IsLeader && (status.IsDraining || !status.CanServe)
	}
	if !s.runUntil(resumeTimeout, isAvoided) {
		s.failRun("%s is not degraded", target.peer.Name)
	}
	s.requireServing(resumeTimeout, others...)
	term := others[0].process.core.GetStatus().Term
	hasFlapped := s.runUntil(15*time.Second, func() bool {
		return !isAvoided() || slices.ContainsFunc(others, func(other *node) bool {
			status := other.process.core.GetStatus()
			return !status.CanServe || status.Degradation != "" || status.Term != term
		})
	})
	if hasFlapped {
		s.failRun("the roles changed again while %s %s", target.peer.Name, cause)
	}
}

func (s *scenario) loseLeaderPackets() {
	s.members[0].lossyUntil = time.Hour
	s.requireDegradation(s.members[0], protocol.DegradedNetwork)
}

func (s *scenario) slowDownOneDisk() {
	target := s.members[s.random.IntN(2)]
	target.diskSlowUntil = time.Hour
	s.requireDegradation(target, protocol.DegradedDisk)
	target.diskSlowUntil = 0
	if !s.runUntil(2*resumeTimeout, func() bool { return target.process.core.GetStatus().Degradation == "" }) {
		s.failRun("%s stays degraded with a fast disk", target.peer.Name)
	}
}

// recoverSurvivors requires that the survivors wait, and that they serve after the administrator's command.
func (s *scenario) recoverSurvivors(missing, survivors []*node) {
	s.advanceTime(resumeTimeout)
	for _, survivor := range survivors {
		if status := survivor.process.core.GetStatus(); status.CanServe {
			s.failRun("%s serves although a missing node may hold a write that it lacks", status.Name)
		}
	}
	plan := s.planRecovery(survivors, nil)
	require.Len(s.t, plan.MissingNames, len(missing))
	require.Equal(s.t, plan.MissingNames, plan.RetiredNames)
	for _, name := range plan.RetiredNames {
		s.findNode(name).hasLostData = true
	}
	for _, survivor := range survivors {
		s.requireNoError(s.sealNode(survivor, plan))
	}
	s.requireNoError(s.findNode(plan.Source.Name).process.core.StartRecovery(plan))
	s.requireServing(resumeTimeout, survivors...)
}

func (s *scenario) recoverFromTotalPowerLoss() {
	missing, survivors := s.splitMembers(1 + s.random.IntN(len(s.members)/2))
	for _, target := range missing {
		s.crashNode(target, true, time.Hour)
	}
	for _, target := range survivors {
		s.crashNode(target, true, 0)
	}
	s.recoverSurvivors(missing, survivors)
}

// The suspended node returns, or is lost too.
func (s *scenario) loseSecondNodeDuringSuspension() {
	s.splitMembers(0)
	s.stopUntilSuspended(s.members[1:2], s.members[0])
	s.crashNode(s.members[2], true, time.Hour)
	survivorCount := 1 + s.random.IntN(2)
	s.members[survivorCount-1].startProcess()
	s.recoverSurvivors(s.members[survivorCount:], s.members[:survivorCount])
}

func (s *scenario) wipeSecondNodeDuringSuspension() {
	down, others := s.splitMembers(1)
	s.stopUntilSuspended(down, others[0])
	s.wipeDisk(others[0])
	others[0].startProcess()
	s.requireServing(2*resumeTimeout, others...)
}

func (s *scenario) removeNodesConcurrently() {
	targets, others := s.splitMembers(3)
	s.crashNode(others[0], true, time.Hour)
	var errs []error
	var removeNode func(*node)
	removeNode = func(target *node) {
		target.isRemoved = true
		others[1].process.core.RemoveMember(&protocol.Request{OnDone: func(_ any, err error) {
			if target.isRemoved = err == nil; errors.Is(err, protocol.ErrMembershipChanged) ||
				errors.Is(err, protocol.ErrOutcomeUnknown) {
				s.scheduleEvent(0, func() { removeNode(target) })
			} else {
				errs = append(errs, err)
			}
		}}, target.peer.Name, 0)
	}
	for _, target := range targets {
		removeNode(target)
	}
	s.runUntil(electionTimeout, func() bool { return len(errs) == len(targets) })
	require.Contains(s.t, fmt.Sprint(errs), "no majority")
	s.requireServing(resumeTimeout, others[1])
}

func (s *scenario) resumeLateMemberChange() {
	paused, others := s.splitMembers(1)
	late, current := others[0].peer, others[0].peer
	late.ClientAddress, current.ClientAddress = "late", "current"
	var lateErr error
	paused[0].pausedUntil = s.now + resumeTimeout
	core := paused[0].process.core
	baseIndex := core.GetStatus().MembershipIndex
	paused[0].process.scheduleInput(0, func() {
		core.AddMember(&protocol.Request{OnDone: func(_ any, err error) { lateErr = err }}, late, baseIndex)
	})
	others[0].process.core.AddMember(
		&protocol.Request{OnDone: func(_ any, err error) { s.requireNoError(err) }},
		current,
		baseIndex,
	)
	s.advanceTime(resumeTimeout + time.Second)
	require.ErrorIs(s.t, lateErr, protocol.ErrMembershipChanged)
	require.True(s.t, slices.ContainsFunc(core.GetStatus().Members, func(member protocol.MemberStatus) bool {
		return member.Peer == current
	}))
}
