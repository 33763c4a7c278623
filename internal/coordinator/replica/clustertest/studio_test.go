package clustertest

import (
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/generation"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// studio plays the agent of one key, which pins generations, hands them to the nodes and testifies.
type studio struct {
	name       string
	key        []byte
	pin        protocol.Generation
	signerName string
	isAsleep   bool
	// isCutOff keeps the studio from the nodes of a generation above its pin.
	isCutOff bool
}

// enrollStudios returns once count studios are the witnesses of every member.
func (s *scenario) enrollStudios(count int) {
	s.proposeUntilDone(s.members[0].process, &statepb.Command{Operation: &statepb.Command_RaiseLevel{RaiseLevel: &statepb.RaiseLevel{Level: 4}}}, nil)
	s.requireWrites(s.members...)
	s.repeatAction(250*time.Millisecond, s.advanceWitnesses)
	for range count {
		s.addStudio(s.members[0], fmt.Sprint("studio-", len(s.studios)+1))
	}
	s.waitForWitnesses(s.members...)
}

func (s *scenario) waitForWitnesses(nodes ...*node) {
	s.requireWrites(nodes...)
	if !s.runUntil(healTimeout, func() bool { return nodes[0].process.machine.machine.FindWitnessStep() == 0 }) {
		s.failRun("no progress: the witnesses do not follow the enrolled studios")
	}
	for range 2 { // The second write stores a commit index beyond the last step.
		s.requireWrites(nodes...)
	}
}

// advanceWitnesses plays Server.RunWitnessSteps, and the ticks that a real leader proposes.
func (s *scenario) advanceWitnesses() bool {
	for _, member := range s.nodes {
		if p := member.process; member.canServe() && p.core.GetStatus().IsLeader && p.machine.machine.FindWitnessStep() > 0 {
			command := &statepb.Command{Operation: &statepb.Command_AdvanceWitnesses{AdvanceWitnesses: p.machine.machine.FindWitnessStep()}}
			p.core.WaitForAllMembers(&protocol.Request{OnDone: func(_ any, err error) {
				if err == nil {
					s.recordEvent("witness step", p.peer.Name, command.GetAdvanceWitnesses())
					s.proposeCommand(p, command, nil)
				}
			}})
			s.offerWrites(member)
		}
	}
	return true
}

func (s *scenario) revokeStudio(through *node, name string) {
	s.recordEvent("studio revoked", name)
	s.proposeUntilDone(through.process, &statepb.Command{Studio: name, Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}}, nil)
}

// addStudio enrolls a new key of the named studio. The agent of any earlier key keeps running.
func (s *scenario) addStudio(through *node, name string) {
	added := &studio{name: name, key: fmt.Append(nil, len(s.studios))}
	s.recordEvent("studio enrolled", name)
	for _, command := range []*statepb.Command{
		{Operation: &statepb.Command_Invite{Invite: &statepb.Invite{InvitationFingerprint: added.key, ExpiresUnixMs: 1}}},
		{Operation: &statepb.Command_Enroll{Enroll: &statepb.Enroll{InvitationFingerprint: added.key, KeyFingerprint: added.key, Sharing: &apiv1.Sharing{}}}},
		{Operation: &statepb.Command_RecordPin{RecordPin: added.encodePin()}},
	} {
		command.Studio = name
		s.proposeUntilDone(through.process, command, nil)
	}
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

func (s *studio) encodePin() *statepb.PinnedGeneration {
	return &statepb.PinnedGeneration{Epoch: s.pin.Epoch, PromotionCount: s.pin.PromotionCount, Key: state.FormatWitnessKey(s.key)}
}

// changeStudios enrolls and revokes studios and replaces their keys. It spares the first, so that a witness remains.
func (s *scenario) changeStudios(through *node) {
	for range s.random.IntN(4) {
		if name := pickValue(s.simulation, s.studios...).name; name == s.studios[0].name || s.drawBernoulli(0.5) {
			s.addStudio(through, fmt.Sprint("studio-", len(s.studios)+1))
		} else if s.drawBernoulli(0.5) {
			s.addStudio(through, name)
		} else {
			s.revokeStudio(through, name)
		}
	}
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
			p.core.HandleTestimony(sent.name, state.FormatWitnessKey(sent.key), sent.pin, status.WitnessNonce)
		})
	})
}

func (p *process) getWitnesses() generation.Witnesses { return p.machine.machine.GetWitnesses() }

// waitUntilPinned lets a bare quorum of the witnesses pin the survivors' generation. Usually only the others are then awake.
func (s *scenario) waitUntilPinned(survivors []*node) {
	if len(s.studios) == 0 {
		return
	}
	var current protocol.Generation
	isPinned := s.runUntil(healTimeout, func() bool {
		index := slices.IndexFunc(survivors, (*node).canServe)
		if index < 0 {
			s.setStudiosAsleep(false) // The survivors have restarted, and need witnesses themselves.
			return false
		}
		current = survivors[index].process.core.GetStatus().Generation
		witnesses, keys, isQuorumPinned := survivors[index].process.getWitnesses(), map[string]string{}, true
		for _, witness := range s.studios {
			key := state.FormatWitnessKey(witness.key)
			if missingCount, _ := witnesses.CountMissing(keys); missingCount > 0 &&
				(witnesses.Sets[0][witness.name] == key || witnesses.Sets[1][witness.name] == key) {
				keys[witness.name], witness.isAsleep, witness.isCutOff = key, false, false
				isQuorumPinned = isQuorumPinned && !witness.pin.IsBefore(current)
			}
		}
		return isQuorumPinned
	})
	if !isPinned {
		s.failRun("no progress: the studios have not pinned the generation")
	}
	isMajorityAsleep := s.drawBernoulli(0.7)
	for _, other := range s.studios {
		other.isAsleep = isMajorityAsleep && !other.pin.IsBefore(current)
		other.isCutOff = other.pin.IsBefore(current)
	}
}

func (s *scenario) setStudiosAsleep(isAsleep bool) {
	for _, other := range s.studios {
		other.isAsleep, other.isCutOff = isAsleep, false
	}
}

func (n *node) canServe() bool { return n.process != nil && n.process.core.GetStatus().CanServe }
