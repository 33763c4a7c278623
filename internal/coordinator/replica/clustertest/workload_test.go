package clustertest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	modelName    = "test"
	tensorLength = 16
	liveMixCount = 3
	finalMixID   = "final"
)

var studioIDs = []string{"a", "b", "c", "d"}

type deltaSlot struct {
	mix    uint64
	round  uint32
	studio string
}

// workload plays studios that create mixes, read them linearizably from any node and upload deltas, with replays and conflicts.
type workload struct {
	layout *model.Layout
	// setup holds the commands that must all succeed before mixes can be created.
	setup                                      []*statepb.Command
	proposalCount                              uint64
	acknowledgedDeltas                         map[deltaSlot][]byte
	isFinishing, isFinalMixComplete, isStopped bool
}

func (s *simulation) startWorkload() {
	registered, err := model.NewModel(&apiv1.Manifest{
		Name: modelName, RoundTimeoutMs: 20_000,
		Tensors: []*apiv1.Tensor{{
			Name: "trunk", Shape: []uint32{tensorLength}, Kind: apiv1.TensorKind_TENSOR_KIND_AVERAGED,
			FractionBits: 10, MaxDeltaNorm: 1 << 20, QuantizerStepPermille: 10,
		}},
		Phases: []*apiv1.Phase{{RoundCount: 3, Tensors: []string{"trunk"}}},
	}, make([]float32, tensorLength), nil)
	s.requireNoError(err)
	s.workload.acknowledgedDeltas = map[deltaSlot][]byte{}
	s.workload.layout, err = model.NewLayout(registered)
	s.requireNoError(err)
	s.workload.setup = []*statepb.Command{{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}}}
	for _, studio := range studioIDs {
		s.workload.setup = append(
			s.workload.setup,
			&statepb.Command{
				Studio:    studio,
				Operation: &statepb.Command_Invite{Invite: &statepb.Invite{InvitationFingerprint: []byte(studio), ExpiresUnixMs: 1}},
			},
			&statepb.Command{Studio: studio, Operation: &statepb.Command_Enroll{Enroll: &statepb.Enroll{
				InvitationFingerprint: []byte(studio), KeyFingerprint: []byte(studio), Sharing: &apiv1.Sharing{IsSharedWithAll: true},
			}}},
		)
	}
	s.repeatOnRandomNode(60*time.Millisecond, s.startRead)
	s.repeatOnRandomNode(100*time.Millisecond, s.proposeMaintenance)
}

// repeatOnRandomNode sends requests to any process, also to one that cannot serve.
func (s *simulation) repeatOnRandomNode(meanInterval time.Duration, action func(*process)) {
	s.repeatAction(meanInterval, func() bool {
		if p := pickValue(s, s.nodes...).process; p != nil {
			p.scheduleInput(0, func() { action(p) })
		}
		return !s.workload.isStopped
	})
}

// proposeCommand calls onSuccess, if set, when the proposal is acknowledged.
func (s *simulation) proposeCommand(p *process, command *statepb.Command, onSuccess func(state.Result)) {
	request := s.proposeUntilDone(p, command, onSuccess)
	s.scheduleEvent(s.drawDuration(10*time.Second), func() { request.IsCancelled.Store(true) })
}

// proposeUntilDone is proposeCommand without a cancellation.
func (s *simulation) proposeUntilDone(p *process, command *statepb.Command, onSuccess func(state.Result)) *protocol.Request {
	s.workload.proposalCount++
	id, requiredCount := s.workload.proposalCount, s.history.observedCount+1
	data, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(nil, id), command)
	s.requireNoError(err)
	request := &protocol.Request{Command: data, OnDone: func(value any, err error) {
		if err != nil {
			return
		}
		result := value.(commandResult)
		if result.proposalID != id || s.history.acknowledged[id] {
			s.failRun("wrong result: proposal %d got the result of %d, or a second result", id, result.proposalID)
		}
		s.counts["proposal acknowledged"]++
		s.history.acknowledged[id] = true
		s.checkRealTimeOrder("proposal", requiredCount, result.commandCount)
		if onSuccess != nil {
			onSuccess(result.Result)
		}
	}}
	p.scheduleInput(0, func() { p.core.Propose(request) })
	return request
}

func (s *simulation) proposeMaintenance(p *process) {
	if status := p.core.GetStatus(); status.IsLeader {
		clockMs := (s.now + p.clockOffset).Milliseconds()
		s.proposeCommand(p, &statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{
			Term: status.Term, MonotonicMs: uint64(clockMs), UnixMs: clockMs,
		}}}, nil)
	}
	presence := &statepb.Presence{Node: p.peer.Name}
	for _, studio := range studioIDs {
		presence.Heartbeats = append(presence.Heartbeats, &statepb.Heartbeat{Studio: studio})
	}
	s.proposeCommand(p, &statepb.Command{Operation: &statepb.Command_Presence{Presence: presence}}, nil)
}

func (s *simulation) startRead(p *process) {
	requiredCount := s.history.observedCount
	request := &protocol.Request{OnDone: func(_ any, err error) {
		if err == nil && p.process == p {
			s.counts["read completed"]++
			s.checkRealTimeOrder("read", requiredCount, p.machine.commandCount)
			s.advanceMixes(p)
		}
	}}
	p.core.Read(request)
	s.scheduleEvent(s.drawDuration(5*time.Second), func() { request.IsCancelled.Store(true) })
}

// advanceMixes proposes the next step for the state that a read returned.
func (s *simulation) advanceMixes(p *process) {
	machine := p.machine.machine
	isUnenrolled := func(studio string) bool { return len(machine.GetStudio(studio).GetKeyFingerprint()) == 0 }
	if len(machine.ListManifests()) == 0 || slices.ContainsFunc(studioIDs, isUnenrolled) {
		for _, command := range s.workload.setup {
			s.proposeCommand(p, command, nil)
		}
		return
	}
	mixes := machine.ListLiveMixes("")
	if s.workload.isFinishing {
		s.createMix(p, finalMixID, studioIDs[:3])
	} else if len(mixes) < liveMixCount {
		first := s.random.IntN(len(studioIDs) - 1)
		s.createMix(p, fmt.Sprint("mix-", s.workload.proposalCount), studioIDs[first:])
	}
	if len(mixes) == 0 {
		return
	}
	mix := pickValue(s, mixes...)
	if s.workload.isFinishing {
		mix = mixes[len(mixes)-1]
	}
	if mix.GetStatus().GetVersion() == 3 {
		completion := &apiv1.CompleteMixRequest{
			Mix:         mix.GetSpec().GetNumber(),
			Version:     3,
			MemberCount: uint32(len(mix.GetStatus().GetMembers())),
		}
		s.proposeCommand(
			p,
			&statepb.Command{Studio: mix.GetSpec().GetRequester(), Operation: &statepb.Command_CompleteMix{CompleteMix: completion}},
			nil,
		)
		return
	}
	for range 2 {
		s.uploadDelta(p, mix, pickValue(s, mix.GetSpec().GetRequest().GetCohort()...).GetStudio())
	}
}

func (s *simulation) createMix(p *process, id string, cohort []string) {
	request := &apiv1.MixRequest{Id: id, Model: modelName}
	for _, studio := range cohort {
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: studio, WeightPpm: 1000})
	}
	s.proposeCommand(
		p,
		&statepb.Command{Studio: cohort[0], Operation: &statepb.Command_CreateMix{CreateMix: request}},
		func(result state.Result) {
			if id == finalMixID && result.Mix.GetStatus().GetState() == apiv1.MixState_MIX_STATE_COMPLETE {
				s.workload.isFinalMixComplete = true
			}
		},
	)
}

func (s *simulation) uploadDelta(p *process, mix *apiv1.Mix, studio string) {
	status, weights := mix.GetStatus(), slices.Repeat([]float32{pickValue[float32](s, 1, 2)}, tensorLength)
	payload, err := s.workload.layout.EncodeDelta(status.GetPhase(), make([]float32, tensorLength), weights, apiv1.MaxBudgetBytes)
	s.requireNoError(err)
	slot, digest := deltaSlot{mix: mix.GetSpec().GetNumber(), round: status.GetRound(), studio: studio}, model.Digest(payload)
	header := &apiv1.DeltaHeader{Mix: slot.mix, Round: slot.round, BaseVersion: status.GetVersion(), Phase: status.GetPhase()}
	upload := &statepb.Upload{Header: header, Digest: digest, Payload: payload}
	s.proposeCommand(
		p,
		&statepb.Command{Studio: studio, Operation: &statepb.Command_Upload{Upload: upload}},
		func(result state.Result) {
			if result.Refusal != nil {
				return
			}
			if known := s.workload.acknowledgedDeltas[slot]; known != nil && !bytes.Equal(known, digest) {
				s.failRun("two deltas were acknowledged for %+v", slot)
			}
			s.counts["delta acknowledged"]++
			s.workload.acknowledgedDeltas[slot] = digest
		},
	)
}

// verifyReceipts requires that each acknowledged delta of a closed round is in that round's receipt exactly once, and
// that each version has its quorum.
func (s *simulation) verifyReceipts(checked *checkedMachine) {
	mixes, err := checked.machine.ListMixes(checked.store, "", 0, 1000)
	s.requireNoError(err)
	recorded, openRounds := map[deltaSlot][]byte{}, map[uint64]uint32{}
	for _, mix := range mixes {
		number := mix.GetSpec().GetNumber()
		receipts, err := checked.machine.ListReceipts(checked.store, number)
		s.requireNoError(err)
		openRounds[number] = uint32(len(receipts)) + 1
		for _, receipt := range receipts {
			if receipt.GetVersion() > 0 {
				s.counts["version committed"]++
				if len(receipt.GetContributions()) < max(int(receipt.GetQuorum()), 2) {
					s.failRun("round %d of mix %d committed below its quorum", receipt.GetRound(), number)
				}
			}
			for _, contribution := range receipt.GetContributions() {
				slot := deltaSlot{
					number,
					receipt.GetRound(),
					mix.GetSpec().GetRequest().GetCohort()[contribution.GetMemberIndex()].GetStudio(),
				}
				if recorded[slot] != nil {
					s.failRun("the delta of %+v was counted twice", slot)
				}
				recorded[slot] = contribution.GetDigest()
			}
		}
	}
	for slot, digest := range s.workload.acknowledgedDeltas {
		if slot.round != openRounds[slot.mix] && !bytes.Equal(recorded[slot], digest) {
			s.failRun("the acknowledged delta of %+v is in no receipt", slot)
		}
	}
}
