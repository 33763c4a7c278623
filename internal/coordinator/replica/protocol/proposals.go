package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A batch is sent once, tagged with a term and a sequence number. A leader appends it only in that term and only
// above the proposer's previous sequence number. So once the proposer has applied a later batch of its own or an
// entry of a later term, the batch can never be applied, and only then are its commands proposed again. A command
// is applied twice only if a snapshot hid its first application from the proposer.

type proposalState struct {
	queued []*Request
	// sent is in order of sequence.
	sent     []sentBatch
	sequence uint64
	// probeTick is the earliest time for the next empty batch.
	probeTick uint64
	// appendedSequences holds, on the leader of appendedTerm, each proposer's last appended sequence number.
	appendedSequences map[uint64]uint64
	appendedTerm      uint64
	// proposedAfter holds, by node name, the end of this node's log when it last appended a batch of that node.
	proposedAfter map[string]Position
}

type sentBatch struct {
	term, sequence, sentTick uint64
	requests                 []*Request
}

// Propose replicates request.Command. The completion carries the local result of the state machine.
func (c *Core) Propose(request *Request) {
	request.deadlineTick = c.tick + requestTimeoutTicks
	c.proposals.queued = append(c.proposals.queued, request)
}

func (c *Core) canSendRequests() bool {
	return c.recovery.phase == phaseRecovered && c.leaderID != raft.None && !c.lacksLatestMembership() && !c.isFenced()
}

func (c *Core) sendProposals() {
	if len(c.proposals.queued) == 0 || !c.canSendRequests() {
		return
	}
	queued := c.removeEndedRequests(c.proposals.queued)
	c.proposals.queued = nil
	for len(queued) > 0 {
		commands := make([][]byte, 0, len(queued))
		sizeBytes := 0
		for _, request := range queued {
			if sizeBytes += len(request.Command); sizeBytes > maxMessageBytes && len(commands) > 0 {
				break
			}
			commands = append(commands, request.Command)
		}
		c.sendBatch(commands)
		c.proposals.sent = append(c.proposals.sent, sentBatch{
			term: c.hardState.Term, sequence: c.proposals.sequence, sentTick: c.tick, requests: queued[:len(commands):len(commands)],
		})
		queued = queued[len(commands):]
	}
}

func (c *Core) sendBatch(commands [][]byte) {
	c.proposals.sequence++
	data := EncodeBatch(Batch{Proposer: c.incarnation, Sequence: c.proposals.sequence, Commands: commands})
	message := &raftpb.Message{
		Type: raftpb.MsgProp.Enum(), From: new(c.identity.ID), To: new(c.leaderID), Term: new(c.hardState.Term),
		Entries: []*raftpb.Entry{{Data: data}},
	}
	if c.isLeader() {
		c.appendProposal(c.config.Name, message)
	} else {
		c.sendRaftMessage(message)
	}
}

func (c *Core) appendProposal(from string, message *raftpb.Message) {
	status, proposals := c.raft.BasicStatus(), &c.proposals
	if status.RaftState != raft.StateLeader || message.GetTerm() != status.GetTerm() || len(message.GetEntries()) != 1 {
		return
	}
	if proposals.appendedTerm != status.GetTerm() {
		proposals.appendedTerm, proposals.appendedSequences = status.GetTerm(), map[uint64]uint64{}
	}
	data := message.GetEntries()[0].GetData()
	if batch, err := DecodeBatch(data); err == nil && batch.Sequence > proposals.appendedSequences[batch.Proposer] {
		proposals.appendedSequences[batch.Proposer] = batch.Sequence
		proposals.proposedAfter[from] = c.last
		_ = c.raft.Propose(data) // A dropped batch is detected like a lost one.
	}
}

// tickProposals sends an empty batch as a probe. Its application reveals lost batches, and ends recovery.
func (c *Core) tickProposals() {
	self, _ := c.latestMembership.FindByID(c.identity.ID)
	isCatchingUp := c.recovery.phase == phaseCatchingUp && self.IsVoter
	isOverdue := len(c.proposals.sent) > 0 && c.tick-c.proposals.sent[0].sentTick > retryTicks
	if (isCatchingUp || isOverdue) && c.leaderID != raft.None && c.tick >= c.proposals.probeTick {
		c.proposals.probeTick = c.tick + retryTicks
		c.sendBatch(nil)
	}
}

func (c *Core) completeProposals(batches []AppliedBatch) {
	proposals := &c.proposals
	var lost []*Request
	for _, batch := range batches {
		if batch.Proposer != c.incarnation {
			continue
		}
		if c.recovery.phase == phaseCatchingUp {
			c.finishRecovery()
		}
		for len(proposals.sent) > 0 && proposals.sent[0].sequence <= batch.Sequence {
			sent := proposals.popSent()
			if sent.sequence < batch.Sequence {
				lost = append(lost, sent.requests...)
				continue
			}
			for i, request := range sent.requests {
				c.completeRequest(request, batch.Results[i], nil)
			}
		}
	}
	for len(proposals.sent) > 0 && proposals.sent[0].term < c.applied.Term {
		lost = append(lost, proposals.popSent().requests...)
	}
	if len(lost) > 0 {
		proposals.queued = append(lost, proposals.queued...)
	}
}

func (p *proposalState) popSent() sentBatch {
	first := p.sent[0]
	p.sent[0], p.sent = sentBatch{}, p.sent[1:]
	return first
}

// CompleteRequest ends a request that the driver has carried out by calling the Core.
func (c *Core) CompleteRequest(request *Request, err error) { c.completeRequest(request, nil, err) }

func (c *Core) completeRequest(request *Request, result any, err error) {
	if !request.isDone {
		request.isDone = true
		c.effects.Completions = append(c.effects.Completions, Completion{Request: request, Result: result, Err: err})
	}
}

// expireRequest completes request if it was cancelled or is past its deadline, and reports whether it is complete.
func (c *Core) expireRequest(request *Request) bool {
	if c.tick > request.deadlineTick || request.IsCancelled.Load() {
		c.completeRequest(request, nil, ErrOutcomeUnknown)
	}
	return request.isDone
}

func (c *Core) removeEndedRequests(requests []*Request) []*Request {
	return slices.DeleteFunc(requests, c.expireRequest)
}

func (c *Core) expireRequests() {
	if c.tick%retryTicks == 0 {
		c.sweepRequests(c.expireRequest)
	}
}

// AbortRequests completes every open request with err. The driver calls it before it drops the Core.
func (c *Core) AbortRequests(err error) []Completion {
	c.sweepRequests(func(request *Request) bool {
		c.completeRequest(request, nil, err)
		return true
	})
	for _, group := range []*appendGroup{c.appends.running, c.appends.next} {
		for i := 0; group != nil && i < len(group.completions); i++ {
			c.completeRequest(group.completions[i].Request, nil, err)
		}
	}
	return c.effects.Completions
}

// sweepRequests calls isEnded for every open request and forgets those for which it returns true.
func (c *Core) sweepRequests(isEnded func(*Request) bool) {
	c.proposals.queued = slices.DeleteFunc(c.proposals.queued, isEnded)
	c.proposals.sent = slices.DeleteFunc(c.proposals.sent, func(batch sentBatch) bool {
		// The requests of a batch keep their positions, which are those of their results.
		areAllEnded := true
		for _, request := range batch.requests {
			areAllEnded = isEnded(request) && areAllEnded
		}
		return areAllEnded
	})
	c.reads.pending = slices.DeleteFunc(c.reads.pending, func(read pendingRead) bool { return isEnded(read.request) })
	c.members.operations = slices.DeleteFunc(
		c.members.operations,
		func(operation operation) bool { return isEnded(operation.request) },
	)
}
