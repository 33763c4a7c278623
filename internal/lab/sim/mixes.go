package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// coordinatorPollInterval is how often the coordinator is asked about a mix whose requester never returns.
const coordinatorPollInterval = 2 * time.Second

// FormatProgressCounts summarizes any number of mixes in one line.
func FormatProgressCounts(statuses []*apiv1.MixStatus) string {
	var roundCount uint32
	var endedCount, waitingCount int
	for _, status := range statuses {
		roundCount += status.GetVersion()
		if state := status.GetState(); state.IsFinal() {
			endedCount++
		} else if state == apiv1.MixState_MIX_STATE_WAITING {
			waitingCount++
		}
	}
	return fmt.Sprintf("%d of %d mixes ended, %d waiting, %d rounds committed", endedCount, len(statuses), waitingCount, roundCount)
}

// mixTracker follows one mix of the scenario.
type mixTracker struct {
	scenario.Mix
	id     string
	shares []scenario.Share
	// cohort begins with the requester.
	cohort []*consortium.Studio
	latest atomic.Pointer[apiv1.LocalMix]
	// durableTime and refusal are written by runMix only. The former is when the agent first showed the mix's present generator.
	durableTime time.Time
	refusal     error
}

func (s *Simulation) newMixTracker(mixIndex int) *mixTracker {
	tracker := &mixTracker{Mix: s.config.Scenario.Mixes[mixIndex], id: "mix-" + strconv.Itoa(mixIndex)}
	tracker.shares = s.config.Scenario.ListShares(tracker.Mix)
	for _, id := range s.config.Scenario.ListCohort(tracker.Mix) {
		tracker.cohort = append(tracker.cohort, s.Consortium.FindStudio(id))
	}
	return tracker
}

// listStatuses returns each mix's status as its requester last reported it, or nil until the mix has been created.
func (s *Simulation) listStatuses() []*apiv1.MixStatus {
	statuses := make([]*apiv1.MixStatus, len(s.mixes))
	for i, mix := range s.mixes {
		statuses[i] = mix.latest.Load().GetMix().GetStatus()
	}
	return statuses
}

// runMix requests the mix at its time, whatever the load, and returns when it has ended or ctx ends.
func (s *Simulation) runMix(ctx context.Context, mix *mixTracker) {
	if clock.SleepUntil(ctx, s.getScenarioTime(mix.AtSeconds)) != nil {
		return
	}
	requesterCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-mix.cohort[0].GetLostSignal():
			cancel()
		case <-requesterCtx.Done():
		}
	}()
	err := clock.RetryUntilSuccess(requesterCtx, consortium.RetryInterval, func() error {
		return mix.createAndWatch(requesterCtx, s.Consortium)
	})
	if err != nil {
		s.waitForCoordinatorToEnd(ctx, mix)
	}
}

// createAndWatch returns nil once the mix has ended or was refused. The mix ID makes it safe to repeat.
func (m *mixTracker) createAndWatch(ctx context.Context, processes *consortium.Consortium) error {
	agent, err := m.cohort[0].OpenAgent()
	if err != nil {
		return err
	}
	request := &apiv1.CreateLocalMixRequest{Id: m.id, Model: processes.GetRequestedModel(), Style: &m.shares[0].Style}
	for _, share := range m.shares {
		name := processes.FindStudio(share.Studio).Name
		request.Weights = append(request.Weights, &apiv1.StudioWeight{Studio: name, Style: share.Style, Weight: share.Weight})
	}
	if _, err := agent.CreateMix(ctx, connect.NewRequest(request)); err != nil {
		if !isPermanentError(err) {
			return err
		}
		m.refusal = err
		return nil
	}
	stream, err := agent.WatchMixes(ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: m.id}))
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		previous := m.latest.Swap(stream.Msg())
		if generator := stream.Msg().GetGenerator(); generator != nil && generator.GetDurableUnixMs() != previous.GetGenerator().GetDurableUnixMs() {
			m.durableTime = time.Now()
		}
		// After a wipe, the generator of a complete mix is absent until the agent has trained it again.
		state := stream.Msg().GetMix().GetStatus().GetState()
		if state.IsFinal() && (state != apiv1.MixState_MIX_STATE_COMPLETE || stream.Msg().GetGenerator() != nil) {
			return nil
		}
	}
	return errors.Join(errors.New("the stream ended before the mix"), stream.Err())
}

func isPermanentError(err error) bool {
	if refusal := rpc.DecodeRefusal(err); refusal != nil {
		return refusal.GetCode() != apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED
	}
	return connect.CodeOf(err) == connect.CodeInvalidArgument
}

// waitForCoordinatorToEnd returns when the coordinator has no live mix with this ID, or ctx ends.
func (s *Simulation) waitForCoordinatorToEnd(ctx context.Context, mix *mixTracker) {
	// The first wait lets a request that was already in flight arrive.
	for clock.SleepUntil(ctx, time.Now().Add(coordinatorPollInterval)) == nil {
		overview, err := s.Consortium.Admin.GetOverview(ctx)
		isMatch := func(live *apiv1.Mix) bool { return live.GetSpec().GetRequest().GetId() == mix.id }
		if err == nil && !slices.ContainsFunc(overview.GetLiveMixes(), isMatch) {
			return
		}
	}
}
