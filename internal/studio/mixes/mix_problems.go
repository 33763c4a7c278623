package mixes

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/studio/compute"
)

// minProblemDuration is how long a mix cannot train before that is a problem. The restart of a trainer is shorter.
const minProblemDuration = time.Minute

// updateProblemLocked sets needsTraining and problem. A model that is not enabled and a pending approval are the owner's decisions, and
// no problems.
func (m *liveMix) updateProblemLocked(inputs mixInputs) {
	var problem compute.Problem
	m.needsTraining = m.getMember().IsActive() && inputs.ownerRefusal == "" && !inputs.hasFinishedUploads()
	switch reason, name := inputs.blockingReason, m.getModelName(); {
	case !m.needsTraining || inputs.isApprovalPending || m.getMember().GetNeedsApproval():
	case reason == ReasonKeyChanged && m.spec.GetFeatureLevel() < 2: // It has no pause_reason, so no event asks for the approval.
		problem.Source = fmt.Sprint("mix/", m.spec.GetNumber())
		problem.Message = fmt.Sprintf("mix %d has no key of %s, so it waits for `sketchmix studio approve %[1]d`",
			m.spec.GetNumber(), m.spec.GetRequester())
	case reason == ReasonKeyChanged || reason == reasonModelNotEnabled:
	case reason != "":
		problem.Source = fmt.Sprint("mix/", m.spec.GetNumber())
		problem.Message = fmt.Sprintf("this studio cannot train mix %d: %s", m.spec.GetNumber(), reason)
	case m.runner.compute.IsTrainerMissing(name):
		problem = newTrainerProblem(name)
	}
	if problem != m.problem {
		m.problem, m.problemTime = problem, time.Now()
	}
}

func newTrainerProblem(modelName string) compute.Problem {
	return compute.Problem{Source: "trainer/" + modelName, Message: "a mix needs model " + modelName + ", to which no trainer is attached"}
}

// updateRecoveryProblemsLocked sets blockedRecoveryTimes.
func (r *Runner) updateRecoveryProblemsLocked() {
	startTimes := map[string]time.Time{}
	r.recoveringMixes.Range(func(number, value any) bool {
		modelName, _ := value.(string)
		if _, isBlocked := startTimes[modelName]; isBlocked || !r.compute.IsTrainerMissing(modelName) {
			return true
		}
		// The recovery of a deleted mix still waits for a trainer.
		mixNumber, _ := number.(uint64)
		if record, err := r.store.GetMix(mixNumber); err == nil && r.NeedsRecovery(record) {
			startTimes[modelName] = cmp.Or(r.blockedRecoveryTimes[modelName], time.Now())
		}
		return true
	})
	r.blockedRecoveryTimes = startTimes
}

// ListMixProblems returns the problems that block live mixes or the recovery of generators, by source. One that has lasted less than
// minProblemDuration at now is unknown.
func (r *Runner) ListMixProblems(now time.Time) (problems []compute.Problem) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	messages := map[string]string{}
	addProblem := func(problem compute.Problem, startTime time.Time) {
		if source := problem.Source; source != "" && messages[source] == "" {
			if messages[source] = ""; now.Sub(startTime) >= minProblemDuration {
				messages[source] = problem.Message
			}
		}
	}
	for _, mix := range r.liveMixes {
		addProblem(mix.problem, mix.problemTime)
	}
	r.updateRecoveryProblemsLocked()
	for modelName, startTime := range r.blockedRecoveryTimes {
		addProblem(newTrainerProblem(modelName), startTime)
	}
	for _, source := range slices.Sorted(maps.Keys(messages)) {
		problems = append(problems, compute.Problem{Source: source, Message: messages[source]})
	}
	return problems
}

// ListNeededModels returns, by mix number, the model of each mix for which the studio has yet to train.
func (r *Runner) ListNeededModels() map[uint64]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	names := map[uint64]string{}
	for number, mix := range r.liveMixes {
		if mix.needsTraining {
			names[number] = mix.getModelName()
		}
	}
	return names
}
