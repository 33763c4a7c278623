package server

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// claimInstance returns the agent process that an apiv1.InstanceHeader names, once that process acts as the studio. A
// caller without the header, such as a command while the agent is stopped, has instance 0 and is never fenced.
func (s *Server) claimInstance(ctx context.Context, caller *studio, keyPrefix uint64, header string) (uint64, error) {
	if header == "" {
		return 0, nil
	}
	var instances []uint64
	for _, field := range strings.SplitN(header, ",", apiv1.MaxInstanceCount) {
		instance, err := strconv.ParseUint(field, 16, 64)
		if err != nil || instance == 0 {
			return 0, newInvalidRefusal("%s is %.80q, expected 1 to %d positive hexadecimal numbers",
				apiv1.InstanceHeader, header, apiv1.MaxInstanceCount)
		}
		instances = append(instances, instance)
	}
	if caller.getInstance() == instances[0] {
		return instances[0], nil
	}
	if !s.CanServe() {
		return 0, s.explainUnavailability()
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	for {
		observed := caller.getInstance()
		claim := &statepb.ClaimInstance{Predecessors: instances[1:], ObservedInstance: &observed}
		result, err := s.Propose(ctx, &statepb.Command{
			Studio: caller.id, Instance: instances[0], KeyPrefix: keyPrefix, Operation: &statepb.Command_ClaimInstance{ClaimInstance: claim},
		})
		switch {
		case result.Refusal != nil:
			return 0, result.Refusal
		case !result.IsFenced:
			return instances[0], err
		case caller.getInstance() == observed || ctx.Err() != nil:
			return 0, apiv1.NewFencedRefusal(caller.id)
		}
		// The claim was based on an outdated state, and its caller still waits.
	}
}

// parseEpoch returns nil for an empty header.
func parseEpoch(header string) (*statepb.ClientEpoch, error) {
	if header == "" {
		return nil, nil
	}
	epoch := new(statepb.ClientEpoch)
	if _, err := fmt.Sscanf(header, "%x,%x", &epoch.Token, &epoch.Number); err != nil {
		return nil, newInvalidRefusal("%s is %.80q, expected two hexadecimal numbers with a comma", apiv1.EpochHeader, header)
	}
	return epoch, nil
}

func (s *studio) getInstance() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.instance
}

// setInstance ends the calls of every other agent process.
func (s *studio) setInstance(instance uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.instance = instance
	for call := range s.calls {
		if err := s.checkAgentLocked(call); err != nil {
			call.cancel(err)
		}
	}
}

// checkAgentLocked refuses the call of an agent that must no longer act as the studio.
func (s *studio) checkAgentLocked(checked *call) error {
	switch {
	case !checked.hasProtocol3 && s.hasCommitted.Load():
		return apiv1.NewOutdatedAgentRefusal(s.id)
	case s.instance != 0 && checked.instance != 0 && checked.instance != s.instance:
		return apiv1.NewFencedRefusal(s.id)
	}
	return nil
}
