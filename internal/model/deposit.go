package model

import (
	"errors"
)

// EncodeDeposit returns the difference of trunk from the initial averaged tensors. It is a valid delta of any mix's first round.
func (l *Layout) EncodeDeposit(trunk []float32, budgetBytes int) ([]byte, error) {
	return l.EncodeDelta(0, l.shared.convertToFloat(l.initialShared), trunk, budgetBytes)
}

// GetMinDepositBytes returns the smallest budget that holds every delta together with a sealed head.
func (l *Layout) GetMinDepositBytes() int {
	return l.phases[0].getMinBudgetBytes() + l.getMinHeadBytes()
}

// DecodeDeposit inverts EncodeDeposit, apart from the quantization.
func (l *Layout) DecodeDeposit(payload []byte) ([]float32, error) {
	if l.IsPerMember(0) {
		return nil, errors.New("the model has no averaged phase")
	}
	if refusal := l.ValidateDelta(0, payload); refusal != nil {
		return nil, refusal
	}
	var trunk []int32
	addValidPayload(&l.phases[0], &trunk, l.initialShared, deltaPayload, payload)
	return l.shared.convertToFloat(trunk), nil
}
