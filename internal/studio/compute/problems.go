package compute

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

// dataSource is the Problem.Source of the data directory as a whole.
const dataSource = "data"

// Problem is a fault that needs the studio's owner.
type Problem struct {
	// Source identifies the problem while its Message changes, and is stored. While source "a" has a problem, those of the
	// sources "a/b" are unknown.
	Source string
	// Message is empty while it is unknown whether the source has a problem. One that was reported then continues.
	Message string
}

// ListProblems returns at most one problem for each style and model that the studio cannot train, in a stable order.
// neededStyles are the styles for which live mixes wait. modelsByMix covers the mixes for which the studio has yet to train.
func (e *Engine) ListProblems(neededStyles []string, modelsByMix map[uint64]string) []Problem {
	return append(e.listStyleProblems(neededStyles), e.failures.listProblems(modelsByMix)...)
}

func (e *Engine) listStyleProblems(neededStyles []string) (problems []Problem) {
	if message := e.Styles.GetScanProblem(); message != "" {
		return []Problem{{Source: dataSource, Message: message}}
	}
	if e.Styles.IsRestarting() {
		problems = append(problems, Problem{Source: dataSource})
	}
	messages, isPending := map[string]string{}, map[string]bool{}
	for _, name := range neededStyles {
		messages[name], _ = e.Styles.ExplainDelay("", name)
	}
	if e.config.Data != nil {
		statuses := e.Styles.ListStyles()
		for _, status := range statuses {
			// A default style whose pairs have all moved to named styles is a problem only while a mix needs it.
			if status.Name != pairfiles.DefaultStyle || status.HasFiles || len(statuses) == 1 {
				// Only the import and the one-time training show whether a style can train.
				_, importProgress := e.Styles.ExplainDelay("", status.Name)
				isPending[status.Name] = importProgress.Stage != "" || (status.Revision == 0 && status.Progress.Stage != "")
				messages[status.Name] = status.Problem
			}
		}
		for _, name := range e.Styles.ListAbsentSharedStyles() {
			messages[name] = "it is shared, but not in the data directory; restore it, or run " +
				"`sketchmix studio share none --style " + name + "`"
		}
	}
	for _, name := range slices.Sorted(maps.Keys(messages)) {
		if message := messages[name]; message != "" || isPending[name] {
			if message != "" && name != pairfiles.DefaultStyle {
				message = "style " + name + ": " + message
			}
			problems = append(problems, Problem{Source: dataSource + "/" + name, Message: message})
		}
	}
	return problems
}

// listProblems also deletes the failures of the mixes that modelsByMix lacks.
func (f *failureSet) listProblems(modelsByMix map[uint64]string) (problems []Problem) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	messages := map[string]string{}
	maps.DeleteFunc(f.messagesByMix, func(mix uint64, _ string) bool { return modelsByMix[mix] == "" })
	for mix, name := range modelsByMix {
		if message := f.messagesByMix[mix]; message != "" || !f.hasModelSucceeded[name] {
			messages[name] = max(messages[name], message)
		}
	}
	for job, message := range f.messages {
		messages[job.Model] = max(messages[job.Model], message)
	}
	for _, name := range slices.Sorted(maps.Keys(messages)) {
		problems = append(problems, Problem{Source: "model/" + name, Message: messages[name]})
	}
	return problems
}
