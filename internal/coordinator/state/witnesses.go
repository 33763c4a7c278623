package state

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/generation"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// FormatWitnessKey returns the form that a key has in generation.Witnesses.
func FormatWitnessKey(fingerprint []byte) string { return fmt.Sprintf("%.8x", fingerprint) }

func (t *transaction) recordPin(studioID string, pinned *statepb.PinnedGeneration) error {
	witness, err := t.findEnrolledStudio(studioID)
	if err == nil {
		witness.Pin = pinned
		t.markStudioDirty(witness)
	}
	return err
}

// HasPinned reports whether pinned is the studio's latest recorded pin.
func (m *Machine) HasPinned(studioID string, pinned *statepb.PinnedGeneration) bool {
	return m.studios[studioID] != nil && proto.Equal(m.studios[studioID].Pin, pinned)
}

// findWitnessKey returns the key with which the studio belongs in the next set of witnesses, or "".
func (s *studio) findWitnessKey() string {
	if s.Pin.GetKey() != FormatWitnessKey(s.Studio.KeyFingerprint) {
		return ""
	}
	return s.Pin.GetKey()
}

// FindWitnessStep returns the step that the witnesses need, or 0 if both sets hold exactly the enrolled studios with a pin.
func (m *Machine) FindWitnessStep() uint64 {
	for _, member := range m.studios {
		if key := member.findWitnessKey(); member.OlderWitnessKey != key || member.NewerWitnessKey != key {
			return m.globals.WitnessStep + 1
		}
	}
	return 0
}

func (t *transaction) advanceWitnesses(step uint64) {
	if step == t.globals.WitnessStep+1 {
		t.globals.WitnessStep = step
		for _, member := range t.studios {
			member.OlderWitnessKey, member.NewerWitnessKey = member.NewerWitnessKey, member.findWitnessKey()
			t.markStudioDirty(member)
		}
	}
}

// GetWitnesses returns the present step and its sets.
func (m *Machine) GetWitnesses() generation.Witnesses {
	witnesses := generation.Witnesses{Step: m.globals.WitnessStep, Sets: [2]map[string]string{{}, {}}}
	for studioID, member := range m.studios {
		for index, key := range []string{member.OlderWitnessKey, member.NewerWitnessKey} {
			if key != "" {
				witnesses.Sets[index][studioID] = key
			}
		}
	}
	return witnesses
}

// ReportPins says which witnesses lack the generation of current. It counts none while a set is empty, because a retired node may
// have only that set.
func (m *Machine) ReportPins(current *statepb.PinnedGeneration) *apiv1.PinReport {
	witnesses, keys := m.GetWitnesses(), map[string]string{}
	isChanging := m.FindWitnessStep() > 0
	if len(witnesses.Sets[0]) == 0 || len(witnesses.Sets[1]) == 0 {
		return &apiv1.PinReport{IsChanging: isChanging}
	}
	for studioID, member := range m.studios {
		if current.Key = member.Pin.GetKey(); proto.Equal(member.Pin, current) {
			keys[studioID] = current.Key
		}
	}
	_, all := witnesses.CountMissing(nil)
	missingCount, unpinned := witnesses.CountMissing(keys)
	return &apiv1.PinReport{WitnessCount: uint32(len(all)), UnpinnedStudios: unpinned, IsPinned: missingCount == 0, IsChanging: isChanging}
}
