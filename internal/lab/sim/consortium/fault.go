package consortium

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// killActions are the actions during which a member's process does not exist.
var killActions = []scenario.Action{scenario.ActionKill, scenario.ActionWipe, scenario.ActionRollback}

// ListCandidates returns every member that the fault's target can resolve to.
func (c *Consortium) ListCandidates(fault *scenario.Fault) []*Member {
	if studio := c.FindStudio(fault.Target); studio != nil {
		return []*Member{&studio.Member}
	}
	if nodeIndex, isNodeIndex := fault.ParseNodeIndex(); isNodeIndex {
		return []*Member{&c.Nodes[nodeIndex%len(c.Nodes)].Member}
	}
	return c.listMembers()[:len(c.Nodes)]
}

// ResolveTarget returns the members that the fault applies to now, and their name for the report. If the target is
// the leader or a follower, it waits until a healthy node has that role.
func (c *Consortium) ResolveTarget(ctx context.Context, fault *scenario.Fault) (members []*Member, target string, err error) {
	if fault.Target != scenario.TargetLeader && fault.Target != scenario.TargetFollower {
		return c.ListCandidates(fault), fault.Target, nil
	}
	var node *Node
	err = clock.RetryUntilSuccess(ctx, RetryInterval, func() error {
		node, err = c.findHealthyNode(ctx, strings.TrimPrefix(fault.Target, scenario.NodePrefix))
		return err
	})
	if err != nil {
		return nil, "", err
	}
	return []*Member{&node.Member}, node.Target, nil
}

// StartFault applies fault to the member. A rollback restores the copy that CopyState made under copyName.
func (m *Member) StartFault(ctx context.Context, fault *scenario.Fault, copyName string) error {
	err := m.addFault(ctx, fault, copyName)
	if err == nil && fault.Action == scenario.ActionStall {
		err = m.agent.setStalled(ctx, true)
	}
	if fault.DurationSeconds == nil && fault.Action != scenario.ActionThrottle {
		m.markLost()
	}
	return err
}

func (m *Member) addFault(ctx context.Context, fault *scenario.Fault, copyName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.saveAgentStatusLocked(ctx)
	m.activeFaults = append(m.activeFaults, fault)
	switch fault.Action {
	case scenario.ActionKill, scenario.ActionWipe, scenario.ActionRollback:
		return m.killProcessLocked(fault.Action, copyName)
	case scenario.ActionPause:
		return m.process.SetPaused(true)
	case scenario.ActionPartition:
		for _, direction := range m.listBlockedDirections(fault) {
			direction.Block()
		}
	case scenario.ActionThrottle:
		m.updateUplinkRateLocked()
	case scenario.ActionStall:
	}
	return nil
}

func (m *Member) killProcessLocked(action scenario.Action, copyName string) (err error) {
	m.process.Kill()
	stateDirectory := pki.GetStateDirectory(m.Home)
	if action != scenario.ActionKill {
		err = os.RemoveAll(stateDirectory)
	}
	if err == nil && action == scenario.ActionRollback {
		err = os.Rename(m.getCopyDirectory(copyName), stateDirectory)
	}
	if m.agent != nil {
		err = errors.Join(err, m.agent.recordExit())
	}
	return err
}

// EndFault reverts StartFault. The effect of every other active fault remains.
func (m *Member) EndFault(ctx context.Context, fault *scenario.Fault) error {
	isStalled, err := m.removeFault(fault)
	isRestart := slices.Contains(killActions, fault.Action)
	if err == nil && (fault.Action == scenario.ActionStall || isRestart && isStalled) {
		err = m.agent.setStalled(ctx, isStalled)
	}
	return err
}

func (m *Member) removeFault(fault *scenario.Fault) (isStalled bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.activeFaults = slices.DeleteFunc(m.activeFaults, func(active *scenario.Fault) bool { return active == fault })
	switch fault.Action {
	case scenario.ActionKill, scenario.ActionWipe, scenario.ActionRollback, scenario.ActionPause:
		if !m.hasActionLocked(killActions...) {
			err = errors.Join(m.process.Start(), m.process.SetPaused(m.hasActionLocked(scenario.ActionPause)))
		}
	case scenario.ActionPartition:
		for _, direction := range m.listBlockedDirections(fault) {
			direction.Unblock()
		}
	case scenario.ActionThrottle:
		m.updateUplinkRateLocked()
	case scenario.ActionStall:
	}
	return m.hasActionLocked(scenario.ActionStall), err
}

func (m *Member) listBlockedDirections(fault *scenario.Fault) []*shaper.Direction {
	switch fault.Direction {
	case scenario.DirectionOutbound:
		return []*shaper.Direction{&m.Host.Uplink}
	case scenario.DirectionInbound:
		return []*shaper.Direction{&m.Host.Downlink}
	}
	return []*shaper.Direction{&m.Host.Uplink, &m.Host.Downlink}
}

// updateUplinkRateLocked applies the latest active throttle, or the link's own rate.
func (m *Member) updateUplinkRateLocked() {
	rateKbps := m.link.UplinkKbps
	for _, fault := range m.activeFaults {
		if fault.Action == scenario.ActionThrottle {
			rateKbps = fault.UplinkKbps
		}
	}
	m.Host.Uplink.SetRate(rateKbps)
}
