package server

import (
	"context"
	"strconv"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// checkTentativeClaim fences the process of an apiv1.TentativeInstanceHeader while another one is online. It precedes
// claimInstance, whose proposal would record a conflict.
func (s *Server) checkTentativeClaim(ctx context.Context, caller *studio, header string) error {
	if header == "" || strconv.FormatUint(caller.getInstance(), 16) == header {
		return nil
	}
	if !s.CanServe() {
		return s.explainUnavailability()
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return s.viewLinearizable(ctx, func(machine *state.Machine, _ kv.Reader) error {
		acting := machine.GetInstance(caller.id)
		if acting != 0 && strconv.FormatUint(acting, 16) != header && machine.GetStudio(caller.id).GetIsOnline() {
			return apiv1.NewFencedRefusal(caller.id)
		}
		return nil
	})
}
