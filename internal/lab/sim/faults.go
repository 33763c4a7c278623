package sim

import (
	"context"
	"errors"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// roundPollInterval is how often a fault with after_rounds checks the number of committed rounds.
const roundPollInterval = 2 * time.Millisecond

// faultRecord is a fault that has started.
type faultRecord struct {
	FaultReport
	startTime time.Time
	// endTime is zero for a permanent fault.
	endTime time.Time
	// studio is nil for a fault of the coordinator.
	studio *consortium.Studio
}

// runFault starts and reverts one fault. When activeCtx ends, a fault that has not started is omitted, and a
// temporary one is reverted at once, so that its target can answer the final checks.
func (s *Simulation) runFault(ctx, activeCtx context.Context, faultIndex int) error {
	fault := &s.config.Scenario.Faults[faultIndex]
	copyName := "copy-" + strconv.Itoa(faultIndex)
	if fault.Action == scenario.ActionRollback && clock.SleepUntil(activeCtx, s.getScenarioTime(fault.AtSeconds/2)) == nil {
		for _, member := range s.Consortium.ListCandidates(fault) {
			if err := member.CopyState(copyName); err != nil {
				return err
			}
		}
	}
	members, target, isDue := s.waitUntilFaultIsDue(activeCtx, fault)
	if !isDue {
		return nil
	}
	record := s.recordFault(fault, target)
	err := applyToMembers(ctx, members, func(member *consortium.Member) error { return member.StartFault(activeCtx, fault, copyName) })
	if err != nil && !errors.Is(err, context.Cause(activeCtx)) {
		return err
	}
	if fault.DurationSeconds == nil {
		return nil
	}
	_ = clock.SleepUntil(activeCtx, record.startTime.Add(clock.ConvertSeconds(*fault.DurationSeconds)))
	record.endTime = time.Now()
	s.printEvent("end of %s %s", fault.Action, target)
	return applyToMembers(ctx, members, func(member *consortium.Member) error { return member.EndFault(ctx, fault) })
}

func (s *Simulation) waitUntilFaultIsDue(ctx context.Context, fault *scenario.Fault) (members []*consortium.Member, target string, isDue bool) {
	err := clock.SleepUntil(ctx, s.getScenarioTime(fault.AtSeconds))
	for err == nil {
		if committedCount, _ := s.countRounds(); committedCount >= fault.AfterRounds {
			members, target, err = s.Consortium.ResolveTarget(ctx, fault)
			break
		}
		err = clock.SleepUntil(ctx, time.Now().Add(roundPollInterval))
	}
	return members, target, err == nil
}

func (s *Simulation) recordFault(fault *scenario.Fault, target string) *faultRecord {
	_, openCount := s.countRounds()
	record := &faultRecord{startTime: time.Now(), studio: s.Consortium.FindStudio(target)}
	record.FaultReport = FaultReport{
		AtSeconds: fault.AtSeconds, Action: fault.Action, Target: target, OpenRoundCount: openCount,
		StartedSeconds: record.startTime.Sub(s.startTime).Seconds(),
	}
	if target != fault.Target {
		target += " (" + fault.Target[len(scenario.NodePrefix):] + ")"
	}
	s.printEvent("%s %s, open rounds: %d", fault.Action, target, openCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = append(s.faults, record)
	return record
}

// countRounds counts the rounds of all mixes as their requesters last reported them.
func (s *Simulation) countRounds() (committedCount, openCount int) {
	for _, status := range s.listStatuses() {
		committedCount += int(status.GetVersion())
		state := status.GetState()
		if (state == apiv1.MixState_MIX_STATE_RUNNING || state == apiv1.MixState_MIX_STATE_WAITING) && !status.GetHasFinishedRounds() {
			openCount++
		}
	}
	return committedCount, openCount
}

// applyToMembers calls action on all members at once, unless ctx has ended.
func applyToMembers(ctx context.Context, members []*consortium.Member, action func(*consortium.Member) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	var group errgroup.Group
	for _, member := range members {
		group.Go(func() error { return action(member) })
	}
	return group.Wait()
}
