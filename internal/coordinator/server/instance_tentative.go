package server

import (
	"strconv"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// checkTentativeClaim fences the process of an apiv1.TentativeInstanceHeader while another one is online. It precedes
// claimInstance, whose proposal would record a conflict.
func (s *Server) checkTentativeClaim(caller *studio, header string) error {
	if header == "" {
		return nil
	}
	return s.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
		acting := machine.GetInstance(caller.id)
		if acting != 0 && strconv.FormatUint(acting, 16) != header && machine.GetStudio(caller.id).GetIsOnline() {
			return apiv1.NewFencedRefusal(caller.id)
		}
		return nil
	})
}
