package clustertest

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

const (
	recoveryEpisodeCount    = 4
	maxRecoveredMemberCount = 6
	// pingLifetime is how long a late ping makes its sender appear to run, or has retired a survivor whose data the administrator was shown.
	pingLifetime = 1600 * time.Millisecond
)

// Nodes fall behind, the membership changes, nodes are lost, and the administrator's command completes or is interrupted.
// An acknowledged write may vanish only if a plan that started has named a risk, and no survivor had applied the write.
// With every other pair of seeds, each command lacks the home's seal of every earlier plan that one of its survivors has stored.
func TestRecoveriesLoseOnlyWhatTheyAnnounce(t *testing.T) { runRecoveryEpisodes(t, false) }

// With studios, a message can also take longer than the whole run, and the missing nodes return while the survivors are silent.
func TestWitnessesReplaceEveryTimer(t *testing.T) { runRecoveryEpisodes(t, true) }

func runRecoveryEpisodes(t *testing.T, hasStudios bool) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		a := newAdministrator(t, seed, []int{3, 5}[seed%2], []time.Duration{0, 300 * time.Millisecond, 300 * time.Millisecond}[seed%3])
		if a.usesSeveralHomes = seed%4 >= 2; hasStudios {
			a.enrollStudios(1 + a.random.IntN(5))
			a.network.delayProbability, a.network.maxDelay = 0.02, 10*time.Minute
		}
		for range recoveryEpisodeCount {
			a.runEpisode()
		}
		return a.simulation
	})
}

type administrator struct {
	*scenario
	usesSeveralHomes bool
	recordedPlans    []protocol.RecoveryPlan
	// isInterrupted reports that the latest command that has sealed a node was interrupted.
	isInterrupted bool
}

func newAdministrator(t *testing.T, seed uint64, memberCount int, suspensionDelay time.Duration) *administrator {
	s := newScenario(t, seed, memberCount, suspensionDelay)
	s.allowsForks, s.keepsKnownMembership = true, true
	return &administrator{scenario: s}
}

// listHomeSeals returns the seals of the home that recovers survivors.
func (a *administrator) listHomeSeals(survivors []*node) (seals []protocol.Seal) {
	isSurvivor := func(sealed protocol.LogSummary) bool {
		return sealed.HasData() &&
			slices.ContainsFunc(survivors, func(survivor *node) bool {
				summary := survivor.process.core.GetStatus().Log
				return summary.HasData() && summary.ID == sealed.ID
			})
	}
	for _, plan := range a.recordedPlans {
		if !a.usesSeveralHomes || !slices.ContainsFunc(plan.Survivors, isSurvivor) {
			seals = append(seals, plan.Seal)
		}
	}
	return seals
}

var errLogChanged = errors.New("the node is sealed with another log than the plan describes")

// sealNode returns once the seal is durable.
func (s *scenario) sealNode(target *node, plan protocol.RecoveryPlan) (err error) {
	if target.process == nil {
		return protocol.ErrRemoved
	}
	isDone := false
	target.process.core.SealRecovery(&protocol.Request{OnDone: func(isLogChanged any, sealErr error) {
		if isDone, err = true, sealErr; isLogChanged == true {
			err = errLogChanged
		}
	}}, plan)
	if !s.runUntil(resumeTimeout, func() bool { return isDone }) {
		s.failRun("no progress: %s has not stored its seal", target.peer.Name)
	}
	return err
}

func (s *scenario) planRecovery(survivors []*node, homeSeals []protocol.Seal) protocol.RecoveryPlan {
	var summaries []protocol.LogSummary
	sealsByCluster := map[string][]protocol.Seal{}
	for _, survivor := range survivors {
		summary := survivor.process.core.GetStatus().Log
		summaries, sealsByCluster[summary.ClusterID] = append(summaries, summary), homeSeals
	}
	plan, err := protocol.BuildRecoveryPlan(summaries, sealsByCluster, time.Time{})
	s.requireNoError(err)
	return plan
}

func (n *node) hasApplied(proposalID uint64) bool {
	if n.process == nil || n.process.disk == nil {
		return false
	}
	value, err := n.process.machine.store.Get(buildProposalKey(proposalID))
	n.simulation.requireNoError(err)
	return value != nil
}

// requireWrites requires that each of nodes serves, and has every acknowledged write.
func (s *scenario) requireWrites(nodes ...*node) {
	s.t.Helper()
	s.requireServing(healTimeout, nodes...)
	s.advanceTime(exchangeDuration)
	for _, id := range slices.Sorted(maps.Keys(s.history.acknowledged)) {
		for _, member := range nodes {
			if !s.runUntil(resumeTimeout, func() bool { return member.hasApplied(id) }) {
				s.failRun("lost write: %s lacks the acknowledged proposal %d", member.peer.Name, id)
			}
		}
	}
}

func (s *scenario) offerWrites(nodes ...*node) {
	for _, member := range nodes {
		if member.process != nil {
			s.proposeCommand(member.process, buildWrite(member), func(state.Result) {})
		}
	}
}

func (s *scenario) stopNodes(nodes ...*node) {
	for _, target := range nodes {
		s.crashNode(target, true, time.Hour)
	}
}

func (s *scenario) startNodes(nodes ...*node) {
	for _, target := range nodes {
		target.startProcess()
	}
}

func excludeNodes(nodes, excluded []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate *node) bool { return slices.Contains(excluded, candidate) })
}

func (a *administrator) drawNodes(nodes []*node, count int) []*node {
	nodes = slices.Clone(nodes)
	a.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

func (a *administrator) runEpisode() {
	a.leaveNodesBehind()
	missing := a.drawNodes(a.members, 1+a.random.IntN(len(a.members)-1))
	survivors := excludeNodes(a.members, missing)
	a.stopNodes(missing...)
	a.stopNodes(a.drawNodes(survivors, a.random.IntN(len(survivors)+1))...)
	a.healNetwork()
	a.startNodes(survivors...)
	a.setStudiosAsleep(a.drawBernoulli(0.7))
	planCount := len(a.recordedPlans)
	if a.drawBernoulli(0.4) {
		a.runCommand(survivors, true)
	}
	// Where messages can be late, the missing nodes stay stopped until a recovery that may have started is pinned.
	mustRepeat := len(a.studios) > 0 && len(a.recordedPlans) > planCount
	if (mustRepeat || a.drawBernoulli(0.8)) && a.runCommand(survivors, false) && a.drawBernoulli(0.5) {
		// The survivors are lost too, and nodes from before their recovery return.
		a.waitUntilPinned(survivors)
		a.stopNodes(survivors...)
		survivors = a.drawNodes(missing, 1+a.random.IntN(min(len(missing), len(a.members)/2+1)))
		a.startNodes(survivors...)
		if a.runCommand(survivors, false) {
			a.waitUntilPinned(survivors)
		}
	} else if len(a.recordedPlans) > planCount {
		a.waitUntilPinned(survivors)
	}
	if len(a.studios) > 0 {
		a.returnWithoutSurvivors(survivors)
	}
	a.startNodes(a.members...)
	a.advanceTime(resumeTimeout)
	isFenced := func(member *node) bool {
		return member.process != nil && member.process.core.GetStatus().Log.IsFenced()
	}
	// Only an interrupted command may need a repetition. After any other, every node must rejoin by itself.
	if a.isInterrupted && slices.ContainsFunc(a.members, isFenced) {
		a.runCommand(a.members, false)
	}
	a.restoreMembers()
	a.requireWrites(a.members...)
	// No quorum of an interrupted command may remain.
	a.separateNodes(survivors, 3*time.Second, true, true)
	a.advanceTime(2 * time.Second)
	a.offerWrites(a.members...)
	a.advanceTime(2 * time.Second)
	a.requireWrites(a.members...)
}

// returnWithoutSurvivors offers writes to the other nodes while no message of the survivors arrives.
func (a *administrator) returnWithoutSurvivors(survivors []*node) {
	others := excludeNodes(a.members, survivors)
	a.separateNodes(survivors, time.Hour, true, true)
	a.startNodes(others...)
	for range 4 {
		a.advanceTime(2 * time.Second)
		a.offerWrites(others...)
	}
	a.healNetwork()
	a.setStudiosAsleep(false)
}

// leaveNodesBehind cuts a minority off while the others write, suspend them and change the membership.
func (a *administrator) leaveNodesBehind() {
	behind := a.drawNodes(a.members, a.random.IntN(len(a.members)/2+1))
	others := excludeNodes(a.members, behind)
	a.separateNodes(behind, time.Hour, true, true)
	if len(a.studios) > 0 && a.drawBernoulli(0.6) {
		a.changeStudios(others[0])
	}
	for range a.random.IntN(4) {
		a.advanceTime(a.drawDuration(2 * time.Second))
		a.offerWrites(others...)
		target := pickValue(a.simulation, others...)
		if target.process.core.GetStatus().CanServe && a.drawBernoulli(0.5) {
			moved := target.peer
			moved.ClientAddress = a.now.String()
			target.process.core.AddMember(&protocol.Request{OnDone: func(any, error) {}}, moved, 0)
		}
	}
	isServing := !slices.ContainsFunc(others, func(other *node) bool { return !other.process.core.GetStatus().CanServe })
	if target := pickValue(a.simulation, others...); isServing && len(others) > len(a.members)/2+1 && a.drawBernoulli(0.5) {
		a.recordEvent("wipe", target.peer.Name)
		a.stopNodes(target)
		target.fs = vfs.NewCrashableMem()
		target.startProcess()
		a.advanceTime(a.drawSkewedDuration(3 * time.Second))
		a.offerWrites(others...)
	}
	if len(a.members) < maxRecoveredMemberCount && a.drawBernoulli(0.3) {
		added := a.nodes[len(a.nodes)-1]
		a.recordEvent("addition", added.peer.Name)
		a.addMachine()
		a.members = append(a.members, added)
		a.addMember(others[0], added)
		a.advanceTime(a.drawDuration(3 * time.Second))
		a.offerWrites(others...)
	}
	a.advanceTime(a.drawDuration(exchangeDuration))
}

func (a *administrator) addMember(through, added *node) {
	through.process.core.AddMember(&protocol.Request{OnDone: func(any, error) {}}, added.peer, 0)
	added.startProcess()
}

// restoreMembers adds the nodes again whose addition was lost.
func (a *administrator) restoreMembers() {
	a.advanceTime(time.Second)
	a.runUntil(healTimeout, func() bool {
		leader, isComplete := a.findLeader(), true
		for _, member := range a.members {
			if leader != nil && !leader.hasMember(member) {
				a.addMember(leader, member)
				isComplete = false
			}
			member.startProcess()
		}
		return leader != nil && isComplete
	})
}

func (n *node) hasMember(member *node) bool {
	_, isMember := n.process.core.GetStatus().Log.Committed.FindByName(member.peer.Name)
	return isMember
}

// runCommand plays `cluster recover`, and reports whether it has made the survivors serve. A refusal fails the run, unless a late
// message has made a missing node appear to run.
func (a *administrator) runCommand(survivors []*node, isInterrupted bool) bool {
	hasStatus := func(isMatch func(protocol.Status) bool) bool {
		return slices.ContainsFunc(survivors, func(survivor *node) bool { return isMatch(survivor.process.core.GetStatus()) })
	}
	for isRebuilt := false; ; {
		a.advanceTime(resumeTimeout)
		survivors = slices.DeleteFunc(slices.Clone(survivors), func(survivor *node) bool { return survivor.process == nil })
		hasSeal := hasStatus(func(status protocol.Status) bool { return status.Log.IsFenced() })
		hasLeader := hasStatus(func(status protocol.Status) bool { return status.LeaderName != "" })
		if hasLeader && !hasSeal || !hasStatus(func(status protocol.Status) bool { return !status.HasNoData }) {
			return false
		}
		plan, planTime, discardCount := a.planRecovery(survivors, a.listHomeSeals(survivors)), a.now, a.counts["data moved aside"]
		switch err := a.runPlan(plan, survivors, isInterrupted); {
		case err == nil:
		case a.network.lateArrivalTime > planTime-pingLifetime && (strings.Contains(err.Error(), "is not missing") ||
			strings.Contains(err.Error(), "has no data") && a.counts["data moved aside"] > discardCount):
			a.recordEvent("recovery refused after a late message", err)
			continue
		case errors.Is(err, errLogChanged) && !isRebuilt:
			isRebuilt = true // The command plans again, once, from the logs that its seals have frozen.
			continue
		default:
			a.failRun("the command failed: %v", err)
		}
		if a.isInterrupted = isInterrupted; isInterrupted {
			a.recordEvent("recovery interrupted")
			a.advanceTime(a.drawSkewedDuration(exchangeDuration))
			a.stopNodes(a.drawNodes(survivors, a.random.IntN(2))...)
			a.startNodes(survivors...)
			return false
		}
		source := a.findNode(plan.Source.Name)
		a.requireWrites(source)
		a.requireWrites(slices.DeleteFunc(slices.Clone(survivors), func(other *node) bool { return !source.hasMember(other) })...)
		return true
	}
}

func (a *administrator) runPlan(plan protocol.RecoveryPlan, survivors []*node, isInterrupted bool) error {
	var steps []func() error
	var rebuildErr error
	for _, survivor := range survivors {
		if !survivor.process.core.GetStatus().HasNoData {
			steps = append(steps, func() error {
				err := a.sealNode(survivor, plan)
				if a.isInterrupted = a.isInterrupted || err == nil; errors.Is(err, errLogChanged) {
					rebuildErr, err = err, nil
				}
				return err
			})
		}
	}
	steps = append(steps, func() error {
		if rebuildErr == nil {
			a.recordedPlans = append(a.recordedPlans, plan)
		}
		return rebuildErr
	}, func() error { return a.startPlan(plan, a.findNode(plan.Source.Name), survivors) })
	if isInterrupted {
		steps = steps[:1+a.random.IntN(len(steps))]
	}
	for _, step := range steps {
		a.advanceTime(a.drawSkewedDuration(exchangeDuration))
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (a *administrator) startPlan(plan protocol.RecoveryPlan, source *node, survivors []*node) error {
	a.recordEvent("recovery started", source.peer.Name, plan.RetiredNames, plan.Risks)
	err := source.process.core.StartRecovery(plan)
	if err == nil && len(plan.Risks) > 0 {
		a.recordEvent("loss announced")
		maps.DeleteFunc(a.history.acknowledged, func(id uint64, _ bool) bool {
			return !slices.ContainsFunc(survivors, func(survivor *node) bool { return survivor.hasApplied(id) })
		})
	}
	return err
}
