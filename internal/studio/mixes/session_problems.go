package mixes

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
)

// ListSessionProblems returns the problems of the session, with one source for each kind, so that none hides the event of another.
func (r *Runner) ListSessionProblems() []compute.Problem {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	refusal := compute.Problem{Source: "session", Message: r.sessionProblem}
	if refusal.Message == apiv1.NewFencedRefusal(r.studio).GetMessage() {
		refusal.Source = "fence"
	} else if refusal.Message != "" {
		return []compute.Problem{refusal} // The calls that detect the other problems are refused too.
	}
	problems := []compute.Problem{
		refusal,
		{Source: "session/conflict", Message: r.conflictProblem},
		{Source: "session/consent", Message: r.config.Decisions.GetProblem()},
	}
	if !r.isConnected && r.config.DescribeOutage != nil {
		problems = append(problems, compute.Problem{Source: "session/outage", Message: r.config.DescribeOutage()})
	}
	return slices.DeleteFunc(problems, func(problem compute.Problem) bool { return problem.Message == "" })
}
