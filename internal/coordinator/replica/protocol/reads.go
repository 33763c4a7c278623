package protocol

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// maxReadRequests bounds the ReadIndex requests in flight. Reads that arrive meanwhile share the next one.
const maxReadRequests = 2

type readState struct {
	// pending is in order of arrival.
	pending []pendingRead
	// sentSequence and confirmedSequence are the last ReadIndex request sent and the highest one answered.
	sentSequence, confirmedSequence uint64
	retryTick                       uint64
}

type pendingRead struct {
	request *Request
	// sequence is the first ReadIndex request that is sent after the read began. Any later one confirms it too.
	sequence uint64
	// required is zero until the read is confirmed. The term matters because a sole voter answers ReadIndex before
	// it has committed an entry of its term.
	required Position
}

// Read completes request once this node has applied every entry that was committed before the call.
func (c *Core) Read(request *Request) {
	request.deadlineTick = c.tick + requestTimeoutTicks
	c.reads.pending = append(c.reads.pending, pendingRead{request: request, sequence: c.reads.sentSequence + 1})
}

func (c *Core) sendReadRequest() {
	reads := &c.reads
	if len(reads.pending) == 0 || !c.canSendRequests() {
		return
	}
	neededSequence := reads.pending[len(reads.pending)-1].sequence
	isNew := neededSequence > reads.sentSequence && reads.sentSequence-reads.confirmedSequence < maxReadRequests
	isOverdue := neededSequence > reads.confirmedSequence && c.tick >= reads.retryTick
	if isNew || isOverdue {
		reads.sentSequence++
		reads.retryTick = c.tick + retryTicks
		c.raft.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, c.incarnation), reads.sentSequence))
	}
}

func (c *Core) confirmReads(state raft.ReadState) {
	if len(state.RequestCtx) != 16 || binary.LittleEndian.Uint64(state.RequestCtx) != c.incarnation {
		return
	}
	sequence := binary.LittleEndian.Uint64(state.RequestCtx[8:])
	c.reads.confirmedSequence = max(c.reads.confirmedSequence, sequence)
	for i := range c.reads.pending {
		if read := &c.reads.pending[i]; read.sequence <= sequence && read.required == (Position{}) {
			read.required = Position{Term: c.hardState.Term, Index: state.Index}
		}
	}
}

func (c *Core) completeReads() {
	for len(c.reads.pending) > 0 {
		read := c.reads.pending[0]
		if read.required == (Position{}) || c.applied.IsBefore(read.required) {
			return
		}
		c.completeRequest(read.request, nil, nil)
		c.reads.pending[0], c.reads.pending = pendingRead{}, c.reads.pending[1:]
	}
}
