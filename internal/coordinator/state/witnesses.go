package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func (t *transaction) recordPin(studioID string, pinned *statepb.PinnedGeneration) error {
	witness, err := t.findEnrolledStudio(studioID)
	if err != nil {
		return err
	}
	witness.Witness = &statepb.WitnessRecord{First: cmp.Or(witness.Witness.GetFirst(), pinned), Latest: pinned}
	t.markStudioDirty(witness)
	return nil
}

// HasPinned reports whether pinned is the studio's latest recorded pin.
func (m *Machine) HasPinned(studioID string, pinned *statepb.PinnedGeneration) bool {
	return m.studios[studioID] != nil && proto.Equal(m.studios[studioID].Witness.GetLatest(), pinned)
}

// ListWitnesses returns the enrolled studios that have recorded a pin, in order.
func (m *Machine) ListWitnesses() (studioIDs []string) {
	for studioID, member := range m.studios {
		if member.isEnrolled() && member.Witness != nil {
			studioIDs = append(studioIDs, studioID)
		}
	}
	slices.Sort(studioIDs)
	return studioIDs
}

// ReportPins says which witnesses lack current. It leaves out those whose first pin follows the latest recovery, because the
// retired nodes do not ask them.
func (m *Machine) ReportPins(current *statepb.PinnedGeneration) *apiv1.PinReport {
	witnesses := slices.DeleteFunc(m.ListWitnesses(), func(studioID string) bool {
		return m.studios[studioID].Witness.First.Epoch == current.Epoch
	})
	if len(witnesses) == 0 {
		witnesses = m.ListWitnesses()
	}
	return &apiv1.PinReport{
		WitnessCount:    uint32(len(witnesses)),
		UnpinnedStudios: slices.DeleteFunc(witnesses, func(studioID string) bool { return m.HasPinned(studioID, current) }),
	}
}
