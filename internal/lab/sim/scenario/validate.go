package scenario

import (
	"errors"
	"fmt"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// maxSeconds is one year, far below the range of time.Duration.
const maxSeconds = 365 * 24 * 3600

// maxStyleCount keeps the numbers in the generated style names at two digits.
const maxStyleCount = 100

// Validate returns an error that names the first invalid field.
func (s *Scenario) Validate() error {
	if s.CoordinatorNodes != 1 && s.CoordinatorNodes != 3 && s.CoordinatorNodes != 5 {
		return fmt.Errorf("coordinator_nodes is %d; expected 1, 3 or 5", s.CoordinatorNodes)
	}
	if s.StyleCount < 0 || s.StyleCount > maxStyleCount {
		return fmt.Errorf("styles_per_studio is %d; expected 1 to %d", s.StyleCount, maxStyleCount)
	}
	if len(s.Mixes) == 0 {
		return errors.New("mixes is empty; expected at least 1 mix")
	}
	isStudio := map[string]bool{}
	for i, studio := range s.Studios {
		if isStudio[studio.ID] {
			return fmt.Errorf("studios[%d]: id %q is a duplicate", i, studio.ID)
		}
		isStudio[studio.ID] = true
		if err := validateStudio(studio); err != nil {
			return fmt.Errorf("studios[%d]: %w", i, err)
		}
	}
	for i, mix := range s.Mixes {
		if err := s.validateMix(mix, isStudio); err != nil {
			return fmt.Errorf("mixes[%d]: %w", i, err)
		}
	}
	for i, fault := range s.Faults {
		if err := s.validateFault(fault, isStudio[fault.Target]); err != nil {
			return fmt.Errorf("faults[%d]: %w", i, err)
		}
	}
	return nil
}

func validateStudio(studio Studio) error {
	switch {
	case studio.ID == "" || strings.HasPrefix(studio.ID, NodePrefix):
		return fmt.Errorf("id is %q; expected a non-empty ID that does not begin with %q", studio.ID, NodePrefix)
	case studio.Pairs < 0:
		return fmt.Errorf("pairs is %d; expected at least 0", studio.Pairs)
	case studio.ComputeSlots < 1:
		return fmt.Errorf("compute_slots is %d; expected at least 1", studio.ComputeSlots)
	case studio.ComputeSlowdown < 1:
		return fmt.Errorf("compute_slowdown is %g; expected at least 1", studio.ComputeSlowdown)
	case studio.UplinkKbps < 0 || studio.DownlinkKbps < 0 || studio.RoundTripMs < 0:
		return fmt.Errorf("uplink_kbps, downlink_kbps and rtt_ms are %g, %g and %g; expected no negative value",
			studio.UplinkKbps, studio.DownlinkKbps, studio.RoundTripMs)
	}
	return nil
}

func (s *Scenario) validateMix(mix Mix, isStudio map[string]bool) error {
	shares := s.ListShares(mix)
	if size := len(s.ListCohort(mix)); len(shares) < apiv1.MinCohortSize || size > apiv1.MaxCohortSize {
		return fmt.Errorf("weights has %d studios; expected %d to %d", size, apiv1.MinCohortSize, apiv1.MaxCohortSize)
	}
	if shares[0].Studio != mix.Requester {
		return fmt.Errorf("weights lacks the requester %q", mix.Requester)
	}
	isPartner := map[string]bool{}
	for _, share := range shares {
		switch {
		case !isStudio[share.Studio]:
			return fmt.Errorf("weights names %q, which is not in studios", share.Studio)
		case share.Weight <= 0:
			return fmt.Errorf("the weight of %q is %g; expected a positive number", share.Studio, share.Weight)
		case isPartner[share.Studio]:
			return fmt.Errorf("weights has several styles of the partner %q; expected one", share.Studio)
		}
		if err := apiv1.CheckStyleName(share.Style); err != nil && share.Style != "" {
			return err
		}
		isPartner[share.Studio] = share.Studio != mix.Requester
	}
	return validateSeconds("at_s", mix.AtSeconds)
}

func (s *Scenario) validateFault(fault Fault, isStudioTarget bool) error {
	nodeIndex, isNodeIndex := fault.ParseNodeIndex()
	switch {
	case isNodeIndex && (nodeIndex < 0 || nodeIndex > s.CoordinatorNodes):
		return fmt.Errorf("target is %q; expected a node index from 0 to %d", fault.Target, s.CoordinatorNodes-1)
	case fault.Target == TargetFollower && s.CoordinatorNodes == 1:
		return fmt.Errorf("target is %q, but coordinator_nodes is 1", fault.Target)
	case !isStudioTarget && !isNodeIndex && fault.Target != TargetLeader && fault.Target != TargetFollower && fault.Target != TargetAllNodes:
		return fmt.Errorf("target is %q; expected a studio ID, %s, %s, %s or %sN", fault.Target, TargetLeader, TargetFollower,
			TargetAllNodes, NodePrefix)
	}
	if err := validateAction(fault, isStudioTarget); err != nil {
		return err
	}
	if fault.DurationSeconds != nil {
		if err := validateSeconds("duration_s", *fault.DurationSeconds); err != nil {
			return err
		}
	}
	return validateSeconds("at_s", fault.AtSeconds)
}

func validateAction(fault Fault, isStudioTarget bool) error {
	switch fault.Action {
	case ActionKill, ActionPause, ActionWipe, ActionRollback:
	case ActionPartition:
		if fault.Direction != "" && fault.Direction != DirectionInbound && fault.Direction != DirectionOutbound {
			return fmt.Errorf("direction is %q; expected %s, %s or no direction", fault.Direction, DirectionInbound, DirectionOutbound)
		}
	case ActionThrottle:
		if fault.UplinkKbps <= 0 {
			return fmt.Errorf("uplink_kbps is %g; a throttle needs a positive rate", fault.UplinkKbps)
		}
	case ActionStall:
		if !isStudioTarget {
			return fmt.Errorf("target is %q; a stall needs a studio ID", fault.Target)
		}
	default:
		return fmt.Errorf("action is %q; expected kill, pause, partition, throttle, wipe, rollback or stall", fault.Action)
	}
	return nil
}

func validateSeconds(field string, seconds float64) error {
	if seconds < 0 || seconds > maxSeconds {
		return fmt.Errorf("%s is %g; expected 0 to %d", field, seconds, maxSeconds)
	}
	return nil
}
