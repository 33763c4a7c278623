package server

import (
	"context"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// checkTentativeClaim fences the process of an apiv1.TentativeInstanceHeader while one that the header does not name is
// online. It precedes claimInstance, whose proposal would record a conflict.
func (s *Server) checkTentativeClaim(ctx context.Context, caller *studio, header string) error {
	isNamed := func(instance uint64) bool {
		return slices.Contains(strings.SplitN(header, ",", apiv1.MaxInstanceCount), strconv.FormatUint(instance, 16))
	}
	if header == "" || isNamed(caller.getInstance()) {
		return nil
	}
	if !s.CanServe() {
		return s.explainUnavailability()
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return s.viewLinearizable(ctx, func(machine *state.Machine, _ kv.Reader) error {
		acting := machine.GetInstance(caller.id)
		if acting != 0 && !isNamed(acting) && machine.GetStudio(caller.id).GetIsOnline() {
			refusal := apiv1.NewFencedRefusal(caller.id)
			refusal.LastHeardMs = machine.GetLastHeardMs(caller.id)
			return refusal
		}
		return nil
	})
}
