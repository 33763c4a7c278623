package adminserver

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/generation"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// witnessCheckInterval is the period at which the leader looks for a change of the witnesses.
const witnessCheckInterval = 250 * time.Millisecond

// PresentPin implements GenerationService.
func (s *Server) PresentPin(
	ctx context.Context, request *connect.Request[apiv1.PresentPinRequest],
) (*connect.Response[apiv1.PresentPinResponse], error) {
	response, err := &apiv1.PresentPinResponse{}, s.fenceIfOutdated(ctx, request.Msg.GetPin())
	if err == nil {
		err = s.countWitness(ctx, request.Msg, response)
	}
	status := s.config.Node.GetStatus()
	if response.WitnessNonce = status.WitnessNonce; status.Wait.Cause != "" {
		response.WaitDescription = fmt.Sprintf("node %s %s", status.Name, status.Wait.Description)
	}
	if profile := s.config.Credentials.GetProfile(); time.Since(profile.RestoreTime) < pki.ReplacementPeriod {
		response.ReplacedAddresses = profile.ReplacedAddresses
	}
	return buildResponse(response, err)
}

// fenceIfOutdated ignores a pin without a valid proof, so that no studio can stop a current node.
func (s *Server) fenceIfOutdated(ctx context.Context, pin *apiv1.Pin) error {
	pinned, signerName, err := s.config.Credentials.VerifyPin(pin.GetProof())
	if err == nil && s.config.Node.GetStatus().Generation.IsBefore(pinned) {
		return s.config.Node.HandlePin(ctx, pinned, signerName)
	}
	return nil
}

// countWitness takes the testimony of one of a studio's homes, or records its pin.
func (s *Server) countWitness(ctx context.Context, request *apiv1.PresentPinRequest, response *apiv1.PresentPinResponse) error {
	pinned := generation.Generation{Epoch: request.GetPin().GetEpoch(), PromotionCount: request.GetPin().GetPromotionCount()}
	caller, record, hasPinned := getCaller(ctx), s.encodeGeneration(pinned), false
	record.Key = state.FormatWitnessKey(caller.KeyFingerprint)
	err := s.config.StateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
		response.IsIneligible = !machine.CanWitness(caller.Name, caller.KeyFingerprint)
		hasPinned = machine.HasPinned(caller.Name, record)
		return nil
	})
	switch {
	case err != nil || response.IsIneligible:
		return err
	case request.GetWitnessNonce() != 0:
		return s.config.Node.HandleTestimony(ctx, caller.Name, record.Key, pinned, request.GetWitnessNonce())
	case s.checkServing() != nil || pinned != s.config.Node.GetStatus().Generation:
		return nil
	case !hasPinned:
		_, err = s.proposeCommand(ctx, &statepb.Command{Studio: caller.Name, Operation: &statepb.Command_RecordPin{RecordPin: record}})
	}
	response.IsRecorded = err == nil
	return err
}

// RunWitnessSteps makes the witnesses follow the enrolled studios while this node leads, until ctx ends.
func (s *Server) RunWitnessSteps(ctx context.Context) error {
	var settledRevision uint64 // The witnesses needed no step at this access revision, which each pin and each change of a key raises.
	for clock.Sleep(ctx, witnessCheckInterval) == nil {
		if s.config.StateMachine.GetAccessRevision() == settledRevision {
			continue
		}
		var step uint64
		_ = s.config.StateMachine.View(func(machine *state.Machine, _ kv.Reader) error { // The next check repeats whatever fails.
			if step = machine.FindWitnessStep(); step == 0 {
				settledRevision = s.config.StateMachine.GetAccessRevision()
			}
			return nil
		})
		if step > 0 && s.config.Node.WaitForAllMembers(ctx) == nil {
			_, _ = s.proposeCommand(ctx, &statepb.Command{Operation: &statepb.Command_AdvanceWitnesses{AdvanceWitnesses: step}})
		}
	}
	return nil
}

func (s *Server) encodeGeneration(pinned generation.Generation) *statepb.PinnedGeneration {
	return &statepb.PinnedGeneration{
		RestoreSequence: s.config.Credentials.GetRevocationList().RestoreSequence, Epoch: pinned.Epoch, PromotionCount: pinned.PromotionCount,
	}
}

func (s *Server) reportPins(machine *state.Machine) *apiv1.PinReport {
	current := s.config.Node.GetStatus().Generation
	report := machine.ReportPins(s.encodeGeneration(current))
	report.Generation = current.String()
	return report
}
