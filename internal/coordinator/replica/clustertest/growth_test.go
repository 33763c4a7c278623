package clustertest

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// A cluster grows from 1 to 3 or from 3 to 5 nodes. A minority, which was a majority before, then returns with old disks.
func TestOldDisksFromBeforeAGrowthFormNoSecondCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		s := newScenario(t, seed, []int{1, 3}[seed%2], 300*time.Millisecond)
		s.keepsKnownMembership = seed%3 == 0
		old := s.copyDisksAndGrow()
		isCutOff := seed%3 < 2
		// With its whole home rolled back and no newer node in reach, a node cannot tell that the cluster has grown.
		s.allowsForks = isCutOff && !s.keepsKnownMembership
		if isCutOff {
			s.separateNodes(old, time.Hour, true, true)
		}
		acknowledged := maps.Clone(s.history.acknowledged)
		for range 1 + s.random.IntN(3) {
			for _, target := range old {
				s.stopNodes(target)
				if !target.hasLostData && s.oldDisks[target] != nil {
					target.fs, target.hasLostData, s.oldDisks[target] = s.oldDisks[target], true, nil
				}
			}
			s.startNodes(old...)
			s.offerWrites(old...)
			s.advanceTime(s.drawDuration(3 * time.Second))
		}
		if s.healNetwork(); s.allowsForks {
			s.advanceTime(time.Second)
			s.history.acknowledged = acknowledged
		}
		s.requireWrites(s.members...)
		return s.simulation
	})
}

// copyDisksAndGrow copies the disks of a bare majority while the others are suspended, and then adds two members.
func (s *scenario) copyDisksAndGrow() (copied []*node) {
	copied, suspended := s.members[:len(s.members)/2+1], s.members[len(s.members)/2+1:]
	s.stopUntilSuspended(suspended, copied[0])
	s.advanceTime(exchangeDuration)
	s.copyDisks()
	s.startNodes(suspended...)
	for range 2 {
		s.requireWrites(s.members...)
		added := s.nodes[len(s.nodes)-1]
		s.addMachine()
		s.members[0].process.core.AddMember(&protocol.Request{OnDone: func(_ any, err error) { s.requireNoError(err) }}, added.peer, 0)
		s.members = append(s.members, added)
		added.startProcess()
	}
	s.requireWrites(s.members...)
	if s.drawBernoulli(0.5) {
		s.stopNodes(s.members...) // The cluster's term then exceeds that of the old disks.
		s.startNodes(s.members...)
		s.requireWrites(s.members...)
	}
	return copied
}

func TestKnownBugOldSoleVoterServesUntilAPinReachesIt(t *testing.T) {
	s := newScenario(t, 1, 1, 0)
	s.keepsKnownMembership, s.allowsForks = false, true
	old := s.copyDisksAndGrow()[0]
	s.separateNodes([]*node{old}, time.Hour, true, true)
	s.stopNodes(old)
	old.fs, old.hasLostData = s.oldDisks[old], true
	s.startNodes(old)
	var violation error
	if s.runUntil(resumeTimeout, old.canServe) {
		violation = errors.New("the node serves the state from before the growth")
	}
	knownbug.ExpectFailure(t, "replica/03", violation)
}
