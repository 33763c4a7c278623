package compute

import (
	"fmt"
	"sync"

	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// ReasonDataUnusable is the Delay.Reason of a style that is absent, unreadable or too small.
const ReasonDataUnusable = "its data set is not usable"

// ReasonPreparing is the Delay.Reason of an import or a one-time training, which ends by itself.
const ReasonPreparing = "it is preparing its data set"

// Delay says why the studio cannot train a mix now. Its zero value means that it can.
type Delay struct {
	// Reason is a fixed phrase that names no file and no error, so it may be sent to the partners.
	Reason string
	// Detail is for the studio's own users.
	Detail string
	// NeedsOwner is set if the delay does not end by itself.
	NeedsOwner bool
}

// ExplainDelay returns why Train would wait for something other than a busy slot. mix may be 0.
func (e *Engine) ExplainDelay(mix uint64, modelName, style string) Delay {
	if reason := e.getPauseReason(); reason != "" {
		return Delay{Reason: reason, Detail: reason}
	}
	entry := e.findEntry(modelName)
	if entry.isBuiltIn || entry.external != nil {
		builtInName := modelName
		if !entry.isBuiltIn {
			builtInName = ""
		}
		if problem, progress := e.Styles.ExplainDelay(builtInName, style); problem != "" {
			return Delay{Reason: ReasonDataUnusable, Detail: problem, NeedsOwner: true}
		} else if progress.Stage != "" {
			return DescribePreparation(progress)
		}
	}
	if failure := e.failures.findForMix(mix); failure != "" {
		return Delay{Reason: "its training fails and is being retried", Detail: failure, NeedsOwner: true}
	}
	if e.IsTrainerMissing(modelName) {
		return Delay{
			Reason: "no trainer is attached", Detail: "no trainer of model " + modelName + " is attached", NeedsOwner: true,
		}
	}
	return Delay{}
}

// DescribePreparation returns the delay of a mix that waits for progress.
func DescribePreparation(progress styles.Progress) Delay {
	return Delay{Reason: ReasonPreparing, Detail: "its " + progress.Describe()}
}

// IsTrainerMissing reports whether modelName is an external model to which no trainer is attached.
func (e *Engine) IsTrainerMissing(modelName string) bool {
	trainer := e.findEntry(modelName).external
	return trainer != nil && !trainer.DescribeModel().GetIsTrainerAttached()
}

func (e *Engine) listAttachedModels() (names []string) {
	for _, trainer := range e.listExternalTrainers() {
		if described := trainer.DescribeModel(); described.GetIsTrainerAttached() {
			names = append(names, described.GetManifest().GetName())
		}
	}
	return names
}

// failureSet holds the latest error of each task that keeps failing.
type failureSet struct {
	mutex    sync.Mutex // guards the maps
	messages map[*scheduler.Job]string
	// messagesByMix keeps the error of an aborted task until a task of its mix succeeds. It delays no mix.
	messagesByMix map[uint64]string
	// hasModelSucceeded is false until a task of this process shows that an earlier process's failure has ended.
	hasModelSucceeded map[string]bool
}

func (f *failureSet) recordSuccess(job *scheduler.Job) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.messagesByMix, job.Mix)
	f.hasModelSucceeded[job.Model] = true
}

// setFailure removes the job's failure if err is nil.
func (e *Engine) setFailure(job *scheduler.Job, err error) {
	e.failures.mutex.Lock()
	defer e.failures.mutex.Unlock()
	if _, wasFailing := e.failures.messages[job]; wasFailing != (err != nil) {
		e.notifyChange()
	}
	if delete(e.failures.messages, job); err != nil {
		e.failures.messages[job] = fmt.Sprintf("the training of model %s fails and is being retried: %v", job.Model, err)
		e.failures.messagesByMix[job.Mix] = e.failures.messages[job]
	}
}

// findForMix returns the greatest message of mix, so that the result does not depend on the map's order.
func (f *failureSet) findForMix(mix uint64) (found string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for job, message := range f.messages {
		if job.Mix == mix {
			found = max(found, message)
		}
	}
	return found
}
