package events

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/studio/compute"
)

// unknownSource is the source of ReportedCondition.problem until a current problem has its message.
const unknownSource = ""

// inheritProblems marks the stored problems as those of an earlier process.
func (d *Detector) inheritProblems() {
	if d.reported.GetProblem() != "" {
		d.reported.Problems, d.reported.Problem = map[string]string{unknownSource: d.reported.GetProblem()}, ""
	}
	d.inheritedProblems = maps.Clone(d.reported.GetProblems())
}

// compareProblems reports the start and the end of each source's problem. No inherited problem ends while isStarting is set.
func (d *Detector) compareProblems(problems []compute.Problem, isStarting bool, addEvent func(kind, message string)) {
	previous, current := d.reported.GetProblems(), map[string]string{}
	var newMessages, endedMessages []string
	isUnknown := map[string]bool{}
	for _, problem := range problems {
		if problem.Message == "" {
			isUnknown[problem.Source] = true
			continue
		}
		message := strings.ToValidUTF8(problem.Message, "?")
		inherited, isInherited := d.inheritedProblems[problem.Source]
		switch {
		case message == previous[unknownSource]:
			delete(previous, unknownSource)
		case previous[problem.Source] == "" || (isInherited && message != inherited):
			newMessages = append(newMessages, message)
		default: // The text of a lasting problem can change with each attempt, which is no new event.
			message = previous[problem.Source]
		}
		current[problem.Source] = message
		delete(d.inheritedProblems, problem.Source)
	}
	for _, source := range slices.Sorted(maps.Keys(previous)) {
		switch parentSource, _, _ := strings.Cut(source, "/"); {
		case current[source] != "":
		case isUnknown[source] || isUnknown[parentSource] || current[parentSource] != "" ||
			(isStarting && d.inheritedProblems[source] != ""):
			current[source] = previous[source]
		default:
			endedMessages = append(endedMessages, previous[source])
		}
	}
	remainder := ""
	if len(current) > 0 {
		remainder = fmt.Sprintf(" Remaining problems: %d.", len(current))
	}
	for _, message := range endedMessages {
		addEvent(kindProblemResolved, "The agent's problem is resolved. It was: "+message+"."+remainder)
	}
	for _, message := range newMessages {
		addEvent(kindProblem, "The agent has a problem: "+message+".")
	}
	d.reported.Problems = current
}
