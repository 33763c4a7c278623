package compute

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// dataSource is the Problem.Source of the data directory as a whole.
const dataSource = "data"

// Problem is a fault that needs the studio's owner.
type Problem struct {
	// Source identifies the problem while its Message changes, and is stored. While source "a" has a problem, those of the
	// sources "a/b" are unknown.
	Source  string
	Message string
}

// ListProblems returns at most one problem for each style and model that the studio cannot train, in a stable order.
// neededStyles are the styles for which live mixes wait.
func (e *Engine) ListProblems(neededStyles []string) []Problem {
	return append(e.listStyleProblems(neededStyles), e.failures.listProblems()...)
}

func (e *Engine) listStyleProblems(neededStyles []string) (problems []Problem) {
	if message := e.Styles.GetScanProblem(); message != "" {
		return []Problem{{Source: dataSource, Message: message}}
	}
	messages := map[string]string{}
	for _, name := range neededStyles {
		messages[name], _ = e.Styles.ExplainDelay("", name)
	}
	if e.config.Data != nil {
		statuses := e.Styles.ListStyles()
		for _, status := range statuses {
			// A default style whose pairs have all moved to named styles is a problem only while a mix needs it.
			if status.Name != dataset.DefaultStyle || status.PairCount > 0 || len(statuses) == 1 {
				messages[status.Name] = status.Problem
			}
		}
		for _, name := range e.Styles.ListAbsentSharedStyles() {
			messages[name] = "it is shared, but not in the data directory; restore it, or run " +
				"`sketchmix studio share none --style " + name + "`"
		}
	}
	for _, name := range slices.Sorted(maps.Keys(messages)) {
		if message := messages[name]; message != "" {
			if name != dataset.DefaultStyle {
				message = "style " + name + ": " + message
			}
			problems = append(problems, Problem{Source: dataSource + "/" + name, Message: message})
		}
	}
	return problems
}

func (f *failureSet) listProblems() (problems []Problem) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	messages := map[string]string{}
	for job, message := range f.messages {
		messages[job.Model] = max(messages[job.Model], message)
	}
	for _, name := range slices.Sorted(maps.Keys(messages)) {
		problems = append(problems, Problem{Source: "model/" + name, Message: messages[name]})
	}
	return problems
}
