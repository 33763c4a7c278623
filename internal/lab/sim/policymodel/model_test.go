package policymodel

import (
	"container/heap"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

const (
	commitDuration     = 5 * time.Millisecond
	preemptionInterval = 10 * time.Millisecond
	multiplexDelay     = 300 * time.Millisecond
	messageBytes       = 80
	eventBytes         = 200
	receiptBytes       = 180
	maxDownloadCount   = 4
	tensorLength       = 16
	// mergedUpdateRatio is the size of a merged update, in deltas.
	mergedUpdateRatio = 3
	skipped           = apiv1.MemberRole_MEMBER_ROLE_SKIPPED
)

// workload is a sealed plan with its costs.
type workload struct {
	name       string
	roundCount uint32
	// missedRoundCPUSeconds is what each round that a partner misses adds to its head.
	roundCPUSeconds, missedRoundCPUSeconds, partnerCPUSeconds float64
	// deltaBytes holds the size of a delta and of a head.
	deltaBytes [2]int
}

func (w workload) buildModel(t testing.TB, weightCounts [2]int) (*apiv1.Model, *model.Layout) {
	manifest := &apiv1.Manifest{Name: "model", RoundTimeoutMs: 60_000}
	for phase, kind := range []apiv1.TensorKind{apiv1.TensorKind_TENSOR_KIND_AVERAGED, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER} {
		name := fmt.Sprint("tensor", phase)
		manifest.Tensors = append(manifest.Tensors, &apiv1.Tensor{
			Name: name, Shape: []uint32{uint32(weightCounts[phase])}, Kind: kind, FractionBits: 10,
			MaxDeltaNorm: 1 << 20, QuantizerStepPermille: 10,
		})
		manifest.Phases = append(manifest.Phases,
			&apiv1.Phase{RoundCount: []uint32{w.roundCount, 1}[phase], Tensors: []string{name}})
	}
	built, err := model.NewModel(manifest, make([]float32, weightCounts[0]), make([]float32, weightCounts[1]))
	require.NoError(t, err)
	layout, err := model.NewLayout(built)
	require.NoError(t, err)
	return built, layout
}

type event struct {
	time     time.Time
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time.Before(q[j].time) || q[i].time.Equal(q[j].time) && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// consortium is the real state machine and one real scheduler per studio, joined by modelled links and tasks.
type consortium struct {
	t testing.TB
	workload
	now        time.Time
	events     eventQueue
	eventCount int
	store      kv.Memory
	machine    *state.Machine
	// layout has the workload's sizes. The state machine has a small model with the same plan, which payloads belong to.
	layout    *model.Layout
	payloads  [2][]byte
	studios   map[string]*studio
	durations []float64
}

// runScenario returns the sorted durations of the mixes, in seconds.
func runScenario(t testing.TB, description *scenario.Scenario, plan workload) []float64 {
	start := time.Unix(1_000_000, 0)
	c := &consortium{t: t, workload: plan, now: start, store: kv.Memory{}, studios: map[string]*studio{}}
	var err error
	c.machine, err = state.Load(c.store)
	require.NoError(t, err)
	_, c.layout = plan.buildModel(t, [2]int{4 * plan.deltaBytes[0], 4 * plan.deltaBytes[1]})
	registered, smallLayout := plan.buildModel(t, [2]int{tensorLength, tensorLength})
	for phase := range c.payloads {
		c.payloads[phase], err = smallLayout.EncodeDelta(uint32(phase), make([]float32, tensorLength),
			make([]float32, tensorLength), apiv1.MaxBudgetBytes)
		require.NoError(t, err)
	}
	c.payloads[1] = model.FrameHead(c.payloads[1], true)
	c.applyCommand(&statepb.Command{Operation: &statepb.Command_RaiseLevel{RaiseLevel: &statepb.RaiseLevel{Level: 2}}})
	c.applyCommand(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}})
	for _, entry := range description.Studios {
		c.enrollStudio(entry)
	}
	c.applyTick(start)
	for i, mix := range description.Mixes {
		c.scheduleEvent(start.Add(clock.ConvertSeconds(mix.AtSeconds)), func() {
			c.studios[mix.Requester].requestMix(i, description.ListCohort(mix))
		})
	}
	for len(c.durations) < len(description.Mixes) {
		next := heap.Pop(&c.events).(event)
		require.Less(t, next.time.Sub(start), 5*time.Hour, "the mixes do not end")
		c.now = next.time
		next.run()
	}
	slices.Sort(c.durations)
	return c.durations
}

func (c *consortium) scheduleEvent(at time.Time, run func()) {
	c.eventCount++
	heap.Push(&c.events, event{at, c.eventCount, run})
}

func (c *consortium) enrollStudio(description scenario.Studio) {
	id, fingerprint := description.ID, []byte(description.ID)
	c.applyCommand(&statepb.Command{
		Studio: id, Operation: &statepb.Command_Invite{Invite: &statepb.Invite{
			InvitationFingerprint: fingerprint, ExpiresUnixMs: 1,
		}},
	})
	c.applyCommand(&statepb.Command{Studio: id, Operation: &statepb.Command_Enroll{Enroll: &statepb.Enroll{
		InvitationFingerprint: fingerprint, KeyFingerprint: fingerprint, Sharing: &apiv1.Sharing{IsSharedWithAll: true},
	}}})
	c.studios[id] = &studio{
		consortium: c, Studio: description, scheduler: scheduler.New(description.ComputeSlots),
		mixes: map[uint64]*liveMix{}, requestTimes: map[string]time.Time{},
	}
	c.studios[id].scheduler.SetStudio(id)
}

func (c *consortium) applyTick(start time.Time) {
	presence := &statepb.Presence{Node: "node"}
	for id, member := range c.studios {
		backlog := member.scheduler.EstimateBacklog(c.now)
		presence.Heartbeats = append(presence.Heartbeats,
			&statepb.Heartbeat{Studio: id, BacklogMs: new(uint32(backlog.Milliseconds()))})
	}
	c.applyCommand(&statepb.Command{Operation: &statepb.Command_Presence{Presence: presence}})
	c.applyCommand(&statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{
		Term: 1, UnixMs: c.now.UnixMilli(), MonotonicMs: uint64(c.now.Sub(start).Milliseconds()) + 1,
	}}})
	c.scheduleEvent(c.now.Add(state.PresenceInterval), func() { c.applyTick(start) })
}

func (c *consortium) applyCommand(command *statepb.Command) state.Result {
	results, changes, err := c.machine.Apply(c.store, []*statepb.Command{command})
	require.NoError(c.t, err)
	for _, mix := range changes.Mixes {
		for _, share := range mix.GetSpec().GetRequest().GetCohort() {
			c.studios[share.GetStudio()].receiveEvent(mix)
		}
	}
	return results[0]
}
