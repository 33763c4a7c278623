package clustertest

import (
	"fmt"
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// studio plays an agent that pins generations, hands them to the nodes and testifies.
type studio struct {
	name string
	// enrollmentID is the proposal that makes the studio a witness of each history that holds it.
	enrollmentID uint64
	pin          protocol.Generation
	signerName   string
	isAsleep     bool
	// isCutOff keeps the studio from the nodes of a generation above its pin.
	isCutOff bool
}

func (s *scenario) enrollStudios(count int) {
	for range count {
		s.addStudio(s.members[0])
	}
	for range 2 { // The second write stores a commit index beyond the enrollments.
		s.requireWrites(s.members...)
	}
}

func (s *scenario) addStudio(through *node) {
	s.proposeUntilDone(through.process, buildWrite(through), nil)
	added := &studio{name: fmt.Sprint("studio-", len(s.studios)+1), enrollmentID: s.workload.proposalCount}
	s.studios = append(s.studios, added)
	s.repeatAction(time.Second, func() bool {
		for _, target := range s.nodes {
			if target.process != nil && !added.isAsleep {
				s.exchangeGenerations(added, target.process)
			}
		}
		return true
	})
}

// exchangeGenerations sends the node's generation and nonce to the studio, and the studio's pin back to that run of the node.
func (s *simulation) exchangeGenerations(caller *studio, p *process) {
	drawDelay := func() time.Duration {
		if s.drawBernoulli(s.network.delayProbability) {
			return s.drawSkewedDuration(s.network.maxDelay)
		}
		return s.network.latency
	}
	status := p.core.GetStatus()
	if caller.isCutOff && caller.pin.IsBefore(status.Generation) {
		return
	}
	s.scheduleEvent(drawDelay(), func() {
		if caller.pin.IsBefore(status.Generation) {
			caller.pin, caller.signerName = status.Generation, status.Name
		}
		sent := *caller
		p.scheduleInput(drawDelay(), func() {
			p.core.HandlePin(sent.pin, sent.signerName)
			p.core.HandleTestimony(sent.name, sent.pin, status.WitnessNonce)
		})
	})
}

func (p *process) listWitnesses() (names []string) {
	for _, candidate := range p.simulation.studios {
		if p.hasApplied(candidate.enrollmentID) {
			names = append(names, candidate.name)
		}
	}
	p.simulation.counts["witnesses listed"] += min(len(names), 1)
	return names
}

// waitUntilPinned lets a bare majority of the witnesses pin the survivors' generation. Usually only the others are then awake.
func (s *scenario) waitUntilPinned(survivors []*node) {
	if len(s.studios) == 0 {
		return
	}
	var generation protocol.Generation
	isPinned := s.runUntil(healTimeout, func() bool {
		index := slices.IndexFunc(survivors, (*node).canServe)
		if index < 0 {
			s.setStudiosAsleep(false) // The survivors have restarted, and need witnesses themselves.
			return false
		}
		generation = survivors[index].process.core.GetStatus().Generation
		witnesses := slices.DeleteFunc(slices.Clone(s.studios), func(other *studio) bool {
			return !survivors[index].hasApplied(other.enrollmentID)
		})
		return !slices.ContainsFunc(witnesses[:len(witnesses)/2+1], func(witness *studio) bool {
			witness.isAsleep, witness.isCutOff = false, false
			return witness.pin.IsBefore(generation)
		})
	})
	if !isPinned {
		s.failRun("no progress: the studios have not pinned the generation")
	}
	isMajorityAsleep := s.drawBernoulli(0.7)
	for _, other := range s.studios {
		other.isAsleep = isMajorityAsleep && !other.pin.IsBefore(generation)
		other.isCutOff = other.pin.IsBefore(generation)
	}
}

func (s *scenario) setStudiosAsleep(isAsleep bool) {
	for _, other := range s.studios {
		other.isAsleep, other.isCutOff = isAsleep, false
	}
}

func (n *node) canServe() bool { return n.process != nil && n.process.core.GetStatus().CanServe }
