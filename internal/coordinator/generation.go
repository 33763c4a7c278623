package coordinator

import (
	"github.com/sketchmix/sketchmix/internal/common/generation"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func (n *node) getAnnouncement() pki.Announcement {
	status := n.replica.GetStatus()
	return pki.Announcement{Generation: status.Generation, IsWaiting: status.Wait.Cause != ""}
}

func (n *node) getWitnesses() (witnesses generation.Witnesses) {
	_ = n.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error { // It fails only before the replica has loaded it.
		witnesses = machine.GetWitnesses()
		return nil
	})
	return witnesses
}
