package deposits

import (
	"fmt"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// encodeDeposit takes the manifest's tensors and the head's status bit, and nothing else. With the sealing, both parts have fewer than
// budgetBytes. They shrink in proportion, unless the head cannot.
func encodeDeposit(layout *model.Layout, deposit training.Deposit, budgetBytes int) (delta, head []byte, err error) {
	budgetBytes = min(budgetBytes, model.MaxPayloadBytes) - sealing.OverheadBytes
	weights := model.Head{Weights: deposit.Head, IsTeacherPoor: deposit.IsTeacherPoor}
	if delta, err = layout.EncodeDeposit(deposit.Trunk, budgetBytes); err == nil {
		head, err = layout.EncodeHead(weights, budgetBytes)
	}
	if err != nil || len(delta)+len(head) < budgetBytes {
		return delta, head, err
	}
	for headBytes := len(head) * budgetBytes / (len(delta) + len(head)); headBytes < budgetBytes; headBytes += headBytes/8 + 1 {
		if head, err = layout.EncodeHead(weights, headBytes); err == nil {
			delta, err = layout.EncodeDeposit(deposit.Trunk, budgetBytes-len(head))
			return delta, head, err
		}
	}
	return nil, nil, fmt.Errorf("the head leaves no space for the delta in a budget of %d bytes", budgetBytes)
}
