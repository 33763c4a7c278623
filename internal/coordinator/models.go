package coordinator

import (
	"cmp"
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// modelPollInterval is short, because a new cluster admits no studio before its models are registered.
const modelPollInterval = 20 * time.Millisecond

// updateModels registers and retires the built-in models once the cluster has this build's feature level, and so no
// older node. It calls onInitialized then, or earlier if the cluster already serves at a lower level.
func (n *node) updateModels(ctx context.Context, onInitialized func()) error {
	for {
		var command *statepb.Command
		hasLevel := false
		// View fails only until the state is loaded.
		_ = n.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
			if hasLevel = machine.GetFeatureLevel() >= cmp.Or(n.config.SupportedLevel, apiv1.MaxFeatureLevel); hasLevel {
				command = n.findModelCommand(machine)
			} else if len(machine.ListManifests()) > 0 {
				onInitialized()
			}
			return nil
		})
		if hasLevel && command == nil {
			onInitialized()
			return nil
		}
		if command != nil && n.replica.GetStatus().CanServe {
			result, _ := n.server.Propose(ctx, command)
			if result.Refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST {
				return result.Refusal
			}
		}
		if err := clock.Sleep(ctx, modelPollInterval); err != nil {
			return err
		}
	}
}

// findModelCommand returns the next registration or retirement that the state lacks, or nil.
func (n *node) findModelCommand(machine *state.Machine) *statepb.Command {
	for _, model := range n.config.Models {
		if _, err := machine.GetLayout(model.GetManifest().GetName()); err != nil {
			return &statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: model}}
		}
	}
	for _, name := range n.config.RetiredModels {
		if _, err := machine.GetLayout(name); err == nil && !machine.IsRetired(name) {
			return &statepb.Command{Operation: &statepb.Command_RetireModel{RetireModel: &statepb.RetireModel{Name: name}}}
		}
	}
	return nil
}
