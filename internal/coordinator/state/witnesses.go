package state

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/generation"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// FormatWitnessKey returns the form that a key has in generation.Witnesses.
func FormatWitnessKey(fingerprint []byte) string { return fmt.Sprintf("%.8x", fingerprint) }

func (t *transaction) recordPin(studioID string, pinned *statepb.PinnedGeneration) error {
	witness, err := t.findEnrolledStudio(studioID)
	if err != nil {
		return err
	}
	pinned = proto.CloneOf(pinned)
	for _, other := range witness.listPins() {
		if t.HasLevel5() && other.Key != pinned.GetKey() && witness.hasWitnessKey(other.Key) {
			pinned.OtherHome = other
		}
	}
	witness.Pin = pinned
	t.markStudioDirty(witness)
	return nil
}

// listPins returns a copy of the latest pin of each of the studio's homes.
func (s *studio) listPins() (pins []*statepb.PinnedGeneration) {
	for pinned := proto.CloneOf(s.Pin); pinned != nil; {
		pins = append(pins, pinned)
		pinned, pinned.OtherHome = pinned.OtherHome, nil
	}
	return pins
}

func (s *studio) hasWitnessKey(key string) bool {
	return slices.ContainsFunc(s.listKeys(), func(fingerprint []byte) bool { return FormatWitnessKey(fingerprint) == key })
}

// CanWitness reports whether the home with keyFingerprint may pin and testify for the studio.
func (m *Machine) CanWitness(studioID string, keyFingerprint []byte) bool {
	index := slices.IndexFunc(m.ListKeys(studioID), func(enrolled []byte) bool { return bytes.Equal(enrolled, keyFingerprint) })
	return index == 0 && m.HasLevel4() || index > 0 && m.HasLevel5()
}

// HasPinned reports whether pinned is the latest recorded pin of one of the studio's homes.
func (m *Machine) HasPinned(studioID string, pinned *statepb.PinnedGeneration) bool {
	return m.studios[studioID] != nil &&
		slices.ContainsFunc(m.studios[studioID].listPins(), func(recorded *statepb.PinnedGeneration) bool { return proto.Equal(recorded, pinned) })
}

// findWitnessKey returns the keys with which the studio belongs in the next set of witnesses, or "".
func (s *studio) findWitnessKey() (keys string) {
	for pinned := s.Pin; pinned != nil; pinned = pinned.OtherHome {
		if s.hasWitnessKey(pinned.Key) {
			keys = generation.AddKey(keys, pinned.Key)
		}
	}
	return keys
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
		for _, pinned := range member.listPins() {
			if current.Key = pinned.Key; proto.Equal(pinned, current) {
				keys[studioID] = generation.AddKey(keys[studioID], current.Key)
			}
		}
	}
	_, all := witnesses.CountMissing(nil)
	missingCount, unpinned := witnesses.CountUnpinned(keys)
	return &apiv1.PinReport{WitnessCount: uint32(len(all)), UnpinnedStudios: unpinned, IsPinned: missingCount == 0, IsChanging: isChanging}
}
