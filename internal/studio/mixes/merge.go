package mixes

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// MergeMix adds what the studio's other home has of a mix.
func (r *Runner) MergeMix(other store.OtherMix) error {
	fileMutex := r.getGeneratorMutex(other.Record.GetMix().GetSpec().GetNumber())
	fileMutex.Lock()
	defer fileMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	existing, merged, err := r.store.MergeOtherMix(other)
	if err != nil || proto.Equal(existing, merged) {
		return err
	}
	defer lifecycle.SendTrigger(r.recoveryTrigger)
	live, isFinal := r.liveMixes[merged.GetMix().GetSpec().GetNumber()], merged.GetMix().GetStatus().GetState().IsFinal()
	if live != nil && isFinal { // trackMixLocked ends the work in progress.
		ended := merged.GetMix()
		merged.Mix = existing.GetMix()
		saveErr := r.saveRecordLocked(merged)
		_, err := r.trackMixLocked(ended)
		return errors.Join(saveErr, err)
	}
	if live == nil && !isFinal {
		if live = r.addLiveMix(merged); !IsLocal(live.spec) {
			defer r.restartSession()
		}
	}
	if live != nil {
		defer live.reconcileWorkLocked()
	}
	return r.saveRecordLocked(merged)
}
