package server

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// readDefinition also finds an ended mix, for which a repeated upload is still acknowledged. Its refusal is valid only
// after a linearizable read.
func (s *Server) readDefinition(caller *studio, header *apiv1.DeltaHeader) (definition *mixDefinition, err error) {
	err = s.stateMachine.View(func(machine *state.Machine, store kv.Reader) error {
		if deposit := header.GetDeposit(); header.IsDeposit() {
			definition = &mixDefinition{spec: &apiv1.MixSpec{Request: &apiv1.MixRequest{BudgetBytes: apiv1.MaxBudgetBytes}}}
			if definition.layout, err = machine.GetDepositLayout(deposit.GetModel()); err == nil && deposit.GetStyle() != "" {
				err = apiv1.CheckStyleName(deposit.GetStyle())
			}
			return err
		}
		mix, err := machine.GetMix(store, caller.id, header.GetMix())
		if err == nil {
			definition, err = newMixDefinition(machine, mix.GetSpec())
		}
		return err
	})
	return definition, err
}

func (d *mixDefinition) checkBudget(sizeBytes uint64) *apiv1.Refusal {
	if budgetBytes := d.spec.GetRequest().GetBudgetBytes(); sizeBytes >= uint64(budgetBytes) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET,
			"the delta has %d bytes, expected fewer than %d, the budget of mix %d", sizeBytes, budgetBytes, d.spec.GetNumber())
	}
	return nil
}

// validateDelta returns the delta's norm. It limits the cores that one studio's payloads occupy.
func (d *mixDefinition) validateDelta(sender *studio, header *apiv1.DeltaHeader, payload []byte) (uint64, *apiv1.Refusal) {
	sender.validationSlots <- struct{}{}
	defer func() { <-sender.validationSlots }()
	if header.IsDeposit() {
		return d.layout.MeasureDelta(0, payload[:min(uint32(len(payload)), header.GetDeposit().GetDeltaBytes())])
	}
	return d.layout.MeasureUpload(header, payload)
}

func newUploadCommand(header *apiv1.DeltaHeader, digest, payload []byte, norm uint64) *statepb.Command {
	upload := &statepb.Upload{Header: header, Digest: digest, Payload: payload}
	return &statepb.Command{DeltaNorm: norm, Operation: &statepb.Command_Upload{Upload: upload}}
}
