package mixes

import (
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
)

func describeLostVersion(version uint32) string {
	return fmt.Sprintf("the coordinator has lost version %d, which it had acknowledged; tell the administrator, and request the mix again",
		version)
}

// abandonLostVersion stops all work on the mix, and leaves it. The mix ends here only afterwards, so that the next process
// detects the loss again if this one does not get that far.
func (m *liveMix) abandonLostVersion() {
	r, number, reason := m.runner, m.spec.GetNumber(), describeLostVersion(m.getKnownMix().Version)
	r.logger.Error("leaving a mix", "mix", number, "reason", reason)
	m.isCurrent = false
	m.reconcileWorkLocked()
	r.group.StartGoroutine(func() {
		_, err := r.client.DropMembers(r.group.GetContext(), &apiv1.DropMembersRequest{Mix: number, Studios: []string{r.studio}, Reason: reason})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.liveMixes[number] == m && (err == nil || apiv1.FindRefusal(err) != nil) {
			r.group.StopOnError(r.endMixLocallyLocked(m, apiv1.MixState_MIX_STATE_FAILED, reason))
		}
	})
}

// leaveRevivedMixLocked leaves a live mix that has ended here at a later version.
func (r *Runner) leaveRevivedMixLocked(event client.Event) error {
	stored, err := r.store.GetMix(event.Spec.GetNumber())
	if version := stored.GetMix().GetStatus().GetVersion(); version > event.Status.GetVersion() {
		r.group.StartGoroutine(func() { r.leaveUnrecordedMix(event, describeLostVersion(version)) })
	}
	return err
}
