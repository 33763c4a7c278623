package clustertest

import (
	"slices"
	"testing"
	"time"
)

// Three of six nodes store another home's seal, and one of them crashes before its start. A later majority includes that one.
// With an even seed the other two have acknowledged writes. With an odd seed only Source has started, and it returns afterwards.
func TestRecoveryWarnsOfOneThatASurvivorNeverApplied(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		s := newScenario(t, seed, 6, time.Hour)
		s.allowsForks, s.keepsKnownMembership = true, true
		first, missing := s.members[:3], s.members[3:]
		s.stopNodes(s.members...)
		s.startNodes(first...)
		s.advanceTime(resumeTimeout)
		plan := s.planRecovery(first, nil)
		for _, survivor := range first {
			s.requireNoError(s.sealNode(survivor, plan))
		}
		source := s.findNode(plan.Source.Name)
		acceptors := excludeNodes(first, []*node{source})[:1+seed%2]
		s.stopNodes(acceptors...)
		s.requireNoError(source.process.core.StartRecovery(plan))
		lost := excludeNodes(first, acceptors)
		if s.advanceTime(time.Second); len(lost) == 2 {
			s.requireWrites(lost...)
		}
		s.stopNodes(lost...)
		s.advanceTime(time.Second) // Their last messages are dropped.

		survivors := slices.Concat(acceptors, missing)
		s.startNodes(survivors...)
		if !(&administrator{scenario: s}).runCommand(survivors, false) {
			s.failRun("the recovery did not complete")
		}
		if hasWarned := s.counts["loss announced"] > 0; hasWarned != (len(lost) == 2) {
			s.failRun("with %d lost nodes, the presence of a warning is %v", len(lost), hasWarned)
		}
		s.startNodes(lost...)
		s.requireWrites(s.members...)
		return s.simulation
	})
}
